package node

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

func (n *Node) hasDamagedRegistryCopy() (bool, error) {
	shards, err := n.env.Store.ListQuarantinedShards()
	return slices.Contains(slices.Collect(maps.Values(shards)), registrycopy.DamagedCopyName), err
}

func (n *Node) readDamagedRegistryCopy(ctx context.Context, after batch.Anchor) (storage.Continuation, error) {
	return n.env.Store.ReadQuarantinedContinuation(ctx, registrycopy.DamagedCopyName, getRegistryID(n.registry.GetVersion().State), after)
}

// listDamagedRegistryCopies returns this node's, which may be empty, and those that statuses report.
func (n *Node) listDamagedRegistryCopies(statuses nodeStatuses) []recovery.DamagedCopy {
	copies := []recovery.DamagedCopy{{NodeName: n.config.Name, ReadContinuation: n.readDamagedRegistryCopy}}
	for _, node := range n.registry.GetVersion().ListNodes() {
		if !statuses[node.Number].GetHasDamagedRegistryCopy() {
			continue
		}
		copies = append(copies, recovery.DamagedCopy{NodeName: node.Name, ReadContinuation: func(ctx context.Context, after batch.Anchor) (storage.Continuation, error) {
			request := &api.FetchDamagedRegistryRequest{Position: after.Position, ChainHash: after.ChainHash[:]}
			response, err := transport.CallWithTimeout(ctx, registryCopyTimeout, n.env.GetPeerClient(node).FetchDamagedRegistry, request)
			return storage.Continuation{Page: response.GetRecords(), LastPosition: response.GetLastPosition()}, err
		}})
	}
	return copies
}

// FetchDamagedRegistry implements apiconnect.PeerServiceHandler.
func (s *peerService) FetchDamagedRegistry(ctx context.Context, request *connect.Request[api.FetchDamagedRegistryRequest]) (*connect.Response[api.FetchDamagedRegistryResponse], error) {
	if err := (*Node)(s).authenticateNode(transport.GetPeer(ctx)); err != nil {
		return nil, err
	}
	if count := len(request.Msg.ChainHash); count != len(entry.Hash{}) {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "chain_hash has %d bytes, expected %d", count, len(entry.Hash{}))
	}
	found, err := (*Node)(s).readDamagedRegistryCopy(ctx, batch.Anchor{Position: request.Msg.Position, ChainHash: entry.Hash(request.Msg.ChainHash)})
	return newResponse(&api.FetchDamagedRegistryResponse{Records: found.Page, LastPosition: found.LastPosition}, err)
}
