package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/replica"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// fetchTimeout bounds one request to a peer.
	fetchTimeout = 15 * time.Second
	// catchUpRetryDelay keeps a failing catch-up from spinning.
	catchUpRetryDelay = 200 * time.Millisecond
)

// handleSnapshot brings the replica to a point that the leader's Raft log no longer reaches.
func (s *Shard) handleSnapshot(snapshot replica.Snapshot) {
	s.isCatchingUp.Store(true)
	err := s.catchUp(snapshot)
	s.recordProblem(problemCatchUpFailed, err)
	s.isCatchingUp.Store(false)
	if err != nil {
		s.failIfFatal(err)
		wait.Sleep(s.ctx, catchUpRetryDelay)
		s.raftCalls.post(func() { s.replica.ReportSnapshot(false) })
		return
	}
	for s.syncs.markDirty(); s.syncStore() != nil; {
		if !wait.Sleep(s.ctx, spacePollInterval) {
			return
		}
	}
	s.raftCalls.post(func() { s.replica.ReportSnapshot(true) })
	s.signHead(snapshot.Point.Position, s.applier.GetVerifier().ComputeRoot())
}

// catchUp verifies the records up to the snapshot with a verifier of its own, and installs that.
func (s *Shard) catchUp(snapshot replica.Snapshot) error {
	s.verifierMutex.Lock()
	encoded := s.applier.GetVerifier().EncodeState()
	s.verifierMutex.Unlock()
	state, err := verifier.Restore(encoded)
	if err != nil {
		return err
	}
	target := snapshot.Point.Position
	// The leader's links carry the Raft traffic, so a follower that has the records is asked first.
	for _, node := range s.env.GetRegistry().ListReplicaNodes(s.name) {
		if node.Number != snapshot.Source && s.env.Monitor.GetPeer(node.Number).IsAlive && s.heads.collector.GetSignedSize(node.Number) >= target && node.Number != s.env.Self {
			snapshot.Source = node.Number
			break
		}
	}
	if target-state.GetPosition() > s.env.MaxReplayedRecords {
		checkpoint, err := s.fetchCheckpoint(snapshot.Source, state.GetPosition()+2, target)
		if err != nil {
			return err
		}
		if checkpoint != nil {
			return s.skipToSnapshot(snapshot, checkpoint)
		}
	}
	if err := s.replayRecords(state, snapshot, s.storeFetched); err != nil {
		return err
	}
	return s.installSnapshot(snapshot, state)
}

// skipToSnapshot verifies from a checkpoint to the snapshot, and restarts the store there. The
// checkpoint's state needs no trust: the chain must lead from it to the leader's chain hash. The
// repair goroutine backfills the history.
func (s *Shard) skipToSnapshot(snapshot replica.Snapshot, state *verifier.Verifier) error {
	if err := s.replayRecords(state, snapshot, func([]storage.Record, []replica.Checkpoint) error { return nil }); err != nil {
		return err
	}
	// The store and the applier must move together, so a trial applier checks the snapshot first.
	trial, err := replica.NewApplier(s.id, nil)
	if err != nil {
		return err
	}
	if err := trial.Install(snapshot, state); err != nil {
		return err
	}
	s.syncs.mutex.Lock()
	defer s.syncs.mutex.Unlock()
	chain := state.GetChain()
	start := storage.Start{Position: state.GetPosition(), ChainHash: state.GetChainHash(), Frontier: chain.GetFrontier()}
	if err := s.store.StartAt(start, s.encodeApplyPoint(trial, nil)); err != nil {
		return err
	}
	s.repairs.requests.Notify()
	return s.installSnapshot(snapshot, state)
}

func (s *Shard) installSnapshot(snapshot replica.Snapshot, state *verifier.Verifier) error {
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	if err := s.applier.Install(snapshot, state); err != nil {
		return err
	}
	s.permissions.Store(&sync.Map{})
	s.publishApplied()
	return nil
}

func (s *Shard) storeFetched(records []storage.Record, checkpoints []replica.Checkpoint) error {
	if err := s.store.CheckWritable(); err != nil {
		return err
	}
	return s.storeRecords(records, checkpoints)
}

// replayRecords applies the records up to the snapshot to state, and passes each page to consume.
// The next page is fetched, and its signatures are checked, meanwhile.
func (s *Shard) replayRecords(state *verifier.Verifier, snapshot replica.Snapshot, consume func([]storage.Record, []replica.Checkpoint) error) error {
	type page struct {
		records  []entry.Record
		prepared []verifier.Prepared
	}
	pages := make(chan page, 1)
	tasks, ctx := errgroup.WithContext(s.ctx)
	next, target := state.GetPosition()+1, snapshot.Point.Position
	tasks.Go(func() error {
		defer close(pages)
		for next <= target {
			records, err := s.fetchRecords(ctx, snapshot.Source, next, target)
			if err != nil {
				return err
			}
			next += uint64(len(records))
			select {
			case pages <- page{records, verifier.PrepareRecords(s.id, records)}:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	tasks.Go(func() error {
		for fetched := range pages {
			records := make([]storage.Record, len(fetched.records))
			var checkpoints []replica.Checkpoint
			for i, record := range fetched.records {
				verdict := state.Apply(&fetched.prepared[i], record.Timestamp)
				if verdict.Err != nil {
					// An honest replica gives an invalid entry no position.
					return fmt.Errorf("a peer sent an invalid record for position %d: %w", record.Position, verdict.Err)
				}
				records[i] = storage.Record{Record: record, ChainHash: verdict.ChainHash, Entry: &fetched.prepared[i].Entry}
				if verdict.State != nil {
					checkpoints = append(checkpoints, replica.Checkpoint{Position: record.Position, State: verdict.State})
				}
			}
			if err := consume(records, checkpoints); err != nil {
				return err
			}
		}
		return nil
	})
	return tasks.Wait()
}

// fetchRecords returns at least one record from position from on, and none after position to.
func (s *Shard) fetchRecords(ctx context.Context, preferred replica.NodeID, from, to uint64) (records []entry.Record, err error) {
	err = s.callPeers(ctx, preferred, func(ctx context.Context, client apiconnect.PeerServiceClient) error {
		response, err := client.FetchRecords(ctx, connect.NewRequest(&api.FetchRecordsRequest{Shard: string(s.name), FromPosition: from, ToPosition: to}))
		if err != nil {
			return err
		}
		page, err := decompressPage(response.Msg.Records)
		if err != nil {
			return err
		}
		if records, err = entry.DecodeRecords(from, page); err == nil && (len(records) == 0 || uint64(len(records)) > to-from+1) {
			return fmt.Errorf("received %d records for positions %d to %d", len(records), from, to)
		}
		return err
	})
	return records, err
}

func decompressPage(block []byte) ([]byte, error) {
	if length, err := s2.DecodedLen(block); err == nil && length > transport.MaxMessageBytes {
		return nil, fmt.Errorf("received a page of %d bytes, above the limit of %d", length, transport.MaxMessageBytes)
	}
	return s2.Decode(nil, block)
}

// fetchCheckpoint returns the state before the last checkpoint in a range, or nil if there is none.
func (s *Shard) fetchCheckpoint(preferred replica.NodeID, from, to uint64) (state *verifier.Verifier, err error) {
	err = s.callPeers(s.ctx, preferred, func(ctx context.Context, client apiconnect.PeerServiceClient) error {
		response, err := client.FetchCheckpoint(ctx, connect.NewRequest(&api.FetchCheckpointRequest{Shard: string(s.name), FromPosition: from, ToPosition: to}))
		if err != nil || len(response.Msg.State) == 0 {
			state = nil
			return err
		}
		// The checkpoint entry must be among the records that follow, because it hashes the state.
		if state, err = verifier.Restore(response.Msg.State); err == nil && (state.GetPosition()+1 < from || state.GetPosition() >= to) {
			return fmt.Errorf("received the state at position %d for a checkpoint from %d to %d", state.GetPosition(), from, to)
		}
		return err
	})
	return state, err
}

// ListLivePeers returns the other nodes that hold or held the shard and are alive.
func (s *Shard) ListLivePeers() (nodes []entry.Node) {
	state := s.env.GetRegistry()
	definition, _ := state.GetShard(s.name)
	for _, set := range definition.ReplicaSets {
		for _, number := range set.Nodes {
			node, found := state.GetNode(number)
			if found && number != s.env.Self && !slices.Contains(nodes, node) && s.env.Monitor.GetPeer(number).IsAlive {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// callPeers runs request against the live peers, until one succeeds. It starts with preferred, if
// that is not 0, and otherwise rotates, so that a retry after a bad answer reaches another peer.
func (s *Shard) callPeers(ctx context.Context, preferred replica.NodeID, request func(context.Context, apiconnect.PeerServiceClient) error) error {
	nodes := s.ListLivePeers()
	start := slices.IndexFunc(nodes, func(node entry.Node) bool { return node.Number == preferred })
	if start < 0 {
		start = int(s.fetchCount.Add(1))
	}
	failures := []error{fmt.Errorf("none of the %d reachable peers of shard %s answered", len(nodes), s.name)}
	for i := range nodes {
		node := nodes[(start+i)%len(nodes)]
		requestContext, cancel := context.WithTimeout(ctx, fetchTimeout)
		err := request(requestContext, s.env.GetPeerClient(node))
		cancel()
		if err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("node %s: %w", node.Name, err))
	}
	return errors.Join(failures...)
}
