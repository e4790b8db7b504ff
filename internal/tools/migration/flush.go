package migration

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// flushTimeout bounds one request to a replica.
const flushTimeout = 10 * time.Second

// flushReplicas returns once the log has every entry that a replica of shard admitted at feature level 1, or never will.
// A replica checks an entry's keys before it forwards that entry, and the leader does not check them again. A replica
// forwards its entries in order, so an entry that it admits at the new level is saved after all those.
func (m Migrator) flushReplicas(ctx context.Context, shard entry.ShardName, operatorGrant uint64) error {
	endpoints, err := m.Operator.Client.ListEndpoints(ctx, shard)
	if err != nil {
		return err
	}
	for _, endpoint := range endpoints {
		err := m.Operator.WaitUntil(ctx, func() (string, error) {
			err := m.appendEmptyEntry(ctx, endpoint, shard, operatorGrant)
			if err == nil {
				return "", nil
			}
			// Another process with the operator's key may use the same stream.
			if code := retry.ConvertError(err).Code; retry.IsRetriable(code) || code == entry.CodeTimeout || code == entry.CodeSequenceUsed {
				return fmt.Sprintf("node %s to take an entry of shard %s (%s)", endpoint.Node.Name, shard, code), nil
			}
			return "", err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// appendEmptyEntry fails unless the node at endpoint enforces entry.FeatureLevelProvedFacts, and then saves the entry.
func (m Migrator) appendEmptyEntry(ctx context.Context, endpoint client.Endpoint, shard entry.ShardName, operatorGrant uint64) error {
	status, err := transport.CallWithTimeout(ctx, flushTimeout, transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).GetStatus, &api.GetStatusRequest{})
	if err != nil {
		return err
	}
	if level := entry.FeatureLevel(status.GetFeatureLevel()); level < entry.FeatureLevelProvedFacts {
		return entry.Errorf(entry.CodeNotReady, "node %s enforces feature level %d", endpoint.Node.Name, level)
	}
	state, err := m.Operator.Client.GetConfirmedVerifier(ctx, shard)
	if err != nil {
		return err
	}
	// The random session keeps the entry distinct from a saved one, which a replica would answer without forwarding it.
	empty := entry.Entry{Kind: entry.KindEvents, Grant: operatorGrant, Stream: uint8(rand.Uint32()), Session: rand.Uint32()}
	stream, _ := state.GetStream(operatorGrant, empty.Stream)
	empty.Sequence = stream.LastSequence + 1
	empty.Sign(state.GetShardID(), m.Operator.Client.GetSigner())
	request := &api.AppendRequest{Shard: string(shard), Entries: [][]byte{empty.Encode()}}
	response, err := transport.CallWithTimeout(ctx, flushTimeout, transport.NewAppendClient(endpoint.HTTPClient, endpoint.URL).Append, request)
	if err != nil {
		return err
	}
	if len(response.GetResults()) != 1 {
		return entry.Errorf(entry.CodeUnavailable, "node %s returned %d results, expected 1", endpoint.Node.Name, len(response.GetResults()))
	}
	if result := response.GetResults()[0]; result.GetOutcome() != api.Outcome_OUTCOME_SAVED {
		return transport.DecodeError(result.GetError())
	}
	return nil
}
