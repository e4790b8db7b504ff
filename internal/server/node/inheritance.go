package node

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// fetchInheritance implements shard.Environment.FetchInheritance. Once the split is saved, one replica of the country's shard suffices.
func (n *Node) fetchInheritance(ctx context.Context, port registry.ShardDefinition, knownState []byte) (source verifier.InheritanceSource, _ error) {
	logClient, err := n.getLogClient()
	if err != nil {
		return source, err
	}
	countryShard := entry.ShardName(port.Name.GetCountry())
	splitPosition, err := findOrSubmitSplit(ctx, logClient, countryShard, port)
	if err != nil {
		return source, err
	}
	return fetchInheritanceAfter(ctx, logClient, port, splitPosition, knownState)
}

// previewInheritance applies to the pending port's state what it will inherit, if its country's shard has the split already.
// Any other port inherits the present grants.
func (n *Node) previewInheritance(ctx context.Context, port registry.ShardDefinition, state *verifier.Verifier) error {
	logClient, err := n.getLogClient()
	if err != nil {
		return err
	}
	countryShard := entry.ShardName(port.Name.GetCountry())
	splitPosition, err := findSplit(ctx, logClient, countryShard, port)
	if err != nil || splitPosition == 0 {
		return err
	}
	source, err := fetchInheritanceAfter(ctx, logClient, port, splitPosition, nil)
	if err != nil {
		return err
	}
	entries, err := verifier.BuildInheritance(source)
	timestamp := max(state.GetTimestamp(), time.Now().UnixMicro())
	for _, prepared := range verifier.Prepare(port.ID, entries[state.CountImported(entries):]) {
		// A port that is open already refuses them.
		if resolved, refusal := state.ResolveInherit(&prepared, timestamp); refusal == nil {
			state.Apply(resolved, timestamp)
		}
	}
	return err
}

func fetchInheritanceAfter(ctx context.Context, logClient *client.Client, port registry.ShardDefinition, splitPosition uint64, knownState []byte) (source verifier.InheritanceSource, _ error) {
	countryShard := entry.ShardName(port.Name.GetCountry())
	checkpoint, err := fetchNextCheckpoint(ctx, logClient, countryShard, splitPosition)
	if err != nil {
		return source, err
	}
	if bytes.Equal(checkpoint.State, knownState) {
		return verifier.InheritanceSource{State: knownState}, nil
	}
	positions, err := verifier.ListInheritedPositions(checkpoint.State)
	if err != nil {
		return source, err
	}
	if source, err = fetchSplitProofs(ctx, logClient, countryShard, splitPosition, checkpoint); err != nil {
		return source, err
	}
	source.ProvesFacts = port.ProvesFacts
	for record, err := range logClient.StreamRecords(ctx, countryShard, positions) {
		if err != nil {
			return source, err
		}
		source.Records = append(source.Records, record.Record)
	}
	return source, nil
}

// findSplit returns the position of the port's split in countryShard, or 0.
func findSplit(ctx context.Context, logClient *client.Client, countryShard entry.ShardName, port registry.ShardDefinition) (uint64, error) {
	for record, err := range logClient.FindRecords(ctx, countryShard, client.Query{Kind: entry.KindSplit, AllowIncomplete: true}) {
		if err != nil || record.Entry.Split.PortID == port.ID {
			return record.Position, err
		}
	}
	return 0, nil
}

func findOrSubmitSplit(ctx context.Context, logClient *client.Client, countryShard entry.ShardName, port registry.ShardDefinition) (uint64, error) {
	if position, err := findSplit(ctx, logClient, countryShard, port); position != 0 || err != nil {
		return position, err
	}
	result := logClient.Submit(ctx, countryShard, port.PlannedSplit)[0]
	if result.Err != nil {
		return 0, fmt.Errorf("submit the planned split to shard %s: %w", countryShard, result.Err)
	}
	return result.Receipt.Position, nil
}

// fetchNextCheckpoint returns the first checkpoint after position.
func fetchNextCheckpoint(ctx context.Context, logClient *client.Client, shard entry.ShardName, position uint64) (*client.Checkpoint, error) {
	for list, err := range logClient.FindPositions(ctx, shard, client.Query{Kind: entry.KindCheckpoint, From: position, AllowIncomplete: true}) {
		if err != nil {
			return nil, err
		} else if len(list.Positions) > 0 {
			return logClient.GetCheckpoint(ctx, shard, list.Positions[0])
		}
	}
	return nil, entry.Errorf(entry.CodeNotReady, "shard %s has no checkpoint after position %d yet", shard, position)
}

// fetchSplitProofs returns a source that lacks only its Records.
func fetchSplitProofs(ctx context.Context, logClient *client.Client, shard entry.ShardName, splitPosition uint64, checkpoint *client.Checkpoint) (verifier.InheritanceSource, error) {
	request := &api.GetRecordsRequest{Shard: string(shard), Positions: []uint64{splitPosition, checkpoint.Position}, MinPosition: checkpoint.Position}
	return client.CallReplicas(ctx, logClient, shard, func(ctx context.Context, endpoint client.Endpoint) (source verifier.InheritanceSource, _ error) {
		response, err := transport.Call(ctx, transport.NewReadClient(endpoint.HTTPClient, endpoint.URL).GetRecords, request)
		if err != nil {
			return source, err
		}
		head, err := logClient.VerifyHead(ctx, shard, response.GetHead(), response.GetRegistryPosition())
		if err != nil {
			return source, err
		}
		proved, err := transport.DecodeProvedRecords(response.GetRecords())
		if err != nil || len(proved) != 2 || proved[0].Position != splitPosition || proved[1].Position != checkpoint.Position {
			return source, entry.Errorf(entry.CodeInvalidProof, "node %s did not return positions %v", endpoint.Node.Name, request.Positions)
		}
		_, _, err = verifier.CheckInclusions(checkpoint.Verifier.GetShardID(), proved, head)
		return verifier.InheritanceSource{Head: head, Split: proved[0], Checkpoint: proved[1], State: checkpoint.State}, err
	})
}
