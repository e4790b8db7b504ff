// Package revocations carries a country's revocations from the shards that have them to those that do not.
package revocations

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// maxPoolBytes is the size from which a Pool takes from its peers only the revocations that satisfy isExemptFromLimit.
	// It is twice what one shard admits.
	maxPoolBytes = 128 << 20
	// sharedPoolBytes is the size from which the rest is reserved for operators, and for the accounts that have
	// fewer than reservedChargeCount charges in their shard.
	sharedPoolBytes     = maxPoolBytes / 2
	reservedChargeCount = 64
	// chargedPoolBytes is the size from which the rest is reserved for the root keys and operators.
	chargedPoolBytes = maxPoolBytes / 4 * 3
	// maxBatchSize bounds the revocations of one response or submission.
	maxBatchSize = 1024
	// maxFingerprintCount bounds those of one response. It exceeds the number of revocations in maxPoolBytes.
	maxFingerprintCount = 1 << 20
)

// Pool holds the country-wide revocations that a node has seen in its replicas or received from other nodes.
// It is safe for concurrent use.
type Pool struct {
	// Growth fires when a revocation is added, and when the first one is dropped.
	Growth wait.Event
	// RegistryID identifies the country.
	RegistryID entry.Hash
	// Refresher tells whether the node may have missed a revocation.
	Refresher *Refresher
	// GetRegistryState returns the node's read-only copy of the registry, which names the operators. It may be nil, and must not block.
	GetRegistryState func() *verifier.Verifier
	// VisitShardStates calls visit with the state of each of the node's replicas, under that state's lock. It may be nil.
	VisitShardStates func(visit func(*verifier.Verifier))

	// id tells a peer that its offset belongs to an earlier process.
	id   uint64
	size atomic.Int64
	// hasOverflowed reports that maxPoolBytes has excluded an entry.
	hasOverflowed atomic.Bool
	// expectedSize is the greatest of expectedSizes. Shards take no entry while size is below it.
	expectedSize atomic.Uint64

	mutex       sync.Mutex
	revocations []*pooledRevocation
	byKey       map[entry.PublicKey][]*verifier.Revocation
	isKnown     map[entry.Hash]bool
	// hasFingerprint has that of each of revocations.
	hasFingerprint map[uint64]bool
	byteCount      int
	// expectedSizes has an element for each Follower with a backlog.
	expectedSizes map[*Follower]uint64
}

// pooledRevocation occurs once in a Pool for each distinct list of subject paths that shards have recorded for its signer.
type pooledRevocation struct {
	verifier.Revocation
	prepared *verifier.Prepared
	// fingerprint is the start of the SHA-256 of Data.
	fingerprint uint64
}

// NewPool returns the empty pool of the country with registryID.
func NewPool(registryID entry.Hash) *Pool {
	return &Pool{
		RegistryID: registryID, id: rand.Uint64(), isKnown: map[entry.Hash]bool{}, byKey: map[entry.PublicKey][]*verifier.Revocation{},
		hasFingerprint: map[uint64]bool{}, expectedSizes: map[*Follower]uint64{},
	}
}

// AddRecorded adds the result of Tracker.TakeRecorded.
func (p *Pool) AddRecorded(recorded []*verifier.Revocation) {
	for _, revocation := range recorded {
		p.addEntry(revocation.Data, encodePaths(revocation.SignerPaths), true)
	}
}

// AddPage adds the result of another node's ListPage, and reports whether the pool lacked any of it.
func (p *Pool) AddPage(page *api.ListRevocationsResponse) (hasGrown bool) {
	return p.addPage(page, false)
}

func (p *Pool) addPage(page *api.ListRevocationsResponse, isLocal bool) (hasGrown bool) {
	for index, data := range page.GetEntries() {
		var encodedPaths []byte
		if index < len(page.GetSignerPaths()) {
			encodedPaths = page.GetSignerPaths()[index]
		}
		hasGrown = p.addEntry(data, encodedPaths, isLocal) || hasGrown
	}
	return hasGrown
}

func encodePaths(paths []entry.Hash) (encoded []byte) {
	for _, path := range paths {
		encoded = append(encoded, path[:]...)
	}
	return encoded
}

// addEntry ignores data unless it is a correctly signed revocation for the country. Whether its signer has authority
// is for each shard to decide. isLocal means that one of the node's replicas or its file has data, which bounds such entries.
func (p *Pool) addEntry(data, encodedPaths []byte, isLocal bool) (isAdded bool) {
	// This precedes the mutex, which the holder of a replica's state may be waiting for.
	if !isLocal && p.exceedsLimit(data, maxPoolBytes) {
		if prepared := p.prepareRevocation(data); prepared == nil {
			return false
		} else if !p.isExemptFromLimit(&prepared.Entry) {
			if !p.hasOverflowed.Swap(true) {
				p.Growth.Fire()
			}
			return false
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A digest would let a copy with too few root signatures displace the valid one.
	hash := sha256.Sum256(slices.Concat(data, encodedPaths))
	if p.isKnown[hash] || len(encodedPaths)%len(entry.Hash{}) != 0 {
		return false
	}
	// A signer chooses how many distinct lists of paths it has, so further ones get none of the reserve.
	if p.byteCount >= sharedPoolBytes && p.isKnown[sha256.Sum256(data)] {
		return false
	}
	prepared := p.prepareRevocation(data)
	if prepared == nil {
		return false
	}
	fields, dataHash := prepared.Entry.RevokeKey, sha256.Sum256(data)
	added := &pooledRevocation{verifier.Revocation{RevokeKey: *fields, Digest: prepared.Digest, Data: prepared.Data}, prepared, binary.BigEndian.Uint64(dataHash[:])}
	for path := range slices.Chunk(encodedPaths, len(entry.Hash{})) {
		added.SignerPaths = append(added.SignerPaths, entry.Hash(path))
	}
	p.revocations, p.byKey[fields.PublicKey] = append(p.revocations, added), append(p.byKey[fields.PublicKey], &added.Revocation)
	p.isKnown[hash], p.isKnown[dataHash], p.byteCount = true, true, p.byteCount+len(data)+len(encodedPaths)
	p.size.Add(1)
	p.addFingerprint(added.fingerprint)
	p.Growth.Fire()
	return true
}

// prepareRevocation returns nil unless data is a correctly signed revocation for the country.
func (p *Pool) prepareRevocation(data []byte) *verifier.Prepared {
	prepared := &verifier.Prepare(entry.Hash{}, [][]byte{bytes.Clone(data)})[0]
	if fields := prepared.Entry.RevokeKey; prepared.Err != nil || fields == nil || fields.Country == "" || fields.ScopeID != p.RegistryID {
		return nil
	}
	return prepared
}

// isExemptFromLimit reports whether revocation is from the root keys or an operator, or ends a live grant, in the
// registry or in one of the node's replicas.
func (p *Pool) isExemptFromLimit(revocation *entry.Entry) (isExempt bool) {
	visit := func(state *verifier.Verifier) {
		recorded, timestamp := state.GetRevocations(), state.GetTimestamp()
		isExempt = isExempt || state.GetPosition() > 0 && recorded.HasCurrentSigner(revocation, timestamp) &&
			(isRootOrOperator(state, revocation.RevokeKey.Signer, timestamp) || len(recorded.ListRevocationTargets(revocation.RevokeKey, timestamp)) > 0)
	}
	if p.GetRegistryState != nil {
		visit(p.GetRegistryState())
	}
	if !isExempt && p.VisitShardStates != nil {
		p.VisitShardStates(visit)
	}
	return isExempt
}

// exceedsLimit reports whether the pool lacks the revocation data, and has used limitBytes.
func (p *Pool) exceedsLimit(data []byte, limitBytes int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.byteCount >= limitBytes && !p.isKnown[sha256.Sum256(data)]
}

// ListRevocationsOf returns the revocations of key, oldest first. The result is read-only.
func (p *Pool) ListRevocationsOf(key entry.PublicKey) []*verifier.Revocation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.byKey[key]
}

func (p *Pool) listFrom(offset uint64) []*pooledRevocation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.revocations[min(offset, uint64(len(p.revocations))):]
}

// ListPage returns the revocations after those that request has seen. If request follows a page of this
// pool, it waits for one until ctx ends.
func (p *Pool) ListPage(ctx context.Context, request *api.ListRevocationsRequest) *api.ListRevocationsResponse {
	if request.GetPoolId() != p.id {
		return p.appendFingerprints(p.buildPage(0))
	}
	p.Growth.WaitUntil(ctx, func() bool { return uint64(p.size.Load()) > request.GetOffset() })
	if request.GetNeedsFingerprints() {
		return p.appendFingerprints(p.buildPage(request.GetOffset()))
	}
	return p.buildPage(request.GetOffset())
}

// appendFingerprints adds to page those of the revocations that follow it.
func (p *Pool) appendFingerprints(page *api.ListRevocationsResponse) *api.ListRevocationsResponse {
	later := p.listFrom(page.Next.Offset)
	later = later[:min(uint64(len(later)), page.PoolSize-page.Next.Offset)]
	for _, revocation := range later[max(len(later)-maxFingerprintCount, 0):] {
		page.LaterFingerprints = append(page.LaterFingerprints, revocation.fingerprint)
	}
	return page
}

// RewindRequest returns a request for which ListPage does not wait, and that omits nothing of the answer to request.
func RewindRequest(request *api.ListRevocationsRequest) *api.ListRevocationsRequest {
	rewound := &api.ListRevocationsRequest{}
	if request.GetOffset() > 0 {
		rewound.PoolId, rewound.Offset, rewound.NeedsFingerprints = request.GetPoolId(), request.GetOffset()-1, request.GetNeedsFingerprints()
	}
	return rewound
}

func (p *Pool) buildPage(offset uint64) *api.ListRevocationsResponse {
	unseen := p.listFrom(offset)
	response := &api.ListRevocationsResponse{Next: &api.ListRevocationsRequest{PoolId: p.id, Offset: offset}, PoolSize: offset + uint64(len(unseen))}
	for _, revocation := range unseen[:min(len(unseen), maxBatchSize)] {
		response.Entries, response.SignerPaths = append(response.Entries, revocation.Data), append(response.SignerPaths, encodePaths(revocation.SignerPaths))
		response.Next.Offset++
	}
	return response
}
