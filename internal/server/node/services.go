package node

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/commit"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

const (
	// maxLeaderWait bounds GetLeaderRequest.WaitMs.
	maxLeaderWait = time.Minute
)

// newResponse wraps the result of a call for Connect.
func newResponse[T any](message *T, err error) (*connect.Response[T], error) {
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(message), nil
}

// appendService is a Node as an apiconnect.AppendServiceHandler.
type appendService Node

func (n *Node) serveAppendStream(ctx context.Context, conn *transport.Conn) error {
	n.env.Monitor.AddStreams(1)
	defer n.env.Monitor.AddStreams(-1)
	if err := conn.ServeWriterState(ctx, (*appendService)(n)); err != nil {
		return err
	}
	return commit.ServeStream(conn, func(name string) (*commit.Queue, error) {
		hosted, err := n.findShard(name)
		if err != nil {
			return nil, err
		}
		return hosted.GetQueue(), nil
	})
}

// Append implements apiconnect.AppendServiceHandler.
func (s *appendService) Append(ctx context.Context, request *connect.Request[api.AppendRequest]) (*connect.Response[api.AppendResponse], error) {
	hosted, err := (*Node)(s).findShard(request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	return newResponse(hosted.GetQueue().Append(ctx, request.Msg))
}

// GetLeader implements apiconnect.AppendServiceHandler.
func (s *appendService) GetLeader(ctx context.Context, request *connect.Request[api.GetLeaderRequest]) (*connect.Response[api.GetLeaderResponse], error) {
	hosted, err := (*Node)(s).findShard(request.Msg.Shard)
	if err == nil && request.Msg.RequireOpen {
		err = hosted.ConfirmOpen(ctx)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(request.Msg.WaitMs)*time.Millisecond, maxLeaderWait))
	defer cancel()
	return newResponse(&api.GetLeaderResponse{Leader: hosted.WaitForLeader(ctx, request.Msg.AfterTerm), MoveTo: hosted.FindFasterReplica()}, nil)
}

// GetWriterState implements apiconnect.AppendServiceHandler.
func (s *appendService) GetWriterState(ctx context.Context, request *connect.Request[api.GetWriterStateRequest]) (*connect.Response[api.GetWriterStateResponse], error) {
	hosted, err := (*Node)(s).findShard(request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	caller := transport.GetPeer(ctx)
	key := caller.PublicKey
	switch len(request.Msg.PublicKey) {
	case 0:
		if key == (entry.PublicKey{}) {
			return nil, entry.Errorf(entry.CodeUnauthenticated, "without public_key, the call needs a TLS client certificate with an Ed25519 key")
		}
	case len(key):
		key = entry.PublicKey(request.Msg.PublicKey)
	default:
		return nil, entry.Errorf(entry.CodeInvalidArgument, "public_key has %d bytes, expected %d", len(request.Msg.PublicKey), len(key))
	}
	return newResponse(hosted.GetWriterState(ctx, caller, key, request.Msg))
}

// peerService is a Node as an apiconnect.PeerServiceHandler. It answers even for a replica that
// serves no client, because the caller verifies what it gets against a hash that it trusts.
type peerService Node

// findReplica returns the replica for a node's request.
func (s *peerService) findReplica(ctx context.Context, name string) (*hostedShard, error) {
	if err := (*Node)(s).authenticateNode(transport.GetPeer(ctx)); err != nil {
		return nil, err
	}
	hosted, err := (*Node)(s).findShard(name)
	if err != nil {
		return nil, err
	}
	return hosted, hosted.CheckNetwork(transport.GetPeer(ctx))
}

// findRange is findReplica, and also returns the end of the applied part of the requested range.
func (s *peerService) findRange(ctx context.Context, name string, from, to uint64) (*hostedShard, uint64, error) {
	hosted, err := s.findReplica(ctx, name)
	if err != nil {
		return nil, 0, err
	}
	first, last := hosted.GetStore().GetFirstPosition(), hosted.GetApplied().Position
	if to = min(to, last); from > to || to < first && to > hosted.GetStore().GetPrefixPosition() {
		return nil, 0, entry.Errorf(entry.CodeRangeUnavailable, "this replica of shard %s holds positions %d to %d, not %d", hosted.GetName(), first, last, from)
	}
	return hosted, to, nil
}

// FetchRecords implements apiconnect.PeerServiceHandler.
func (s *peerService) FetchRecords(ctx context.Context, request *connect.Request[api.FetchRecordsRequest]) (*connect.Response[api.FetchRecordsResponse], error) {
	hosted, to, err := s.findRange(ctx, request.Msg.Shard, request.Msg.FromPosition, request.Msg.ToPosition)
	if entry.GetCode(err) == entry.CodeRangeUnavailable && request.Msg.TreeSize == 0 {
		if page, salvageErr := s.readSalvagedPage(ctx, request.Msg); salvageErr == nil {
			return newResponse(&api.FetchRecordsResponse{Records: s2.Encode(nil, page)}, nil)
		}
	}
	if err != nil {
		return nil, err
	}
	var response api.FetchRecordsResponse
	err = s.reads.RunBulkFrom(ctx, hosted.GetStore(), request.Msg.FromPosition, func() (int, error) {
		page, path, err := storage.Copy{Records: hosted.GetStore()}.ReadPage(ctx, request.Msg.FromPosition, to, request.Msg.TreeSize)
		response.Records, response.ConsistencyProof = s2.Encode(nil, page), transport.EncodeHashes(path)
		return len(page), err
	})
	hosted.ReportError(err)
	return newResponse(&response, err)
}

// ProveRecords implements apiconnect.PeerServiceHandler.
func (s *peerService) ProveRecords(ctx context.Context, request *connect.Request[api.ProveRecordsRequest]) (*connect.Response[api.ProveRecordsResponse], error) {
	hosted, err := s.findReplica(ctx, request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	var response api.ProveRecordsResponse
	positions := request.Msg.Positions[:min(len(request.Msg.Positions), batch.MaxProvedPositions)]
	err = s.reads.RunBulkFrom(ctx, hosted.GetStore(), slices.Min(append(slices.Clone(positions), request.Msg.TreeSize)), func() (int, error) {
		records, err := storage.Copy{Records: hosted.GetStore()}.ProveRecords(ctx, positions, request.Msg.TreeSize)
		for _, record := range records {
			response.Records = append(response.Records, transport.EncodeProvedRecord(record))
		}
		return proto.Size(&response), err
	})
	hosted.ReportError(err)
	return newResponse(&response, err)
}

// FetchCheckpoint implements apiconnect.PeerServiceHandler.
func (s *peerService) FetchCheckpoint(ctx context.Context, request *connect.Request[api.FetchCheckpointRequest]) (*connect.Response[api.FetchCheckpointResponse], error) {
	hosted, to, err := s.findRange(ctx, request.Msg.Shard, request.Msg.FromPosition, request.Msg.ToPosition)
	if err != nil {
		return nil, err
	}
	var response api.FetchCheckpointResponse
	position, err := hosted.GetStore().FindCheckpoint(to)
	if err == nil && position != 0 && position >= request.Msg.FromPosition {
		response.Position = position
		response.State, response.StateBytes, err = hosted.GetStore().ReadCheckpointPart(position, request.Msg.StateOffset, transport.StatePartBytes)
	}
	hosted.ReportError(err)
	return newResponse(&response, err)
}
