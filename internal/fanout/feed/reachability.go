package feed

// Reachability decides which relays a feed offers, as parents in its trees and in redirects. Readers measure it,
// because they are the ones that connect to relays; a firewall may well keep a replica from doing so.
//
// A replica asks probersPerRound members on other machines to connect to each new relay. It repeats that while none has
// succeeded, and after any reader has reported a failure. offeredRelay.getReachability has the rule.
//
// Invariants:
//  1. A relay that is relayUnreachable is not offered, nor is one that is relaySilent unless most members are. One that is
//     relayUnknown is offered to other machines only where those that are relayReached do not suffice.
//  2. A relay stops being relayReached only when it is silent, or when all probers of one round have failed. So one
//     reader that reaches no relay cannot take them from the others.
//  3. No state outlasts its cause: a relay is probed again after probeInterval, and without probers a failure
//     expires after penaltyDuration.
//  4. A result concerns an address together with a key, so no reader's offer can discredit another's.

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const (
	probersPerRound = 2
	// probeInterval is the least time between two rounds for one relay. It exceeds the timeout of a member's dial.
	probeInterval = 6 * time.Second
)

// reachability orders relays, the best first.
type reachability int

const (
	relayReached reachability = iota
	// relayUnknown has not been probed yet, or has no member on another machine to probe it.
	relayUnknown
	// relaySilent owes the replica a report.
	relaySilent
	relayUnreachable
)

// offeredRelay is a relay that a subscriber or a member of one feed offers.
type offeredRelay struct {
	*api.Relay
	machine string
	// referenceCount belongs to relayTable.mutex.
	referenceCount int

	mutex     sync.Mutex
	isReached bool
	// reportDelay is how long the relay had owed a report at the replica's last check.
	reportDelay        time.Duration
	failedAt, probedAt time.Time
	// probers have not answered in the current round. One success ends the round.
	probers []*member
}

func (r *offeredRelay) hasFailedLocked() bool { return time.Since(r.failedAt) < penaltyDuration }

func (r *offeredRelay) getReachability() reachability {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case !r.isReached && r.hasFailedLocked():
		return relayUnreachable
	case r.reportDelay > reportTimeout:
		return relaySilent
	case r.isReached:
		return relayReached
	}
	return relayUnknown
}

func (r *offeredRelay) setReportDelay(delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reportDelay = delay
}

// isReportLate is true of a lost relay before it is silent, and before the repairs that its loss causes.
func (r *offeredRelay) isReportLate() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reportDelay > transport.TreeReportInterval
}

// startProbeIfDue asks the first members of probers, from offset on, that are on other machines and have room for a probe.
func (r *offeredRelay) startProbeIfDue(probers []*member, offset int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isConfirmed := r.isReached && r.failedAt.Before(r.probedAt)
	if isConfirmed || time.Since(r.probedAt) < probeInterval {
		return
	}
	r.probers = nil
	for index := 0; index < len(probers) && len(r.probers) < probersPerRound; index++ {
		if prober := probers[(offset+index)%len(probers)]; prober.machine != r.machine {
			select {
			case prober.probes <- r.Relay:
				r.probers, r.probedAt = append(r.probers, prober), time.Now()
			default:
			}
		}
	}
}

type relayKey struct{ address, publicKey string }

func getRelayKey(relay *api.Relay) relayKey {
	return relayKey{relay.GetAddress(), string(relay.GetPublicKey())}
}

// relayTable holds the relays of one feed. The zero value is empty.
type relayTable struct {
	mutex  sync.Mutex
	relays map[relayKey]*offeredRelay
}

// acquireRelay returns the relay that request offers, or nil. The table keeps it until releaseRelay.
func (t *relayTable) acquireRelay(request *api.TailRequest, peer transport.Peer) *offeredRelay {
	resolved := ResolveOffer(request.RelayOffer, peer)
	if resolved == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.relays == nil {
		t.relays = map[relayKey]*offeredRelay{}
	}
	key := getRelayKey(resolved)
	if t.relays[key] == nil {
		// During a rolling upgrade, the first member that answers probes must not reorder all earlier relays by its results.
		t.relays[key] = &offeredRelay{Relay: resolved, machine: IdentifyMachine(peer), isReached: !request.AnswersProbes}
	}
	t.relays[key].referenceCount++
	return t.relays[key]
}

// releaseRelay accepts nil.
func (t *relayTable) releaseRelay(relay *offeredRelay) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if relay == nil {
		return
	}
	if relay.referenceCount--; relay.referenceCount == 0 {
		delete(t.relays, getRelayKey(relay.Relay))
	}
}

// updateRelay calls update with the relay's mutex held, if the table has the relay.
func (t *relayTable) updateRelay(described *api.Relay, update func(*offeredRelay)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if relay := t.relays[getRelayKey(described)]; relay != nil {
		relay.mutex.Lock()
		defer relay.mutex.Unlock()
		update(relay)
	}
}

// recordFailures notes that a reader could not connect to relays.
func (t *relayTable) recordFailures(relays []*api.Relay) {
	for _, described := range relays {
		t.updateRelay(described, func(relay *offeredRelay) { relay.failedAt = time.Now() })
	}
}

// recordProbe reports whether the result counts, which needs an open request to prober.
func (t *relayTable) recordProbe(probe *api.RelayProbe, prober *member) (isCounted bool) {
	t.updateRelay(probe.Relay, func(relay *offeredRelay) {
		index := slices.Index(relay.probers, prober)
		if isCounted = index >= 0; !isCounted {
			return
		}
		if probe.IsReached {
			if !relay.isReached {
				relay.failedAt = time.Time{}
			}
			relay.isReached, relay.probers = true, nil
		} else if relay.probers = slices.Delete(relay.probers, index, index+1); len(relay.probers) == 0 {
			relay.isReached, relay.failedAt = false, time.Now()
		}
	})
	return isCounted
}

func (t *relayTable) startDueProbes(probers []*member) {
	if len(probers) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, relay := range t.relays {
		relay.startProbeIfDue(probers, rand.IntN(len(probers)))
	}
}

// listFailedAddresses returns, sorted, the relays to which a reader has recently failed to connect.
func (t *relayTable) listFailedAddresses() (addresses []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, relay := range t.relays {
		relay.mutex.Lock()
		if relay.hasFailedLocked() {
			addresses = append(addresses, relay.Address)
		}
		relay.mutex.Unlock()
	}
	slices.Sort(addresses)
	return addresses
}

// ListUnreachableRelays returns the addresses to which readers cannot connect, if the feed therefore sends more copies
// than its budget allows, at its present rate or in a burst.
func (f *Feed) ListUnreachableRelays() []string {
	if !f.subscribers.exceedsBudgetInBurst(float64(f.subscribers.countFullStreams())+f.broadcaster.getSentCopyCount(), f.server.budget) {
		return nil
	}
	return f.relays.listFailedAddresses()
}
