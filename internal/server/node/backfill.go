package node

import (
	"context"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// buildBackfill implements shard.Environment.BuildBackfill. Former keys come first, since they need no other shard.
func (n *Node) buildBackfill(ctx context.Context, shard entry.ShardName) ([][]byte, error) {
	state, history, err := n.fetchKeyHistory(ctx, shard)
	switch {
	case err != nil:
		return nil, err
	case state.GetRevocations().HasUntrackedRotations():
		return history.BuildFormerKeys(state)
	case state.GetRevocations().HasFinalBackfill():
		return nil, nil
	}
	var originals []keyhistory.Original
	for _, source := range keyhistory.ListSourceShards(n.env.GetRegistry()) {
		if source == shard || shard.IsRegistry() {
			continue
		}
		sourceState, sourceHistory, err := n.fetchKeyHistory(ctx, source)
		if err != nil {
			return nil, fmt.Errorf("read the grants of shard %s: %w", source, err)
		}
		originals = append(originals, sourceHistory.ListOriginals(sourceState, true)...)
	}
	return history.BuildIssuerKeys(state, originals), nil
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
	history := keyhistory.History{}
	for _, kind := range []entry.Kind{entry.KindGenesis, entry.KindInherit, entry.KindGrant, entry.KindRotate} {
		for record, err := range logClient.FindRecords(ctx, shard, client.Query{Kind: kind, To: state.GetPosition()}) {
			if err != nil {
				return nil, nil, err
			}
			history.AddRecord(record.Position, record.Timestamp, record.Entry)
		}
	}
	return state, history, nil
}
