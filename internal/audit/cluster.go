package audit

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	maxPositionsPerRequest = 1000
	// A replica writes at most one checkpoint a second for readers, so one retry is normally enough.
	checkpointRetryDelay  = time.Second
	maxCheckpointRequests = 3
)

// ClusterSource is the OnlineSource for a shard's replicas.
type ClusterSource struct {
	Client *client.Client
	Shard  entry.ShardName
	// Trust.WitnessPolicy makes GetHead wait for cosignatures.
	Trust verifier.Trust
	// MinPosition, if above 0, makes GetHead fail unless a majority confirms a head that covers it.
	MinPosition uint64
	// Logger is told of a missing majority, and of each replica whose records do not verify.
	Logger *slog.Logger
}

// callReplicas is client.CallReplicas for the read service. call also gets the node's name.
func callReplicas[T any](ctx context.Context, s *ClusterSource, call func(context.Context, apiconnect.ReadServiceClient, string) (T, error)) (T, error) {
	return client.CallReplicas(ctx, s.Client, s.Shard, func(ctx context.Context, endpoint client.Endpoint) (T, error) {
		return call(ctx, transport.NewReadClient(endpoint.HTTPClient, endpoint.URL), endpoint.Node.Name)
	})
}

// GetHead implements Source. The head covers every entry that was acknowledged before the call,
// unless no majority answers. Required cosignatures must be on a head at least that large, or an
// operator could hide a rewritten suffix behind an old cosigned head.
func (s *ClusterSource) GetHead(ctx context.Context) (proof.Head, error) {
	head, err := s.getLatestHead(ctx)
	if err != nil || s.Trust.WitnessPolicy.MinCount == 0 {
		return head, err
	}
	cosigned, err := s.waitForCosignedHead(ctx, head.Size)
	if err != nil && ctx.Err() == nil {
		return proof.Head{}, entry.Errorf(entry.CodeMissingCosignatures, "%s has no head of size %d or more with %d cosignatures: %s",
			s.Shard, head.Size, s.Trust.WitnessPolicy.MinCount, entry.AsError(err).Message)
	}
	return cosigned, err
}

func (s *ClusterSource) getLatestHead(ctx context.Context) (proof.Head, error) {
	if s.MinPosition > 0 {
		return s.Client.GetConfirmedHead(ctx, s.Shard, s.MinPosition)
	}
	head, isConfirmed, err := s.Client.GetHead(ctx, s.Shard, 0)
	if err == nil && !isConfirmed {
		s.Logger.Warn("no majority answers: using the latest signed head", "shard", s.Shard, "position", head.Size)
	}
	return head, err
}

func (s *ClusterSource) waitForCosignedHead(ctx context.Context, minSize uint64) (proof.Head, error) {
	state, err := s.Client.GetRegistry(ctx, s.Shard.GetCountry())
	if err != nil {
		return proof.Head{}, err
	}
	return callReplicas(ctx, s, func(ctx context.Context, service apiconnect.ReadServiceClient, _ string) (proof.Head, error) {
		response, err := service.GetHead(ctx, connect.NewRequest(&api.GetHeadRequest{Shard: string(s.Shard), MinPosition: minSize, Cosigned: true}))
		if err != nil {
			return proof.Head{}, err
		}
		head, err := s.Client.VerifyHead(ctx, s.Shard, response.Msg.GetHead(), response.Msg.GetRegistryPosition())
		if err != nil {
			return proof.Head{}, err
		}
		// CodeNotReady makes the call try again until its deadline.
		if _, err := s.Trust.VerifyCosignatures(head, state); err != nil {
			return proof.Head{}, entry.Errorf(entry.CodeNotReady, "%s", entry.AsError(err).Message)
		}
		if head.Size < minSize {
			return proof.Head{}, entry.Errorf(entry.CodeNotReady, "latest cosigned head has size %d", head.Size)
		}
		return head, nil
	})
}

// VerifyHead implements Source.
func (s *ClusterSource) VerifyHead(ctx context.Context, head proof.Head) error {
	_, err := s.Client.VerifyHead(ctx, s.Shard, head.Encode(), 0)
	return err
}

// ReadPage implements Source. It offers each replica's copy until one is accepted, and otherwise
// returns the first refusal.
func (s *ClusterSource) ReadPage(ctx context.Context, from, to uint64, accept func(Page) error) error {
	var faultyNodes []string
	var firstErr error
	for {
		page, node, err := s.fetchPage(ctx, from, to, faultyNodes)
		if err != nil {
			return cmp.Or(firstErr, err)
		}
		if err = accept(page); err == nil || !newFailure(from, err).Code.IsIntegrityFailure() {
			return err
		}
		s.Logger.Warn("a replica's records do not verify", "shard", s.Shard, "node", node, "error", err)
		faultyNodes, firstErr = append(slices.Clip(faultyNodes), node), cmp.Or(firstErr, err)
	}
}

func (s *ClusterSource) fetchPage(ctx context.Context, from, to uint64, faultyNodes []string) (Page, string, error) {
	type nodePage struct {
		Page
		node string
	}
	result, err := callReplicas(ctx, s, func(ctx context.Context, service apiconnect.ReadServiceClient, node string) (nodePage, error) {
		if slices.Contains(faultyNodes, node) {
			return nodePage{}, entry.Errorf(entry.CodeChainMismatch, "its page from position %d did not verify", from)
		}
		response, err := service.Read(ctx, connect.NewRequest(&api.ReadRequest{Shard: string(s.Shard), FromPosition: from, ToPosition: to, MinPosition: to}))
		if err != nil {
			return nodePage{}, err
		}
		message := response.Msg.GetPage()
		page := Page{FirstPosition: message.GetFirstPosition(), Records: message.GetRecords()}
		if page.Head, err = s.Client.VerifyHead(ctx, s.Shard, message.GetHead(), message.GetRegistryPosition()); err != nil {
			return nodePage{}, err
		}
		page.ConsistencyPath, err = transport.DecodeHashes("consistency_proof", message.GetConsistencyProof())
		return nodePage{page, node}, err
	})
	return result.Page, result.node, err
}

// GetRecord implements Source.
func (s *ClusterSource) GetRecord(ctx context.Context, position uint64, head proof.Head) (entry.Record, error) {
	records, err := s.ProveRecords(ctx, []uint64{position}, head)
	if err != nil {
		return entry.Record{}, err
	}
	return records[0].Record, nil
}

// ProveRecords implements OnlineSource.
func (s *ClusterSource) ProveRecords(ctx context.Context, positions []uint64, head proof.Head) ([]verifier.ProvedRecord, error) {
	_, shardID, err := proof.ParseOrigin(head.Origin)
	if err != nil {
		return nil, err
	}
	var proved []verifier.ProvedRecord
	for len(proved) < len(positions) {
		requested := positions[len(proved):min(len(proved)+maxPositionsPerRequest, len(positions))]
		part, err := callReplicas(ctx, s, func(ctx context.Context, service apiconnect.ReadServiceClient, _ string) ([]verifier.ProvedRecord, error) {
			response, err := service.GetRecords(ctx, connect.NewRequest(&api.GetRecordsRequest{
				Shard: string(s.Shard), Positions: requested, MinPosition: head.Size, TreeSize: head.Size,
			}))
			if err != nil {
				return nil, err
			}
			return checkProvedRecords(shardID, response.Msg.GetRecords(), requested, head)
		})
		if err != nil {
			return nil, err
		}
		proved = append(proved, part...)
	}
	return proved, nil
}

// checkProvedRecords checks that messages are a non-empty prefix of the requested records of head.
func checkProvedRecords(shardID entry.Hash, messages []*api.ProvedRecord, requested []uint64, head proof.Head) ([]verifier.ProvedRecord, error) {
	if len(messages) == 0 || len(messages) > len(requested) {
		return nil, entry.Errorf(entry.CodeInvalidProof, "response has %d records, expected 1 to %d", len(messages), len(requested))
	}
	records := make([]verifier.ProvedRecord, len(messages))
	for i, message := range messages {
		var err error
		if records[i], err = transport.DecodeProvedRecord(message); err != nil {
			return nil, err
		}
		records[i].Position = requested[i] // A record from another position fails its inclusion proof.
	}
	_, _, err := verifier.CheckInclusions(shardID, records, head)
	return records, err
}

// ListCheckpoints implements Source.
func (s *ClusterSource) ListCheckpoints(ctx context.Context, from, to uint64) ([]uint64, error) {
	var positions []uint64
	for from <= to {
		found, err := s.findCheckpoints(ctx, from, to, maxPositionsPerRequest)
		if err != nil || len(found) == 0 {
			return positions, err
		}
		positions, from = append(positions, found...), found[len(found)-1]+1
	}
	return positions, nil
}

// findCheckpoints returns up to limit positions in [from, to]. They are hints: a caller verifies
// each checkpoint that it uses.
func (s *ClusterSource) findCheckpoints(ctx context.Context, from, to uint64, limit uint32) ([]uint64, error) {
	return callReplicas(ctx, s, func(ctx context.Context, service apiconnect.ReadServiceClient, _ string) ([]uint64, error) {
		response, err := service.FindRecords(ctx, connect.NewRequest(&api.FindRecordsRequest{
			Shard: string(s.Shard), Selector: &api.FindRecordsRequest_Kind{Kind: uint32(entry.KindCheckpoint)},
			FromPosition: from, ToPosition: to, Limit: limit, OmitProofs: true,
		}))
		if err != nil {
			return nil, err
		}
		var positions []uint64
		minPosition := from
		for _, record := range response.Msg.GetRecords() {
			if record.GetPosition() < minPosition || record.GetPosition() > to {
				return nil, entry.Errorf(entry.CodeInvalidProof, "checkpoint position %d is not between %d and %d", record.GetPosition(), minPosition, to)
			}
			positions, minPosition = append(positions, record.GetPosition()), record.GetPosition()+1
		}
		return positions, nil
	})
}

// GetCheckpointState implements Source.
func (s *ClusterSource) GetCheckpointState(ctx context.Context, position uint64) ([]byte, error) {
	checkpoint, err := s.Client.GetCheckpoint(ctx, s.Shard, position)
	if err != nil {
		return nil, err
	}
	if checkpoint.Position != position {
		return nil, entry.Errorf(entry.CodeNotFound, "position %d of %s is not a checkpoint: the one before it is at %d", position, s.Shard, checkpoint.Position)
	}
	return checkpoint.State, nil
}

// ProveConsistency implements Source.
func (s *ClusterSource) ProveConsistency(ctx context.Context, oldSize, newSize uint64) ([]entry.Hash, error) {
	return callReplicas(ctx, s, func(ctx context.Context, service apiconnect.ReadServiceClient, _ string) ([]entry.Hash, error) {
		response, err := service.GetConsistencyProof(ctx, connect.NewRequest(&api.GetConsistencyProofRequest{Shard: string(s.Shard), OldSize: oldSize, NewSize: newSize}))
		if err != nil {
			return nil, err
		}
		return transport.DecodeHashes("hashes", response.Msg.GetHashes())
	})
}

// GetRegistryLog implements OnlineSource.
func (s *ClusterSource) GetRegistryLog(ctx context.Context) (verifier.RegistryLog, error) {
	return s.Client.GetRegistryLog(ctx, s.Shard.GetCountry())
}

// EnsureCheckpoint implements OnlineSource.
func (s *ClusterSource) EnsureCheckpoint(ctx context.Context, position uint64, head proof.Head) (uint64, error) {
	last := head.Size
	for requestCount := 0; ; requestCount++ {
		if position < last {
			found, err := s.findCheckpoints(ctx, position+1, last, 1)
			if err != nil {
				return 0, err
			}
			if len(found) > 0 {
				return found[0], nil
			}
		}
		if requestCount == maxCheckpointRequests {
			return 0, entry.Errorf(entry.CodeUnavailable, "%s wrote no checkpoint after position %d: run 'chainlog checkpoint' and try again", s.Shard, position)
		}
		if requestCount > 0 {
			wait.Sleep(ctx, checkpointRetryDelay)
		}
		receipt, err := s.Client.CreateCheckpoint(ctx, s.Shard)
		if err != nil {
			return 0, entry.Errorf(entry.GetCode(err), "a proof needs a checkpoint after position %d, and %s could not write one: %s",
				position, s.Shard, entry.AsError(err).Message)
		}
		last = receipt.Position
	}
}
