package feed

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

const (
	// minFullStreams is the number of streams of all pages that a feed serves, whatever the budget.
	minFullStreams = 2
	// maxRedirectChoices limits the relays that one redirect names.
	maxRedirectChoices = 3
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
}

func (s *subscriberSet) measureRate(addedBytes uint64, elapsed time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bytesPerSecond, s.measuredBytes = float64(addedBytes-s.measuredBytes)/elapsed.Seconds(), addedBytes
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

// admitFullStream counts candidate as a stream of all pages and returns nil, or returns relays that
// it should get them from, the best first.
func (s *subscriberSet) admitFullStream(candidate *pageStream, feed counters, budget float64) (relays []*api.Relay) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer func() {
		candidate.isFull.Store(len(relays) == 0)
		candidate.isRedirected = len(relays) > 0
	}()
	needsStripes := s.needsStripesLocked(budget)
	// The subscriber chooses next, so a sum with it could overflow.
	isCatchingUp := func(stream *pageStream) bool {
		return stream.next.Load() < feed.position-min(feed.position, catchUpLag)
	}
	if candidate.laggedAt = slices.MaxFunc([]time.Time{candidate.laggedAt, feed.laggedAt}, time.Time.Compare); isCatchingUp(candidate) {
		candidate.laggedAt = time.Now()
	}
	getDemand := func(stream *pageStream) float64 {
		if isCatchingUp(stream) {
			return max(s.bytesPerSecond, peakBytesPerSecond)
		}
		if needsStripes {
			return max(s.bytesPerSecond, burstBytesPerSecond)
		}
		return s.bytesPerSecond
	}
	// A redirect for a share of the budget below this is not worth the added hop.
	const minRedirectShare = 1.0 / 16
	demand, fullCount := getDemand(candidate), 0
	if candidate.request.RefuseRedirect || candidate.isLocal || demand < budget*minRedirectShare {
		return nil
	}
	var local, remote []*api.Relay
	for _, other := range s.streams {
		if other != candidate && other.isFull.Load() && !other.isLocal {
			demand, fullCount = demand+getDemand(other), fullCount+1
		}
		switch {
		case !s.canServe(other, candidate, feed):
		case other.machine == candidate.machine:
			local = append(local, other.relay)
		case !other.isLocal:
			remote = append(remote, other.relay)
		}
	}
	if relays = local; demand > budget && fullCount >= minFullStreams {
		rand.Shuffle(len(remote), func(i, j int) { remote[i], remote[j] = remote[j], remote[i] })
		relays = append(relays, remote...)
	}
	return relays[:min(len(relays), maxRedirectChoices)]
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
