package relay

import (
	"container/list"
	"math"
	"net/netip"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

// maxDescendantCount bounds the size of its subtree that a subscriber can claim.
const maxDescendantCount = 1 << 16

// host identifies a subscriber's machine. On loopback, where a whole cluster
// shares one address, each subscriber stands for a machine of its own.
type host struct {
	address netip.Addr
	key     entry.PublicKey
}

func getHost(peer transport.Peer) host {
	if peer.Address.IsLoopback() {
		return host{key: peer.PublicKey}
	}
	return host{address: peer.Address}
}

// subscriber is what a server knows about one tail stream.
type subscriber struct {
	host host
	// isLocal is set if the stream stays on this machine, and so takes nothing from the budget.
	isLocal bool
	// offer and relay are set if the subscriber offered to relay.
	offer          *api.RelayOffer
	relay          *api.Relay
	refuseRedirect bool
	failedRelays   []string
	from           uint64
	subscribedAt   time.Time
	// redirect receives at most one value, when the subscriber is shed.
	redirect chan []*api.Relay
	// congested is closed when the subscriber is dropped for a slow link, which takes at least minDuration.
	congested   chan struct{}
	minDuration time.Duration

	// next is the first position not yet sent.
	next, sentBytes atomic.Uint64
	// descendantCount is the subscriber's last report, plus the redirects to it since then.
	descendantCount atomic.Int64
	needsStandby    atomic.Bool

	// The rest belongs to Server.mutex.
	element       *list.Element
	measuredBytes uint64
	// bytesPerSecond is the measured egress, and demand what the stream takes from the budget.
	bytesPerSecond, demand float64
}

func newSubscriber(request *api.TailRequest, conn *transport.Conn) *subscriber {
	created := &subscriber{
		host:           getHost(conn.Peer),
		isLocal:        transport.IsLocalPeer(conn),
		offer:          request.RelayOffer,
		relay:          resolveOffer(request.RelayOffer, conn.Peer),
		refuseRedirect: request.RefuseRedirect,
		failedRelays:   request.FailedRelays,
		from:           request.FromPosition,
		subscribedAt:   time.Now(),
		redirect:       make(chan []*api.Relay, 1),
		congested:      make(chan struct{}),
		minDuration:    time.Duration(request.MinDurationMilliseconds) * time.Millisecond,
	}
	created.next.Store(request.FromPosition)
	return created
}

// resolveOffer returns how others reach the relay that peer offers, or nil
// without a usable offer. The host is always the one that peer connects from,
// so that an offer cannot point subscribers at another machine.
func resolveOffer(offer *api.RelayOffer, peer transport.Peer) *api.Relay {
	if offer.GetPort() == 0 || offer.GetPort() > math.MaxUint16 || peer.PublicKey == (entry.PublicKey{}) {
		return nil
	}
	return &api.Relay{Address: netip.AddrPortFrom(peer.Address, uint16(offer.Port)).String(), PublicKey: peer.PublicKey[:]}
}

// crossesNetwork reports whether the stream leaves this machine.
func (s *subscriber) crossesNetwork() bool { return s.host.address.IsValid() && !s.isLocal }

func (s *subscriber) sharesHost(other *subscriber) bool { return s.host == other.host }

func (s *subscriber) isCatchingUp(state feedState) bool {
	// The subscriber chooses next, so a sum with it could overflow.
	return s.next.Load() < state.position-min(state.position, catchUpLag)
}

// holdsPosition estimates whether the relay s can serve a subscriber from position from.
func (s *subscriber) holdsPosition(from, recordBytes uint64) bool {
	next := s.next.Load()
	heldBytes := s.offer.RetentionBytes
	if time.Since(s.subscribedAt) > maxPageAge/2 {
		heldBytes = min(heldBytes, uint64(s.bytesPerSecond*maxPageAge.Seconds()))
	}
	// The last quarter leaves the subscriber time to connect.
	return from >= s.from && from <= next+catchUpLag && next <= from+heldBytes/4*3/recordBytes
}

// subscriberSet holds a feed's subscribers.
type subscriberSet struct {
	// all holds every *subscriber, and relays those that offered to relay, oldest first.
	all    list.List
	relays []*subscriber
	// bytesPerSecond is the rate at which the feed grows.
	bytesPerSecond float64
	measuredBytes  uint64
	// Until reducedUntil, the feed takes only reducedFanOut streams to other hosts, because more were too slow.
	reducedFanOut int
	reducedUntil  time.Time
	// hostRelays is nil until a replica's feed has seen a subscriber on another machine.
	hostRelays *lru.Cache[netip.Addr, hostRelay]
}

// measureDemand updates the rates of the feed and its subscribers, and returns the subscribers' sum.
func (s *subscriberSet) measureDemand(state feedState, now time.Time, elapsed time.Duration, catchUpDemand float64) float64 {
	s.bytesPerSecond = float64(state.addedBytes-s.measuredBytes) / elapsed.Seconds()
	s.measuredBytes = state.addedBytes
	var total float64
	for element := s.all.Front(); element != nil; element = element.Next() {
		subscriber := element.Value.(*subscriber)
		sentBytes := subscriber.sentBytes.Load()
		subscriber.bytesPerSecond = float64(sentBytes-subscriber.measuredBytes) / elapsed.Seconds()
		if now.Sub(subscriber.subscribedAt) >= settleTime && !subscriber.isLocal {
			subscriber.demand = subscriber.bytesPerSecond
			if subscriber.isCatchingUp(state) {
				// It would take more than it gets, so a slow stream is no sign of spare capacity.
				subscriber.demand = max(subscriber.demand, catchUpDemand)
			}
		}
		subscriber.measuredBytes = sentBytes
		total += subscriber.demand
	}
	return total
}
