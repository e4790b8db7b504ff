package node

import (
	"context"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/pagesource"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// buildBackfill implements shard.Environment.BuildBackfill. Former keys come first, since they need no other shard.
func (n *Node) buildBackfill(ctx context.Context, shard entry.ShardName) ([][]byte, error) {
	logClient, err := n.getLogClient()
	if err != nil {
		return nil, err
	}
	state, err := logClient.GetConfirmedVerifier(ctx, shard)
	switch {
	case err != nil:
		return nil, err
	case state.GetRevocations().HasUntrackedRotations():
	case state.GetRevocations().HasFinalBackfill():
		return nil, nil
	case shard.IsRegistry() || !n.env.GetRegistry().IsUpgraded():
		// The shard has no flattened copy, so its history need not be readable.
		return [][]byte{keyhistory.EncodeBackfill()}, nil
	}
	history, err := pagesource.FetchKeyHistory(ctx, logClient, shard, state.GetPosition())
	if err != nil {
		return nil, err
	} else if state.GetRevocations().HasUntrackedRotations() {
		return history.BuildFormerKeys(state)
	}
	var originals []keyhistory.Original
	err = n.visitSourceShards(ctx, shard, func(sourceState *verifier.Verifier, sourceHistory keyhistory.History) error {
		originals = append(originals, sourceHistory.ListOriginals(sourceState, true)...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return history.BuildIssuerKeys(state, originals), nil
}

// findMissedCopies implements shard.Environment.FindMissedCopies.
func (n *Node) findMissedCopies(ctx context.Context, shard entry.ShardName, revocations []*verifier.Revocation) (keyhistory.MissedCopies, error) {
	state, history, err := n.fetchKeyHistory(ctx, shard)
	if err != nil {
		return nil, err
	}
	if !state.GetRevocations().HasFinalBackfill() {
		return nil, entry.Errorf(entry.CodeNotReady, "no signed head of shard %s covers its final backfill yet", shard)
	}
	logClient, err := n.getLogClient()
	if err != nil {
		return nil, err
	}
	// A port lacks the timestamps of the revocations that it has inherited.
	issuingState := state
	if issuingShard := keyhistory.GetIssuingShard(state); issuingShard != shard {
		if issuingState, err = logClient.GetConfirmedVerifier(ctx, issuingShard); err != nil {
			return nil, fmt.Errorf("read the grants of shard %s: %w", issuingShard, err)
		}
	}
	readTimestamp := func(shard entry.ShardName, position uint64) (int64, error) {
		record, err := logClient.GetRecord(ctx, shard, position)
		return record.Timestamp, err
	}
	missed := keyhistory.MissedCopies{}
	err = n.visitSourceShards(ctx, shard, func(sourceState *verifier.Verifier, sourceHistory keyhistory.History) error {
		found, err := history.FindMissedCopies(state, sourceState, sourceHistory, revocations, keyhistory.NewRevocationClock(readTimestamp, issuingState, sourceState))
		missed.Merge(found)
		return err
	})
	return missed, err
}

// visitSourceShards calls visit for each other shard that can have the original of a flattened copy in shard.
func (n *Node) visitSourceShards(ctx context.Context, shard entry.ShardName, visit func(*verifier.Verifier, keyhistory.History) error) error {
	for _, source := range keyhistory.ListSourceShards(n.env.GetRegistry()) {
		if source == shard || shard.IsRegistry() {
			continue
		}
		state, history, err := n.fetchKeyHistory(ctx, source)
		if err == nil {
			err = visit(state, history)
		}
		if err != nil {
			return fmt.Errorf("read the grants of shard %s: %w", source, err)
		}
	}
	return nil
}

func (n *Node) fetchKeyHistory(ctx context.Context, shard entry.ShardName) (*verifier.Verifier, keyhistory.History, error) {
	logClient, err := n.getLogClient()
	if err != nil {
		return nil, nil, err
	}
	state, err := logClient.GetConfirmedVerifier(ctx, shard)
	if err != nil {
		return nil, nil, err
	}
	history, err := pagesource.FetchKeyHistory(ctx, logClient, shard, state.GetPosition())
	return state, history, err
}
