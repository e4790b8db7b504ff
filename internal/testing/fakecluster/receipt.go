package fakecluster

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// GetLeafProof implements apiconnect.ReadServiceHandler.
func (s *readService) GetLeafProof(ctx context.Context, request *connect.Request[api.GetLeafProofRequest]) (*connect.Response[api.GetLeafProofResponse], error) {
	position, size := request.Msg.GetPosition(), request.Msg.GetTreeSize()
	served, err := s.waitForPrefix(ctx, request.Msg.GetShard(), size)
	if err != nil {
		return nil, err
	}
	if position == served.behavior.UnprovablePosition {
		return nil, entry.Errorf(entry.CodeRangeUnavailable, "position %d is evicted", position)
	}
	chainHash := served.GetChainHash(position)
	leafHash := proof.HashLeaf(chainHash[:])
	return connect.NewResponse(&api.GetLeafProofResponse{LeafHash: leafHash[:], InclusionProof: transport.EncodeHashes(served.ProveRecord(position, size).InclusionPath)}), nil
}

// proveResults adds the proof of the response's saved results.
func (n *Node) proveResults(log *logtest.Log, response *api.AppendResponse) (err error) {
	if slices.ContainsFunc(response.Results, func(result *api.AppendResult) bool { return result.Outcome == api.Outcome_OUTCOME_SAVED }) {
		head := log.SignHead(log.GetPosition(), n.getBehavior().HeadSigners...)
		response.Proof, err = transport.NewReceiptHead(&head, n.cluster.getRegistryPosition(log)).ProveResults(response.Results, receiptTree{log})
	}
	// InterceptAppend reports a fallback as a saved result with an error. It is a refusal with a proof.
	for _, result := range response.Results {
		if result.Outcome == api.Outcome_OUTCOME_SAVED && result.Error != nil {
			result.Outcome = api.Outcome_OUTCOME_REFUSED
		}
	}
	return err
}

// receiptTree is a log as a transport.ReceiptTree.
type receiptTree struct{ *logtest.Log }

// GetChainHash implements transport.ReceiptTree.
func (t receiptTree) GetChainHash(position uint64) (entry.Hash, error) {
	return t.Log.GetChainHash(position), nil
}
