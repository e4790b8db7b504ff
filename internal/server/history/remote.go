package history

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/s2"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// fetchTimeout bounds the wait for a peer's response, and each pause in its transfer.
const fetchTimeout = 15 * time.Second

// RemotePeer is the Peer on another node.
type RemotePeer struct {
	NodeName string
	Shard    entry.ShardName
	Service  apiconnect.PeerServiceClient
}

// String implements Peer.
func (p RemotePeer) String() string { return "node " + p.NodeName }

// ReadPage implements Peer.
func (p RemotePeer) ReadPage(ctx context.Context, from, to, treeSize uint64) ([]byte, []entry.Hash, error) {
	response, err := callPeer(ctx, p.Service.FetchRecords, &api.FetchRecordsRequest{Shard: string(p.Shard), FromPosition: from, ToPosition: to, TreeSize: treeSize})
	if err != nil {
		return nil, nil, err
	}
	if length, err := s2.DecodedLen(response.Records); err == nil && length > transport.MaxMessageBytes {
		return nil, nil, fmt.Errorf("received a page of %d bytes, above the limit of %d", length, transport.MaxMessageBytes)
	}
	page, err := s2.Decode(nil, response.Records)
	if err != nil {
		return nil, nil, err
	}
	path, err := transport.DecodeProofPath("consistency_proof", response.ConsistencyProof)
	return page, path, err
}

// ProveRecords implements Peer.
func (p RemotePeer) ProveRecords(ctx context.Context, positions []uint64, treeSize uint64) ([]verifier.ProvedRecord, error) {
	response, err := callPeer(ctx, p.Service.ProveRecords, &api.ProveRecordsRequest{Shard: string(p.Shard), Positions: positions, TreeSize: treeSize})
	if err != nil {
		return nil, err
	}
	return transport.DecodeProvedRecords(response.Records)
}

// FetchCheckpoint implements Peer.
func (p RemotePeer) FetchCheckpoint(ctx context.Context, from, to uint64) ([]byte, error) {
	first, err := callPeer(ctx, p.Service.FetchCheckpoint, &api.FetchCheckpointRequest{Shard: string(p.Shard), FromPosition: from, ToPosition: to})
	if err != nil {
		return nil, err
	}
	return transport.AssembleState(first, verifier.ComputeMaxStateBytes(to), func(offset uint64) (transport.StatePart, error) {
		return callPeer(ctx, p.Service.FetchCheckpoint, &api.FetchCheckpointRequest{Shard: string(p.Shard), FromPosition: first.Position, ToPosition: first.Position, StateOffset: offset})
	})
}

func callPeer[Request, Response any](ctx context.Context, method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request) (*Response, error) {
	return transport.CallWithTimeout(ctx, fetchTimeout, method, request)
}
