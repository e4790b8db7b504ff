package audit

import (
	"context"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/pagesource"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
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

	// lacksMajority is whether the last result of GetHead was unconfirmed.
	lacksMajority atomic.Bool
	// headSize is that of the last result of GetHead.
	headSize atomic.Uint64
}

// callReplicas is client.CallReplicas for the read service. call also gets the node's name.
func callReplicas[T any](ctx context.Context, s *ClusterSource, call func(context.Context, apiconnect.ReadServiceClient, string) (T, error)) (T, error) {
	return client.CallReplicas(ctx, s.Client, s.Shard, func(ctx context.Context, endpoint client.Endpoint) (T, error) {
		return call(ctx, transport.NewReadClient(endpoint.HTTPClient, endpoint.URL), endpoint.Node.Name)
	})
}

// maxCosignatureAge bounds the suffix that all replicas together can hide by replaying an old head with its cosignatures.
const maxCosignatureAge = 10 * time.Minute

// GetHead implements Source. The head covers every entry that was acknowledged before the call,
// unless no majority answers. Required cosignatures must be on a head at least that large, or an
// operator could hide a rewritten suffix behind an old cosigned head.
func (s *ClusterSource) GetHead(ctx context.Context) (proof.Head, error) {
	head, err := s.getLatestHead(ctx)
	if err == nil {
		s.headSize.Store(head.Size)
	}
	if err != nil || s.Trust.WitnessPolicy.MinCount == 0 {
		return head, err
	}
	cosigned, err := s.waitForCosignedHead(ctx, head.Size)
	if err != nil && ctx.Err() == nil {
		code := entry.CodeMissingCosignatures
		if s.lacksMajority.Load() { // Witnesses do not cosign the old head of a lagging replica.
			code = entry.CodeNoQuorum
		}
		return proof.Head{}, entry.Errorf(code, "%s has no head of size %d or more with %d cosignatures of the last %s: %s",
			s.Shard, head.Size, s.Trust.WitnessPolicy.MinCount, maxCosignatureAge, entry.AsError(err).Message)
	}
	return cosigned, err
}

func (s *ClusterSource) getLatestHead(ctx context.Context) (proof.Head, error) {
	if s.MinPosition > 0 {
		return s.Client.GetConfirmedHead(ctx, s.Shard, s.MinPosition)
	}
	head, isConfirmed, err := s.Client.GetHead(ctx, s.Shard, 0)
	s.lacksMajority.Store(err == nil && !isConfirmed)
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
		trust := s.Trust
		trust.WitnessPolicy.MinUnixSeconds = uint64(max(time.Now().Add(-maxCosignatureAge).Unix(), 0))
		// CodeNotReady makes the call try again until its deadline.
		if _, err := trust.VerifyCosignatures(head, state); err != nil {
			return proof.Head{}, entry.Errorf(entry.CodeNotReady, "%s", entry.AsError(err).Message)
		}
		if head.Size < minSize {
			return proof.Head{}, entry.Errorf(entry.CodeNotReady, "latest cosigned head has size %d", head.Size)
		}
		return head, nil
	})
}

// CheckRegistryCosignatures checks that the Client's copy of the registry, which must be s.Shard, extends
// a head that GetHead accepts. A shard's own cosignatures cannot show that another shard was removed.
func (s *ClusterSource) CheckRegistryCosignatures(ctx context.Context) error {
	cosigned, err := s.GetHead(ctx)
	if err != nil {
		return err
	}
	// The last argument extends the copy to that size.
	if _, err := s.Client.VerifyHead(ctx, s.Shard, cosigned.Encode(), cosigned.Size); err != nil {
		return err
	}
	registryLog, err := s.GetRegistryLog(ctx)
	if err != nil {
		return err
	}
	fork, err := s.Client.CompareHeads(ctx, s.Shard, cosigned, registryLog.Head)
	if fork != nil {
		return entry.Errorf(entry.CodeForkDetected, "%s does not extend its cosigned head of size %d", s.Shard, cosigned.Size)
	}
	return err
}

// VerifyHead implements Source.
func (s *ClusterSource) VerifyHead(ctx context.Context, head proof.Head) error {
	_, err := s.Client.VerifyHead(ctx, s.Shard, head.Encode(), 0)
	return err
}

// ReadPage implements Source.
func (s *ClusterSource) ReadPage(ctx context.Context, from, to uint64, accept func(Page) error) error {
	return s.getReplicas().ReadPage(ctx, from, to, accept)
}

func (s *ClusterSource) getReplicas() pagesource.Replicas {
	return pagesource.Replicas{Client: s.Client, Shard: s.Shard, Logger: s.Logger, MinPosition: s.headSize.Load()}
}

// GetRecord implements Source. It replaces a replica whose record has a stub that no tombstone covers.
func (s *ClusterSource) GetRecord(ctx context.Context, position uint64, head proof.Head) (entry.Record, error) {
	records, err := s.ProveRecords(ctx, []uint64{position}, head)
	if err != nil {
		return entry.Record{}, err
	}
	if decoded, err := entry.Decode(records[0].Data); err == nil && decoded.HasStubs() {
		return s.getRecordWithCheckedStubs(ctx, records[0], head)
	}
	return records[0].Record, nil
}

func (s *ClusterSource) getRecordWithCheckedStubs(ctx context.Context, proved verifier.ProvedRecord, head proof.Head) (entry.Record, error) {
	checked, err := s.Client.GetRecord(ctx, s.Shard, proved.Position)
	if err != nil {
		return entry.Record{}, err
	}
	proved.Data = checked.Data
	_, shardID, err := proof.ParseOrigin(head.Origin)
	if err == nil {
		_, _, err = verifier.CheckInclusions(shardID, []verifier.ProvedRecord{proved}, head)
	}
	return proved.Record, err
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
			records, err := transport.DecodeProvedRecords(response.Msg.GetRecords())
			if err == nil {
				_, err = batch.CheckProvedRecords(shardID, records, requested, head)
			}
			return records, err
		})
		if err != nil {
			return nil, err
		}
		proved = append(proved, part...)
	}
	return proved, nil
}

// ListCheckpoints implements Source.
func (s *ClusterSource) ListCheckpoints(ctx context.Context, from, to uint64) ([]uint64, error) {
	return s.findCheckpoints(ctx, from, to, math.MaxInt)
}

// findCheckpoints returns the first positions of checkpoints in [from, to]: at least minCount, or
// all. Without a majority a replica can omit some, which can fail a proof but not falsify it.
func (s *ClusterSource) findCheckpoints(ctx context.Context, from, to uint64, minCount int) (positions []uint64, _ error) {
	if from > to {
		return nil, nil
	}
	for list, err := range s.Client.FindPositions(ctx, s.Shard, client.Query{Kind: entry.KindCheckpoint, From: from, To: to, AllowIncomplete: s.lacksMajority.Load()}) {
		if positions = append(positions, list.Positions...); err != nil || len(positions) >= minCount {
			return positions, err
		}
	}
	return positions, nil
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

// GetRegistry implements Source.
func (s *ClusterSource) GetRegistry(ctx context.Context) (*verifier.Registry, error) {
	return s.Client.GetRegistry(ctx, s.Shard.GetCountry())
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
