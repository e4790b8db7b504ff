package audit

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// addPredecessor adds the keys' history in the country's shard, if that took the port's earlier events.
func (b *historyBuilder) addPredecessor(ctx context.Context, keys [][]byte, omitContent bool) error {
	state, err := b.source.GetRegistry(ctx)
	if err != nil {
		return err
	}
	name, found := state.FindPredecessor(b.source.Shard)
	if !found {
		return nil
	}
	source := &ClusterSource{Client: b.source.Client, Shard: name, Trust: b.source.Trust, MinPosition: entry.GenesisPosition, Logger: b.source.Logger}
	earlier, err := buildShardHistory(ctx, source, keys, omitContent)
	var split *verifier.ProvedRecord
	if err == nil {
		split, err = earlier.proveSplit(ctx, b.shardID)
	}
	if port, _ := state.GetShard(b.source.Shard); err == nil && split == nil && port.Inherits {
		err = entry.Errorf(entry.CodeNotFound, "it has no split of the port up to position %d", earlier.file.Head.Size)
	}
	if err != nil {
		return entry.Errorf(entry.GetCode(err), "the earlier events of %s are in %s, which only --port-only leaves out: %s", b.source.Shard, name, entry.AsError(err).Message)
	}
	b.file.Predecessor = &verifier.PredecessorHistory{
		Head: earlier.file.Head, Keys: earlier.file.Keys, Records: earlier.file.Records, AuthorityRecords: earlier.file.AuthorityRecords, Split: split,
	}
	return nil
}

// proveSplit returns the split of the port whose shard ID is portID, or nil if the file's head covers none.
func (b *historyBuilder) proveSplit(ctx context.Context, portID entry.Hash) (*verifier.ProvedRecord, error) {
	for record, err := range b.source.Client.FindRecords(ctx, b.source.Shard, client.Query{Kind: entry.KindSplit, To: b.file.Head.Size}) {
		if err != nil {
			return nil, err
		}
		if record.Entry.Split.PortID == portID {
			var proved []verifier.ProvedRecord
			if err := b.appendRecords(ctx, &proved, []uint64{record.Position}); err != nil {
				return nil, err
			}
			return &proved[0], nil
		}
	}
	return nil, nil
}

// addInheritedRotations adds the inherit entries that gave grants, or the root keys, a later key. A port has one
// inherit entry for each of its country's grants, so their positions come from a checkpoint and not from a search.
func (b *historyBuilder) addInheritedRotations(ctx context.Context, grants map[uint64]bool) error {
	genesis, err := entry.Decode(b.file.AuthorityRecords[0].Data)
	if err != nil || genesis.Genesis == nil || genesis.Genesis.Predecessor == (entry.Hash{}) {
		return err
	}
	// An inherited grant that authorizes any record was live at the first, so the next checkpoint has it.
	checkpointPosition, err := b.source.EnsureCheckpoint(ctx, b.file.Records[0].Position, b.file.Head)
	if err != nil {
		return err
	}
	encoded, err := b.source.GetCheckpointState(ctx, checkpointPosition)
	if err != nil {
		return err
	}
	state, err := verifier.Restore(encoded)
	if err != nil {
		return err
	}
	var positions []uint64
	for grant := range grants {
		positions = append(positions, state.ListAuthorityPositions(grant, state.GetInheritance().OpenedAt)...)
	}
	slices.Sort(positions)
	return b.appendRecords(ctx, &b.file.AuthorityRecords, slices.DeleteFunc(slices.Compact(positions), func(position uint64) bool { return grants[position] }))
}
