// Package revocations carries a country's revocations from the shards that have them to those that do not.
package revocations

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// maxPoolBytes bounds the entries of a Pool. It is twice what one shard admits.
	maxPoolBytes = 128 << 20
	// maxBatchSize bounds the revocations of one response or submission.
	maxBatchSize = 1024
)

// Pool holds the country-wide revocations that a node has seen in its replicas or received from other nodes. It is
// not stored, since each of them is in some shard's state. It is safe for concurrent use.
type Pool struct {
	// Growth fires when a revocation is added, and when the first one is dropped.
	Growth wait.Event
	// RegistryID identifies the country.
	RegistryID entry.Hash

	// id tells a peer that its offset belongs to an earlier process.
	id   uint64
	size atomic.Int64
	// hasOverflowed reports that maxPoolBytes has excluded an entry.
	hasOverflowed atomic.Bool

	mutex       sync.Mutex
	revocations []*verifier.Prepared
	isKnown     map[entry.Hash]bool
	byteCount   int
}

// NewPool returns the empty pool of the country with registryID.
func NewPool(registryID entry.Hash) *Pool {
	return &Pool{RegistryID: registryID, id: rand.Uint64(), isKnown: map[entry.Hash]bool{}}
}

// AddEntries adds those of encodings that are correctly signed revocations for the country. Whether a signer has
// authority is for each shard to decide.
func (p *Pool) AddEntries(encodings ...[]byte) {
	for _, data := range encodings {
		p.addEntry(data)
	}
}

func (p *Pool) addEntry(data []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A digest would let a copy with too few root signatures displace the valid one.
	hash := sha256.Sum256(data)
	if p.isKnown[hash] {
		return
	}
	if p.byteCount >= maxPoolBytes {
		if !p.hasOverflowed.Swap(true) {
			p.Growth.Fire()
		}
		return
	}
	prepared := &verifier.Prepare(entry.Hash{}, [][]byte{bytes.Clone(data)})[0]
	if revocation := prepared.Entry.RevokeKey; prepared.Err != nil || revocation == nil || revocation.Country == "" || revocation.ScopeID != p.RegistryID {
		return
	}
	p.revocations, p.isKnown[hash], p.byteCount = append(p.revocations, prepared), true, p.byteCount+len(data)
	p.size.Add(1)
	p.Growth.Fire()
}

func (p *Pool) listFrom(offset uint64) []*verifier.Prepared {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.revocations[min(offset, uint64(len(p.revocations))):]
}

// ListPage returns the revocations after those that request has seen. It waits for one until ctx ends.
func (p *Pool) ListPage(ctx context.Context, request *api.ListRevocationsRequest) *api.ListRevocationsResponse {
	response := &api.ListRevocationsResponse{Next: &api.ListRevocationsRequest{PoolId: p.id}}
	if request.GetPoolId() == p.id {
		response.Next.Offset = request.GetOffset()
	}
	p.Growth.WaitUntil(ctx, func() bool { return uint64(p.size.Load()) > response.Next.Offset })
	unseen := p.listFrom(response.Next.Offset)
	for _, prepared := range unseen[:min(len(unseen), maxBatchSize)] {
		response.Entries = append(response.Entries, prepared.Data)
		response.Next.Offset++
	}
	return response
}
