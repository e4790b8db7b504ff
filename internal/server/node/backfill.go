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
		originals = append(originals, sourceHistory.ListOriginals(sourceState)...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return history.BuildIssuerKeys(state, originals), nil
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
