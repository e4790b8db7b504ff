package revocations

import (
	"maps"
	"math"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

const (
	// maxBacklogDuration bounds the time for which one slow or faulty peer can keep this process from taking
	// entries, in each backlogRenewalInterval.
	maxBacklogDuration     = 30 * time.Second
	backlogRenewalInterval = time.Hour
)

// Follower copies one peer's pool into a Pool. The Pool has a backlog, during which shards take no entry, while the
// peer's pages show that it lacks revocations. A Follower is not safe for concurrent use.
type Follower struct {
	pool    *Pool
	hasPage bool
	// lackedFingerprints are those of the peer's later pages that the pool lacks. The pool's mutex guards it.
	lackedFingerprints map[uint64]bool
	// remainingDuration is what maxBacklogDuration had left at startTime, when the last backlog began.
	remainingDuration time.Duration
	startTime         time.Time
	// renewalTime is when a backlog last began with all of maxBacklogDuration.
	renewalTime time.Time
	// timer is nil after EndBacklog.
	timer *time.Timer
}

// NewFollower returns a Follower that has read no page yet.
func NewFollower(pool *Pool) *Follower {
	return &Follower{pool: pool}
}

// AddPage adds the peer's next page to the pool.
func (f *Follower) AddPage(page *api.ListRevocationsResponse) {
	hasMore := page.GetPoolSize() > page.GetNext().GetOffset()
	// A peer of the previous release sends no pool size.
	peerSize := max(page.GetPoolSize(), page.GetNext().GetOffset())
	if !hasMore || len(page.GetLaterFingerprints()) > 0 {
		f.setLaterFingerprints(page.GetLaterFingerprints())
	}
	if hasMore || !f.hasPage {
		f.beginBacklog(peerSize)
	}
	f.hasPage = true
	switch hasGrown := f.pool.AddPage(page); {
	case hasMore && uint64(f.pool.size.Load()) < peerSize: // The backlog continues.
	case hasMore && hasGrown: // The pools differ, so the larger one may still lack the next page.
		f.beginBacklog(math.MaxUint64)
	case hasMore && f.lacksLaterRevocation(): // The backlog continues until any peer has sent those.
	default:
		f.EndBacklog()
	}
}

func (f *Follower) setLaterFingerprints(fingerprints []uint64) {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	f.lackedFingerprints = map[uint64]bool{}
	for _, fingerprint := range fingerprints {
		if !f.pool.hasFingerprint[fingerprint] {
			f.lackedFingerprints[fingerprint] = true
		}
	}
}

func (f *Follower) lacksLaterRevocation() bool {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	return len(f.lackedFingerprints) > 0
}

// addFingerprint records that of a new revocation. It requires the mutex.
func (p *Pool) addFingerprint(fingerprint uint64) {
	p.hasFingerprint[fingerprint] = true
	for follower := range p.expectedSizes {
		delete(follower.lackedFingerprints, fingerprint)
	}
	p.updateExpectedSize()
}

// beginBacklog gives the pool a backlog until it has expectedSize revocations and lackedFingerprints from any source, or until EndBacklog.
func (f *Follower) beginBacklog(expectedSize uint64) {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	if f.timer == nil {
		if time.Since(f.renewalTime) >= backlogRenewalInterval {
			f.renewalTime, f.remainingDuration = time.Now(), maxBacklogDuration
		}
		f.startTime, f.timer = time.Now(), time.AfterFunc(f.remainingDuration, f.clearExpectedSize)
	}
	if time.Since(f.startTime) < f.remainingDuration {
		if _, hasBacklog := f.pool.expectedSizes[f]; !hasBacklog {
			maps.DeleteFunc(f.lackedFingerprints, func(fingerprint uint64, _ bool) bool { return f.pool.hasFingerprint[fingerprint] })
		}
		f.pool.expectedSizes[f] = expectedSize
		f.pool.updateExpectedSize()
	}
}

// EndBacklog must follow a failed request to the peer, and the last request.
func (f *Follower) EndBacklog() {
	if f.timer != nil {
		f.timer.Stop()
		f.timer, f.remainingDuration = nil, f.remainingDuration-time.Since(f.startTime)
		f.clearExpectedSize()
	}
}

func (f *Follower) clearExpectedSize() {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	delete(f.pool.expectedSizes, f)
	f.pool.updateExpectedSize()
}

// updateExpectedSize requires the mutex.
func (p *Pool) updateExpectedSize() {
	var greatest uint64
	for follower, size := range p.expectedSizes {
		if len(follower.lackedFingerprints) > 0 {
			size = math.MaxUint64
		}
		greatest = max(greatest, size)
	}
	p.expectedSize.Store(greatest)
}

func (p *Pool) hasBacklog() bool { return uint64(p.size.Load()) < p.expectedSize.Load() }
