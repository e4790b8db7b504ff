package recorder

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
	"github.com/ridgeway-exchange/chainlog/view"
)

// Finish makes the last observations of a history. Every load and fault must have ended.
//
// It compacts each shard and calls onCompacted, which may be nil. It then reads the log from every
// replica and from every checkpoint, compares the views with new ones, and stores the final log.
func (r *Recorder) Finish(ctx context.Context, onCompacted func(s *Shard, position uint64)) {
	r.forEachShard(func(s *Shard) {
		s.recordFailure("append after the last fault", s.AppendOnce(ctx).Err)
		head, err := s.waitForConfirmedHead(ctx)
		if err != nil {
			s.recordFailure("confirm a head", err)
			return
		}
		final := history.Final{VerifiedPosition: head.Size}
		err = operator.CompactShard(ctx, s.client, s.Name, head.Size, nil)
		if s.recordFailure("compact", err); err == nil {
			if final.CompactedPosition = head.Size; onCompacted != nil {
				onCompacted(s, head.Size)
			}
		}
		endpoints, err := s.client.ListEndpoints(ctx, s.Name)
		s.recordFailure("list the replicas", err)
		var readers sync.WaitGroup
		for _, endpoint := range endpoints {
			readers.Go(func() { s.recordFailure("replay a replica", s.ReadReplica(ctx, endpoint.Node.Name)) })
		}
		s.recordFailure("verify from every checkpoint", s.verifyCheckpoints(ctx, head.Size))
		readers.Wait()
		if len(s.listViews()) > 0 {
			s.recordFailure("compare the views", s.compareViews(ctx))
		}
		s.recordFailure("read the final log", s.readFinalLog(ctx, final))
	})
}

// FinishWithLogOnly is Finish for a cluster of which only a majority is expected to work.
func (r *Recorder) FinishWithLogOnly(ctx context.Context) {
	r.forEachShard(func(s *Shard) { s.recordFailure("read the final log", s.readFinalLog(ctx, history.Final{})) })
}

// verifyCheckpoints runs a consumer from each checkpoint through the next one, or through end.
func (s *Shard) verifyCheckpoints(ctx context.Context, end uint64) error {
	records, err := s.client.ListCheckpoints(ctx, s.Name)
	if err != nil {
		return err
	}
	for _, record := range slices.Backward(records) {
		if record.Position >= end {
			continue
		}
		checkpoint, err := s.client.GetCheckpoint(ctx, s.Name, record.Position)
		if err != nil {
			return err
		}
		if err := s.consume(ctx, "starting at a checkpoint", client.ConsumerOptions{Start: checkpoint.Verifier}, end); err != nil {
			return err
		}
		end = record.Position
	}
	return nil
}

// compareViews records, at one position, the digests of the running views, of a new view that
// replays the compacted log, and of a new view that starts from a snapshot if there is one.
func (s *Shard) compareViews(ctx context.Context) error {
	var readers []func(minPosition uint64) (uint64, error)
	for _, address := range s.listViews() {
		readers = append(readers, func(minPosition uint64) (uint64, error) { return s.readDigest(ctx, address, minPosition) })
	}
	for name, options := range map[string]view.Options{"replayed": {IgnoreSnapshots: true}, "restored": {MaxReplayLength: 1 << 62}} {
		options.Logger = s.logger
		opened, err := view.Open(ctx, s.client, custody.NewDefinition(), []entry.ShardName{s.Name}, options)
		if err != nil {
			return err
		}
		defer opened.Close() //nolint:errcheck // A view without a cache has nothing to save.
		readers = append(readers, func(minPosition uint64) (uint64, error) { return s.computeDigest(ctx, name, opened, minPosition) })
	}
	// Late attestations can move the head between two reads.
	return wait.RetryUntilSuccess(ctx, pollInterval, func() error {
		head, err := s.getConfirmedHead(ctx)
		if err != nil {
			return err
		}
		for index, readDigest := range readers {
			if position, err := readDigest(head.Size); err != nil {
				return fmt.Errorf("view %d at position %d: %w", index, head.Size, err)
			} else if position != head.Size {
				return fmt.Errorf("view %d is at position %d, expected %d; stop all other load first", index, position, head.Size)
			}
		}
		return nil
	})
}

func (s *Shard) computeDigest(ctx context.Context, name string, opened *view.View, minPosition uint64) (uint64, error) {
	digest, err := opened.ComputeDigest(ctx, s.Name, minPosition)
	recorded := history.Digest{
		ViewQuery:   history.ViewQuery{View: name, MinPosition: minPosition, Position: digest.Position, Code: string(entry.GetCode(err))},
		StateDigest: spec.Hash(digest.StateDigest), RowCount: uint64(digest.RowCount), RestoredFrom: opened.GetStatus()[0].RestoredFrom,
	}
	s.Record(func(h *history.Shard) { h.Digests = append(h.Digests, recorded) })
	return digest.Position, err
}

// readFinalLog stores the pages as the replicas send them, without the client's verification.
func (s *Shard) readFinalLog(ctx context.Context, final history.Final) error {
	head, err := s.waitForConfirmedHead(ctx)
	if err != nil {
		return err
	}
	for position := uint64(1); position <= head.Size; {
		request := &api.ReadRequest{Shard: string(s.Name), FromPosition: position, ToPosition: head.Size, MinPosition: head.Size}
		response, err := client.CallReplicas(ctx, s.client, s.Name, func(ctx context.Context, endpoint client.Endpoint) (*connect.Response[api.ReadResponse], error) {
			return transport.NewReadClient(endpoint.HTTPClient, endpoint.URL).Read(ctx, connect.NewRequest(request))
		})
		if err != nil {
			return err
		}
		s.Record(func(h *history.Shard) { h.Pages = append(h.Pages, response.Msg.Page.Records) })
		position += uint64(response.Msg.Page.RecordCount)
	}
	registry, err := s.client.GetRegistry(ctx, s.Name.GetCountry())
	if err != nil {
		return err
	}
	registered, _ := registry.GetShard(s.Name) // A registry never removes a shard.
	final.ShardID, final.Head = s.id, string(head.Encode())
	for _, set := range registered.ReplicaSets {
		recorded := history.ReplicaSet{Start: set.StartPosition, End: set.EndPosition}
		for _, key := range registry.ListReplicaKeys(set) {
			recorded.Keys = append(recorded.Keys, key)
		}
		final.ReplicaSets = append(final.ReplicaSets, recorded)
	}
	s.Record(func(h *history.Shard) { h.Finals = append(h.Finals, final) })
	return nil
}
