package batch

import (
	"cmp"
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxRegistryBytes bounds the records that ReadRegistry holds before their head is verified.
const maxRegistryBytes = 256 << 20

// ReadRegistry advances state, the verifier of a registry, to head, and returns the batches between. The
// replica set that must have signed head follows from those records, so the caller need not have
// verified head or the pages' anchors. After an error, state must be discarded.
// The replica sets in state, and those with the digests in trustedSets, need no endorsement.
func (r Reader) ReadRegistry(ctx context.Context, state *verifier.Verifier, head proof.Head, trustedSets []entry.Hash) (batches []Verified, _ error) {
	if verified := state.GetRegistry(); verified != nil {
		trustedSets = append(verified.ListSetDigests(), trustedSets...)
	}
	byteCount := 0
	for verified, err := range r.Advance(ctx, state, head.Size) {
		if err != nil {
			return nil, err
		}
		for i := range verified.records {
			byteCount += len(verified.records[i].Data)
		}
		if batches = append(batches, verified); byteCount > maxRegistryBytes {
			return nil, entry.Errorf(entry.CodeUnavailable, "the registry's new records exceed %d bytes", maxRegistryBytes)
		}
	}
	chain, registry := state.GetChain(), state.GetRegistry()
	if registry == nil {
		return nil, entry.Errorf(entry.CodeChainMismatch, "the first record is not the genesis of registry %s", r.ShardID)
	}
	if err := cmp.Or(chain.CheckHead(head, nil), registry.VerifyOwnHead(head, trustedSets)); err != nil {
		return nil, err
	}
	return batches, nil
}
