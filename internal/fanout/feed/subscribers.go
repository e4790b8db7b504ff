package feed

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const (
	// minFullStreams is the number of streams of all pages that a feed serves, whatever the budget.
	minFullStreams = 2
	// catchUpLag is the number of records by which a subscriber trails when it counts as catching up.
	catchUpLag = 8192
	// burstBytesPerSecond is the rate that a quiet feed must be ready for, so many subscribers form their trees before any load.
	burstBytesPerSecond = 4 << 20
)

// subscriberSet keeps a feed's streams of pages within the budget.
type subscriberSet struct {
	mutex   sync.Mutex
	streams []*pageStream
	// offeredBytesPerSecond is the egress that the subscribers offer together.
	offeredBytesPerSecond float64
	// bytesPerSecond is the rate at which the feed grows.
	bytesPerSecond float64
	measuredBytes  uint64
	measuredAt     time.Time
}

func (s *subscriberSet) measureRate(addedBytes uint64, elapsed time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bytesPerSecond, s.measuredBytes = float64(addedBytes-s.measuredBytes)/elapsed.Seconds(), addedBytes
	s.measuredAt = time.Now()
}

// estimateRateLocked returns the feed's rate. With many subscribers it follows a burst at once, since
// all pages to all of them would saturate the source before the next measurement.
func (s *subscriberSet) estimateRateLocked(feed counters, budget float64) float64 {
	if !s.needsStripesLocked(budget) || feed.addedBytes < s.measuredBytes {
		return s.bytesPerSecond
	}
	return max(s.bytesPerSecond, float64(feed.addedBytes-s.measuredBytes)/max(time.Since(s.measuredAt), transport.MinStatusInterval).Seconds())
}

// hasRateDoubled reports whether stream must be admitted again before its next write.
func (s *subscriberSet) hasRateDoubled(stream *pageStream, feed counters, budget float64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.estimateRateLocked(feed, budget) > 2*stream.admittedBytesPerSecond
}

func (s *subscriberSet) addStream(added *pageStream) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offered := float64(added.request.RelayOffer.GetEgressBytesPerSecond())
	s.streams, s.offeredBytesPerSecond = append(s.streams, added), s.offeredBytesPerSecond+offered
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.streams = slices.DeleteFunc(s.streams, func(other *pageStream) bool { return other == added })
		s.offeredBytesPerSecond -= offered
	}
}

func (s *subscriberSet) countStreams() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.streams)
}

// needsStripes reports whether all pages to all subscribers could exceed budget, and the subscribers can carry them instead.
func (s *subscriberSet) needsStripes(budget float64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.needsStripesLocked(budget)
}

func (s *subscriberSet) needsStripesLocked(budget float64) bool {
	count := float64(len(s.streams))
	return count > minFullStreams && count*max(s.bytesPerSecond, burstBytesPerSecond) > budget && s.offeredBytesPerSecond >= count*peakBytesPerSecond/2
}

// countFullStreams counts the streams of all pages that leave this machine.
func (s *subscriberSet) countFullStreams() (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stream := range s.streams {
		if stream.isFull.Load() && !stream.isLocal {
			count++
		}
	}
	return count
}

// exceedsBudgetInBurst reports whether copyCount copies of the feed exceed budget, now or in a burst.
func (s *subscriberSet) exceedsBudgetInBurst(copyCount, budget float64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return copyCount*max(s.bytesPerSecond, burstBytesPerSecond) > budget
}

// admitFullStream counts candidate as a stream of all pages and returns nil, or returns relays that
// it should get them from, the best first. Within the budget, it names only relays on candidate's machine.
func (s *subscriberSet) admitFullStream(candidate *pageStream, feed counters, budget float64) (relays []*api.Relay) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer func() {
		candidate.isFull.Store(len(relays) == 0)
		candidate.isRedirected = len(relays) > 0
	}()
	// The subscriber chooses next, so a sum with it could overflow.
	isCatchingUp := func(stream *pageStream) bool {
		return stream.next.Load() < feed.position-min(feed.position, catchUpLag)
	}
	if candidate.laggedAt = slices.MaxFunc([]time.Time{candidate.laggedAt, feed.laggedAt}, time.Time.Compare); isCatchingUp(candidate) {
		candidate.laggedAt = time.Now()
	}
	bytesPerSecond := s.estimateRateLocked(feed, budget)
	if candidate.admittedBytesPerSecond = bytesPerSecond; candidate.request.RefuseRedirect || candidate.isLocal {
		return nil
	}
	getDemand := func(stream *pageStream) float64 {
		if isCatchingUp(stream) {
			return max(bytesPerSecond, peakBytesPerSecond)
		}
		return bytesPerSecond
	}
	demand, fullCount := getDemand(candidate), 0
	for _, other := range s.streams {
		if other != candidate && other.isFull.Load() && !other.isLocal {
			demand, fullCount = demand+getDemand(other), fullCount+1
		}
	}
	// Within the budget, a redirect for a smaller share than this is not worth the added hop.
	const minRedirectShare = 1.0 / 16
	isOverBudget := demand > budget && fullCount >= minFullStreams
	if !isOverBudget && getDemand(candidate) < budget*minRedirectShare {
		return nil
	}
	var local, reached, unconfirmed []*api.Relay
	for _, other := range s.streams {
		if !s.canServe(other, candidate, feed) {
			continue
		}
		switch state := other.relay.getReachability(); {
		case state > relayUnknown:
		case other.machine == candidate.machine:
			local = append(local, other.relay.Relay)
		case other.isLocal || !isOverBudget:
		case state == relayReached && !other.relay.isReportLate():
			reached = append(reached, other.relay.Relay)
		default:
			unconfirmed = append(unconfirmed, other.relay.Relay)
		}
	}
	remote := reached
	if len(remote) == 0 {
		remote = unconfirmed
	}
	rand.Shuffle(len(remote), func(i, j int) { remote[i], remote[j] = remote[j], remote[i] })
	relays = slices.Concat(local, remote)
	return relays[:min(len(relays), transport.MaxRedirectRelays)]
}

// canServe estimates whether the subscriber of holder is a relay that keeps candidate's next position.
func (s *subscriberSet) canServe(holder, candidate *pageStream, feed counters) bool {
	if holder == candidate || holder.relay == nil || holder.isRedirected || slices.Contains(candidate.request.FailedRelays, holder.relay.Address) {
		return false
	}
	const typicalRecordBytes = 1024
	recordBytes := max(1, (feed.addedBytes+typicalRecordBytes)/(feed.addedRecords+1))
	from, next := candidate.next.Load(), holder.next.Load()
	heldBytes := getRetentionBytes(float64(holder.request.RelayOffer.RetentionBytes), holder.laggedAt)
	if next+catchUpLag > feed.position {
		heldBytes = min(heldBytes, s.bytesPerSecond*MaxPageAge.Seconds())
	}
	// The last quarter leaves the subscriber time to connect.
	return from >= holder.request.FromPosition && from <= next+catchUpLag && float64(next) <= float64(from)+heldBytes*3/4/float64(recordBytes)
}
