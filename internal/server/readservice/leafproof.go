package readservice

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func (h readHandler) GetLeafProof(ctx context.Context, request *connect.Request[api.GetLeafProofRequest]) (*connect.Response[api.GetLeafProofResponse], error) {
	position, size := request.Msg.Position, request.Msg.TreeSize
	if position == 0 || position > size {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "position is %d; it must be from 1 to tree_size (%d)", position, size)
	}
	shard, err := h.FindShard(request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	if _, err := shard.waitForHead(ctx, size); err != nil {
		return nil, err
	}
	prover := shard.store.NewProver(size)
	path, err := prover.ProveInclusion(position)
	if err != nil {
		return nil, shard.convertError(err)
	}
	chainHash, err := prover.GetChainHash(position)
	if err != nil {
		return nil, shard.convertError(err)
	}
	leafHash := proof.HashLeaf(chainHash[:])
	return connect.NewResponse(&api.GetLeafProofResponse{LeafHash: leafHash[:], InclusionProof: transport.EncodeHashes(path)}), nil
}
