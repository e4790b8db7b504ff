package revocations

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// reportedCopies has the fingerprints of the flattened copies that the replicas of all nodes suspend. A replica that has yet
// to finish its own comparison takes no entry under those. A node passes on only its own replicas' results.
// The zero value is ready, and safe for concurrent use.
type reportedCopies struct {
	mutex   sync.Mutex
	byShard map[entry.ShardName][]uint64
	byPeer  map[*Follower][]uint64
	// union is nil while it is empty.
	union atomic.Pointer[map[uint64]bool]
}

// computeCopyFingerprint is equal for a flattened copy in state and for the grants that ports inherit from it.
func computeCopyFingerprint(state *verifier.Verifier, copied *verifier.Grant) uint64 {
	hash := sha256.Sum256(slices.Concat(copied.PublicKey[:], []byte(keyhistory.GetIssuingShard(state)), []byte{0}, []byte(copied.Subject)))
	return binary.BigEndian.Uint64(hash[:])
}

// setLocal replaces the fingerprints of this node's replica of shard.
func (r *reportedCopies) setLocal(shard entry.ShardName, fingerprints []uint64) {
	slices.Sort(fingerprints)
	replaceReport(r, &r.byShard, shard, fingerprints)
}

// setFromPeer replaces the fingerprints of the peer that follower reads.
func (r *reportedCopies) setFromPeer(follower *Follower, fingerprints []uint64) {
	replaceReport(r, &r.byPeer, follower, fingerprints)
}

func replaceReport[Source comparable](r *reportedCopies, reports *map[Source][]uint64, source Source, fingerprints []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Equal((*reports)[source], fingerprints) {
		return
	}
	if *reports == nil {
		*reports = map[Source][]uint64{}
	}
	if (*reports)[source] = fingerprints; len(fingerprints) == 0 {
		delete(*reports, source)
	}
	union := map[uint64]bool{}
	for _, fingerprint := range slices.Concat(listFingerprints(r.byShard), listFingerprints(r.byPeer)) {
		union[fingerprint] = true
	}
	if len(union) == 0 {
		r.union.Store(nil)
	} else {
		r.union.Store(&union)
	}
}

func listFingerprints[Source comparable](reports map[Source][]uint64) (fingerprints []uint64) {
	for _, report := range reports {
		fingerprints = append(fingerprints, report...)
	}
	return fingerprints
}

// addToPage gives page the checksum of this node's fingerprints, and those too unless the caller has them under knownChecksum.
func (r *reportedCopies) addToPage(page *api.ListRevocationsResponse, knownChecksum uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fingerprints := listFingerprints(r.byShard)
	slices.Sort(fingerprints)
	fingerprints = slices.Compact(fingerprints)
	fingerprints = fingerprints[:min(len(fingerprints), maxFingerprintCount)]
	for _, fingerprint := range fingerprints {
		page.Next.SuspendedCopiesChecksum += fingerprint
	}
	if page.Next.SuspendedCopiesChecksum != knownChecksum {
		page.SuspendedCopies = fingerprints
	}
}

// updateReport follows each change of t.missed. A result for an earlier verifier stays until the next comparison ends.
func (t *CopyTracker) updateReport() {
	var fingerprints []uint64
	for position, missed := range t.missed {
		if grant, isFound := t.state.GetGrant(position); isFound && missed.IsAuthorized {
			fingerprints = append(fingerprints, computeCopyFingerprint(t.state, &grant))
		}
	}
	if len(fingerprints) > 0 || len(t.pending) == 0 {
		t.pool.reportedCopies.setLocal(t.state.GetShardName(), fingerprints)
	}
}

// checkReportedCopies fails while a revocation awaits its comparison with state, if the grant at position is, or
// descends from, a flattened copy that another replica suspends. No peer can thus refuse a grant beyond that comparison.
func (t *CopyTracker) checkReportedCopies(state *verifier.Verifier, position uint64) *entry.Error {
	reported := t.pool.reportedCopies.union.Load()
	if reported == nil || state == t.state && len(t.pending) == 0 && int64(t.seenCount) == t.pool.size.Load() {
		return nil
	}
	isReported := func(grant *verifier.Grant) bool {
		return state.GetRevocations().HasIssuerKeys(grant.Position) && (*reported)[computeCopyFingerprint(state, grant)]
	}
	if copied := findSuspendedAncestor(state, position, isReported, isReported); copied != nil {
		return entry.Errorf(entry.CodeNotReady, "grant %d of shard %s is a flattened copy that another replica has suspended, and this one has yet to read the other shards' rotations; see 'chainlog status'",
			copied.Position, state.GetShardName())
	}
	return nil
}
