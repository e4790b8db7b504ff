package fakecluster

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

type sequenceKey struct {
	grant, sequence uint64
	stream          uint8
}

type savedEntry struct {
	position uint64
	digest   entry.Hash
}

// sequenceIndex is a verifier that follows a log, with the entry at each sequence number.
type sequenceIndex struct {
	*verifier.Verifier
	saved map[sequenceKey]savedEntry
}

func getSequenceKey(e *entry.Entry) sequenceKey {
	return sequenceKey{grant: e.Grant, sequence: e.Sequence, stream: e.Stream}
}

// updateIndex returns log's index at its last position. The caller holds appendMutex.
func (c *Cluster) updateIndex(log *logtest.Log) *sequenceIndex {
	index := c.indexes[log]
	if index == nil {
		index = &sequenceIndex{Verifier: verifier.New(log.ID), saved: map[sequenceKey]savedEntry{}}
		c.indexes[log] = index
	}
	for index.GetPosition() < log.GetPosition() {
		record := log.GetRecord(index.GetPosition() + 1)
		prepared := &verifier.Prepare(log.ID, [][]byte{record.Data})[0]
		if index.Apply(prepared, record.Timestamp).Err == nil {
			index.saved[getSequenceKey(&prepared.Entry)] = savedEntry{record.Position, prepared.Digest}
		}
	}
	return index
}

// NewRefusal returns the result of an attempt that took no position.
func NewRefusal(err *entry.Error) *api.AppendResult {
	return &api.AppendResult{Outcome: api.Outcome_OUTCOME_REFUSED, Error: transport.EncodeError(err)}
}

// Commit judges data as a replica does once it is committed, and appends it to log if it is valid.
func (c *Cluster) Commit(log *logtest.Log, data []byte) *api.AppendResult {
	return c.commitEntry(log, data, false)
}

// commitEntry is Commit. With isConditionFalse, it refuses an entry that it would append.
func (c *Cluster) commitEntry(log *logtest.Log, data []byte, isConditionFalse bool) *api.AppendResult {
	c.appendMutex.Lock()
	defer c.appendMutex.Unlock()
	index, prepared := c.updateIndex(log), &verifier.Prepare(log.ID, [][]byte{data})[0]
	saved, isUsed := index.saved[getSequenceKey(&prepared.Entry)]
	if prepared.Entry.Kind == entry.KindRevokeKey {
		revocation := index.GetRevocations().GetRevocation(prepared.Digest)
		if isUsed = revocation != nil; isUsed {
			saved = savedEntry{revocation.Position, revocation.Digest}
		}
	}
	switch err := index.Check(prepared, log.GetClock()); {
	case err == nil && isConditionFalse:
		return NewRefusal(entry.Errorf(entry.CodeConditionFailed, "the condition is false"))
	case err == nil:
		saved.position = log.AppendData(data).Position
	case prepared.Err != nil || !isUsed:
		return NewRefusal(err)
	case saved.digest != prepared.Digest:
		return NewRefusal(entry.Errorf(entry.CodeSequenceConflict, "position %d has this sequence number", saved.position))
	}
	chainHash := log.GetChainHash(saved.position)
	return &api.AppendResult{Outcome: api.Outcome_OUTCOME_SAVED, Position: saved.position, ChainHash: chainHash[:], Timestamp: log.GetRecord(saved.position).Timestamp}
}

func (n *Node) handleRequest(ctx context.Context, request *api.AppendRequest) (*api.AppendResponse, error) {
	if err := n.waitUntilRunning(ctx); err != nil {
		return nil, err
	}
	// Like a faulty replica, a node ignores conditions, except one without a fallback that no position can meet.
	isConditionFalse := map[int]bool{}
	for _, conditional := range request.GetConditionalEntries() {
		isConditionFalse[len(request.Entries)] = conditional.GetIfLastPosition() >= math.MaxInt64 && len(conditional.GetFallbackSignature()) == 0
		request.Entries = append(request.Entries, conditional.GetEntry())
	}
	if len(request.GetEntries()) == 0 {
		return &api.AppendResponse{}, nil
	}
	log, err := n.findLog(request.GetShard())
	if err != nil {
		return nil, err
	}
	// A follower forwards to the leader.
	leader := n.cluster.getLeader()
	response := &api.AppendResponse{}
	for i, data := range request.GetEntries() {
		handle := func(data []byte) *api.AppendResult {
			if leader == nil {
				return NewRefusal(entry.Errorf(entry.CodeNoQuorum, "shard %s has no leader", log.Name))
			}
			return n.cluster.commitEntry(log, data, isConditionFalse[i])
		}
		var result *api.AppendResult
		intercept := n.getBehavior().InterceptAppend
		if intercept == nil && leader != nil {
			intercept = leader.getBehavior().InterceptAppend
		}
		if intercept != nil {
			result = intercept(data, handle)
		} else {
			result = handle(data)
		}
		if result != nil {
			result.Id = request.GetFirstId() + uint64(i)
			response.Results = append(response.Results, result)
		}
	}
	return response, n.proveResults(log, response)
}

// getLeader returns nil unless a registered node leads.
func (c *Cluster) getLeader() *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.Contains(c.Nodes, c.leader) {
		return c.leader
	}
	return nil
}

func (n *Node) serveAppend(ctx context.Context, conn *transport.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if wait.PollUntil(ctx, pollInterval, func() bool { return n.getBehavior().IsDown }) == nil {
			conn.Close()
		}
	}()
	if err := cmp.Or(n.waitUntilRunning(ctx), conn.ServeWriterState(ctx, &appendService{Node: n})); err != nil {
		return err
	}
	for {
		var request api.AppendRequest
		if err := conn.ReadMessage(transport.FrameAppendRequest, &request); err != nil {
			return err
		}
		response, err := n.handleRequest(ctx, &request)
		if err == nil && (len(response.GetResults()) > 0 || len(request.GetEntries()) == 0) {
			n.alterMessage(response)
			err = conn.WriteMessage(transport.FrameAppendResponse, response)
		}
		if err != nil {
			return err
		}
	}
}

type appendService struct {
	apiconnect.UnimplementedAppendServiceHandler
	*Node
}

// Append implements apiconnect.AppendServiceHandler.
func (s *appendService) Append(ctx context.Context, request *connect.Request[api.AppendRequest]) (*connect.Response[api.AppendResponse], error) {
	response, err := s.handleRequest(ctx, request.Msg)
	if err == nil && len(response.GetResults()) < len(request.Msg.GetEntries()) {
		<-ctx.Done()
		err = ctx.Err()
	}
	return connect.NewResponse(response), err
}

// GetLeader implements apiconnect.AppendServiceHandler.
func (s *appendService) GetLeader(ctx context.Context, request *connect.Request[api.GetLeaderRequest]) (*connect.Response[api.GetLeaderResponse], error) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(request.Msg.GetWaitMs())*time.Millisecond)
	defer cancel()
	response := &api.GetLeaderResponse{}
	// When the wait ends, the answer is the present belief.
	_ = wait.PollUntil(ctx, pollInterval, func() bool {
		if !s.getBehavior().IsIsolated {
			response.Leader = s.cluster.getLeaderHint()
		}
		return response.GetLeader().GetNode() != "" && response.GetLeader().GetTerm() > request.Msg.GetAfterTerm()
	})
	return connect.NewResponse(response), nil
}

// GetWriterState implements apiconnect.AppendServiceHandler.
func (s *appendService) GetWriterState(ctx context.Context, request *connect.Request[api.GetWriterStateRequest]) (*connect.Response[api.GetWriterStateResponse], error) {
	log, err := s.findLog(request.Msg.GetShard())
	if err != nil {
		return nil, err
	}
	if s.cluster.getLeaderHint().GetNode() == "" {
		return nil, entry.Errorf(entry.CodeNoQuorum, "shard %s has no leader", log.Name)
	}
	if s.getBehavior().HidesOtherWriters && transport.GetPeer(ctx).PublicKey != entry.PublicKey(request.Msg.GetPublicKey()) {
		return nil, entry.Errorf(entry.CodePermissionDenied, "the caller has no live grant with the read permission")
	}
	if s.getBehavior().LacksGrantHistory && !request.Msg.GetIgnoreAcceptance() {
		return nil, entry.Errorf(entry.CodeUnavailable, "this replica of shard %s cannot read the history of the grants", log.Name)
	}
	s.cluster.appendMutex.Lock()
	defer s.cluster.appendMutex.Unlock()
	state := s.cluster.updateIndex(log)
	query, err := writerstate.NewQuery(state.Verifier, entry.PublicKey(request.Msg.GetPublicKey()), request.Msg)
	if err != nil {
		return nil, err
	}
	response, err := query.BuildResponse(writerstate.History{Store: indexedLog{log, state}, Index: &writerstate.Index{}})
	if err != nil {
		return nil, err
	}
	response.Grants = slices.DeleteFunc(response.Grants, func(grant *api.WriterGrant) bool {
		return slices.Contains(s.getBehavior().OmittedPositions, grant.Position)
	})
	return connect.NewResponse(response), nil
}

// indexedLog is a log as a writerstate.Store.
type indexedLog struct {
	log   *logtest.Log
	index *sequenceIndex
}

// GetRecords implements writerstate.Store.
func (l indexedLog) GetRecords(positions []uint64, _ int) (records []entry.Record, _ error) {
	for _, position := range positions {
		records = append(records, l.log.GetRecord(position))
	}
	return records, nil
}

// FindKind implements writerstate.Store.
func (l indexedLog) FindKind(kind entry.Kind, from, to uint64, limit int) (positions []uint64, _ error) {
	for position := from; position <= to && len(positions) < limit; position++ {
		if decoded, err := entry.Decode(l.log.GetRecord(position).Data); err == nil && decoded.Kind == kind && l.log.GetVerdict(position).Err == nil {
			positions = append(positions, position)
		}
	}
	return positions, nil
}

// FindSequence implements writerstate.Store.
func (l indexedLog) FindSequence(grant uint64, stream uint8, sequence uint64) (uint64, error) {
	return l.index.saved[getSequenceKey(&entry.Entry{Grant: grant, Stream: stream, Sequence: sequence})].position, nil
}
