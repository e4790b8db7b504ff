package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxDamagedCopyBytes bounds the records that a recovery takes from one DamagedCopy.
const maxDamagedCopyBytes = 256 << 20

// DamagedCopy is a copy of the registry that a node has moved to its quarantine. The node stored its records only under a
// majority-signed head, so they are committed, although the damage may have destroyed that head.
type DamagedCopy struct {
	NodeName         string
	ReadContinuation func(ctx context.Context, after batch.Anchor) (storage.Continuation, error)
}

// addDamagedCopies adds to prefix what each damaged copy holds after it, and after its extension by the node's own copy.
func (c *collector) addDamagedCopies(ctx context.Context, prefix *Prefix) {
	base := Extension{History: prefix.History}
	if len(prefix.Extensions) > 0 {
		base = prefix.Extensions[0]
	}
	for _, copied := range c.DamagedCopies {
		extension, lastPosition, err := c.extendByDamagedCopy(ctx, base, copied)
		if extension.Position > base.Position {
			prefix.Extensions = append(prefix.Extensions, extension)
		}
		if err != nil {
			prefix.UnusableCopies = append(prefix.UnusableCopies, archive.UnusableObject{
				LastPosition: lastPosition, Err: fmt.Errorf("the damaged copy of the registry in the quarantine of node %s: %w", copied.NodeName, err),
			})
		}
	}
}

// extendByDamagedCopy returns base with the records that it can take, and an error if the copy may have further ones up to lastPosition.
func (c *collector) extendByDamagedCopy(ctx context.Context, base Extension, copied DamagedCopy) (_ Extension, lastPosition uint64, _ error) {
	extension := Extension{History: base.History, Source: "the damaged copy of the registry on node " + copied.NodeName, IsRegistryCopy: true, batches: slices.Clone(base.batches)}
	for byteCount := 0; byteCount < maxDamagedCopyBytes; {
		found, err := copied.ReadContinuation(ctx, batch.Anchor{Position: extension.Position, ChainHash: extension.ChainHash})
		if entry.GetCode(err) == entry.CodePermissionDenied {
			err = fmt.Errorf("%w; if a later record has removed node %s, stop that node and restore the backup on another replica of the registry, which can read that copy", err, c.NodeName)
		}
		if err != nil {
			return extension, proof.MaxSize, err
		}
		if len(found.Page) == 0 {
			if found.LastPosition > extension.Position {
				err = fmt.Errorf("it ends at position %d, but its record at position %d is damaged", found.LastPosition, extension.Position+1)
			}
			return extension, found.LastPosition, err
		}
		if err := c.addCopiedPage(ctx, &extension, found.Page); err != nil {
			return extension, found.LastPosition, err
		}
		byteCount += len(found.Page)
	}
	return extension, proof.MaxSize, fmt.Errorf("it exceeds %d bytes", maxDamagedCopyBytes)
}

// addCopiedPage advances extension by page. It fails at a change of the registry's own replicas after which
// the recovered registry could get no head.
func (c *collector) addCopiedPage(ctx context.Context, extension *Extension, page []byte) (moveErr error) {
	shardID, signers := extension.state.GetShardID(), c.Registry
	if extension.Position > 0 {
		signers = extension.state.GetRegistry()
	}
	records, decodeErr := entry.DecodeRecords(extension.Position+1, page)
	scratch, scratchErr := cloneVerifier(extension.state)
	state, err := cloneVerifier(extension.state)
	if err := errors.Join(decodeErr, scratchErr, err); err != nil {
		return err
	}
	usable := batch.Page{FirstPosition: extension.Position + 1}
	last, roots := extension.Position, maps.Clone(extension.Roots)
	for i, prepared := range verifier.PrepareRecords(shardID, records) {
		scratch.Apply(&prepared, records[i].Timestamp)
		if next := scratch.GetRegistry(); next == nil || !slices.Equal(next.ListSetDigests(), signers.ListSetDigests()) && !c.canSignHeadOf(next) {
			moveErr = fmt.Errorf("its record at position %d changes the registry's own replicas to a set of which no majority runs a replica, and has no signed head", records[i].Position)
			break
		}
		usable.Records, usable.LastChainHash, last = entry.AppendRecord(usable.Records, records[i]), scratch.GetChainHash(), records[i].Position
		roots[last] = scratch.ComputeRoot()
	}
	batches := extension.batches
	reader := batch.Reader{ShardID: shardID, Source: func(_ context.Context, _, _ uint64, accept func(batch.Page) error) error { return accept(usable) }}
	for verified, err := range reader.Advance(ctx, state, last) {
		if err != nil {
			return err
		}
		batches = append(batches, verified)
	}
	extension.History, extension.batches = newHistory(state, roots), batches
	return moveErr
}

// canSignHeadOf reports whether the live replicas of the node's registry are a majority of each open set of planned.
// No other node takes part before it has a head that such a majority has signed.
func (c *collector) canSignHeadOf(planned *registry.State) bool {
	current, _ := c.Registry.GetShard(c.Registry.GetName())
	later, _ := planned.GetShard(current.Name)
	return !slices.ContainsFunc(later.ListOpenSets(), func(set registry.ReplicaSet) bool {
		signers := slices.DeleteFunc(slices.Clone(set.Nodes), func(number uint16) bool {
			return !current.HasReplicaOn(number) || !slices.Contains(c.LiveNodes, number)
		})
		return len(signers) <= len(set.Nodes)/2
	})
}

// checkDamagedCopies fails if a damaged copy may have records after plan, unless the request names plan's end. Heads accept only
// the loss of records that no longer exist.
func (d *decision) checkDamagedCopies(plan *Plan) error {
	err := joinErrorsAfter(plan.Local.UnusableCopies, plan.Position)
	if err == nil || !d.request.AcceptsLossAfterHeads || d.request.AcceptsLossAfter(plan.Position) {
		return nil
	}
	return entry.Errorf(entry.CodeUnsafeChange, "node %s cannot use the records after position %d of %v; bring back a disk or backup with a longer registry, or accept their loss with %s",
		d.NodeName, plan.Position, err, d.formatAcceptance(plan.Position))
}
