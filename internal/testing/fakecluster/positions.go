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
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// listLimit is small, so that a short history already needs several position lists.
const listLimit = 25

func newSelector(keyHash []byte, kind uint32) proof.Selector {
	selector := proof.Selector{Kind: entry.Kind(kind)}
	copy(selector.KeyHash[:], keyHash)
	return selector
}

// findPositions returns the first limit matches in [from, to], and the last position that it examined.
func (p prefix) findPositions(selector proof.Selector, from, to uint64, limit int) (positions []uint64, lastPosition uint64) {
	for position := max(from, 1); position <= to; position++ {
		if len(positions) == limit {
			return positions, position - 1
		}
		decoded := &verifier.Prepare(p.ID, [][]byte{p.GetRecord(position).Data})[0].Entry
		if p.GetVerdict(position).Err == nil && selector.MatchesEntry(decoded) && !slices.Contains(p.behavior.OmittedPositions, position) {
			positions = append(positions, position)
		}
	}
	return positions, to
}

// FindPositions implements apiconnect.ReadServiceHandler.
func (s *readService) FindPositions(ctx context.Context, request *connect.Request[api.FindPositionsRequest]) (*connect.Response[api.FindPositionsResponse], error) {
	query := request.Msg
	served, err := s.openPrefix(ctx, query.GetShard(), query.GetToPosition())
	if err != nil {
		return nil, err
	}
	if served.behavior.IsBackfilling {
		return nil, entry.Errorf(entry.CodeRangeUnavailable, "node %s is still copying history", s.Name)
	}
	list := proof.PositionList{
		ShardID: served.ID, TreeSize: query.GetToPosition(), Root: served.SignHead(query.GetToPosition()).Root,
		Selector: newSelector(query.GetKeyHash(), query.GetKind()), FirstPosition: query.GetFromPosition(),
	}
	if keyHashes := query.GetKeyHashes(); len(keyHashes) > 0 {
		if list.Selector, err = transport.DecodeKeySet(keyHashes); err != nil {
			return nil, err
		}
	}
	list.Positions, list.LastPosition = served.findPositions(list.Selector, list.FirstPosition, list.TreeSize, listLimit)
	return connect.NewResponse(&api.FindPositionsResponse{
		Positions: list.Positions, LastPosition: list.LastPosition, Root: list.Root[:],
		Signature: proof.SignList(&list, logtest.NewSigner(s.Name)).Value, RegistryPosition: served.getRegistryPosition(),
	}), nil
}
