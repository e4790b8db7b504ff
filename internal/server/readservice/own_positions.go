package readservice

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ownGrantLister is the Replica of a shard with events.
type ownGrantLister interface {
	// ListReadOwnGrants returns the positions of the grants by which key passes Authorize with entry.PermissionReadOwn.
	ListReadOwnGrants(key entry.PublicKey) []uint64
}

// buildScope returns what the caller may read under head with entry.PermissionReadOwn, by selectedGrants or, without any, by all of its grants.
func (s *ServedShard) buildScope(ctx context.Context, head *signedHead, selectedGrants []uint64) (*writerstate.Scope, error) {
	lister, hasEvents := s.replica.(ownGrantLister)
	if !hasEvents {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "shard %s is a registry, which anyone may read whole", s.name)
	}
	grants := lister.ListReadOwnGrants(transport.GetPeer(ctx).PublicKey)
	if len(selectedGrants) > 0 {
		slices.Sort(grants)
		for _, selected := range selectedGrants {
			if _, isHeld := slices.BinarySearch(grants, selected); !isHeld {
				return nil, entry.Errorf(entry.CodePermissionDenied, "grant %d of shard %s is not a live grant of the caller with read-own", selected, s.name)
			}
		}
		grants = selectedGrants
	}
	scope, err := s.lineages.BuildScope(s.store, grants, head.size)
	return scope, s.convertError(err)
}

// checkRecordsReadable fails unless the caller has the read permission, or its scope covers all of records.
// The refusal is the same for every record.
func (s *ServedShard) checkRecordsReadable(ctx context.Context, head *signedHead, records []*api.ProvedRecord) error {
	caller := transport.GetPeer(ctx)
	if s.checkPermission(caller, entry.PermissionRead) == nil {
		return nil
	}
	scope, err := s.buildScope(ctx, head, nil)
	if err == nil && slices.ContainsFunc(records, func(record *api.ProvedRecord) bool { return !scope.CoversRecord(record.Position, record.Entry) }) {
		return s.authorize(ctx, caller, entry.PermissionRead)
	}
	return err
}

func (h readHandler) FindOwnPositions(ctx context.Context, request *connect.Request[api.FindOwnPositionsRequest]) (*connect.Response[api.FindOwnPositionsResponse], error) {
	from, to := max(request.Msg.FromPosition, 1), request.Msg.ToPosition
	shard, head, err := h.beginRead(ctx, request.Msg.Shard, to, entry.PermissionReadOwn)
	if err != nil {
		return nil, err
	}
	if from > to {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "to_position is %d; expected at least from_position (%d)", to, from)
	}
	selector, err := transport.DecodeKeySet(request.Msg.KeyHashes)
	if err != nil {
		return nil, err
	}
	scope, err := shard.buildScope(ctx, head, request.Msg.Grants)
	if err != nil {
		return nil, err
	}
	response := &api.FindOwnPositionsResponse{RegistryPosition: h.backend.GetRegistryPosition()}
	limit := int(min(cmp.Or(request.Msg.Limit, defaultFindLimit), proof.MaxListPositions))
	if len(selector.KeyHashes) > 0 {
		response.Positions, err = shard.findOwnKeyPositions(ctx, scope, selector.KeyHashes, from, to, limit)
	} else {
		err = h.RunBulkFrom(ctx, shard.store, from, func() (byteCount int, err error) {
			response.Positions, err = shard.store.FindGrantEntries(scope.ListGrants(), from, to, limit)
			return len(response.Positions) * binary.MaxVarintLen64, err
		})
	}
	if err != nil {
		return nil, shard.convertError(err)
	}
	previousHash, previousErr := shard.store.GetChainHash(from - 1)
	lastHash, lastErr := shard.store.GetChainHash(to)
	if err := cmp.Or(previousErr, lastErr); err != nil {
		return nil, shard.convertError(err)
	}
	response.PreviousChainHash, response.LastChainHash = previousHash[:], lastHash[:]
	return connect.NewResponse(response), nil
}

// findOwnKeyPositions returns the first limit positions in [from, to] of the entries in scope with one of keyHashes.
// It never ends earlier, since the position at which it did would be that of another writer's event.
func (s *ServedShard) findOwnKeyPositions(ctx context.Context, scope *writerstate.Scope, keyHashes []entry.KeyHash, from, to uint64, limit int) (own []uint64, err error) {
	filterPage := func() (byteCount int, _ error) {
		positions, err := s.store.FindKeys(keyHashes, from, to, defaultFindLimit)
		if err != nil {
			return 0, err
		}
		records, err := s.store.GetRecords(positions, maxResponseBytes)
		for _, record := range records {
			if scope.CoversEntry(record.Data) {
				own = append(own, record.Position)
			}
			from, byteCount = record.Position+1, byteCount+len(record.Data)
		}
		if len(records) == len(positions) && len(positions) < defaultFindLimit {
			from = to + 1
		}
		return byteCount, err
	}
	for err == nil && from <= to && len(own) < limit {
		err = s.service.RunBulkFrom(ctx, s.store, from, filterPage)
	}
	return own[:min(len(own), limit)], err
}
