package readservice

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
)

// maxScannedPageCount bounds the pages of defaultPageBytes that one call of FindOwnRecords filters.
const maxScannedPageCount = 32

// ScopeBuilder is a Replica whose shard can have events.
type ScopeBuilder interface {
	// BuildReadScope returns the scope of the live grants of key that allow read-own.
	BuildReadScope(key entry.PublicKey) (*writerstate.Scope, error)
}

// beginOwnRead is beginRead for a caller with the read-own permission.
func (h readHandler) beginOwnRead(ctx context.Context, name string, minPosition uint64) (*ServedShard, *signedHead, error) {
	shard, head, err := h.waitForPermittedHead(ctx, name, minPosition, entry.PermissionReadOwn)
	if err == nil {
		err = transport.ReserveResponse(ctx)
	}
	return shard, head, err
}

func (s *ServedShard) buildReadScope(ctx context.Context) (*writerstate.Scope, error) {
	builder, hasEvents := s.replica.(ScopeBuilder)
	if !hasEvents {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "shard %s has no events", s.name)
	}
	scope, err := builder.BuildReadScope(transport.GetPeer(ctx).PublicKey)
	return scope, s.convertError(err)
}

// checkRecordsReadable fails unless the caller has the read permission, or its scope covers all of records.
func (s *ServedShard) checkRecordsReadable(ctx context.Context, records []*api.ProvedRecord) error {
	refusal := s.checkPermission(transport.GetPeer(ctx), entry.PermissionRead)
	if refusal == nil {
		return nil
	}
	scope, err := s.buildReadScope(ctx)
	if err != nil {
		return err
	}
	for _, record := range records {
		if isCovered, err := scope.CoversRecord(entry.Record{Position: record.Position, Data: record.Entry}); err != nil {
			return s.convertError(err)
		} else if !isCovered {
			return s.authorize(ctx, transport.GetPeer(ctx), entry.PermissionRead)
		}
	}
	return nil
}

func (h readHandler) FindOwnRecords(ctx context.Context, request *connect.Request[api.FindOwnRecordsRequest]) (*connect.Response[api.FindOwnRecordsResponse], error) {
	from, to := max(request.Msg.FromPosition, 1), request.Msg.ToPosition
	shard, head, err := h.beginOwnRead(ctx, request.Msg.Shard, to)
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
	scope, err := shard.buildReadScope(ctx)
	if err != nil {
		return nil, err
	}
	search := ownSearch{shard: shard, scope: scope, keyHashes: selector.KeyHashes, next: max(from, scope.FirstPosition), to: to}
	if err := search.findPositions(ctx); err != nil {
		return nil, shard.convertError(err)
	}
	response := &api.FindOwnRecordsResponse{Head: head.note, RegistryPosition: h.backend.GetRegistryPosition()}
	if response.Records, err = shard.readRecords(ctx, head.size, search.positions[:min(len(search.positions), defaultFindLimit)], true); err != nil {
		return nil, err
	}
	if len(response.Records) < len(search.positions) {
		response.NextPosition = search.positions[len(response.Records)]
	} else if search.next <= to {
		response.NextPosition = search.next
	}
	return connect.NewResponse(response), nil
}

// ownSearch collects the positions in [next, to] of the events in scope.
type ownSearch struct {
	shard     *ServedShard
	scope     *writerstate.Scope
	keyHashes []entry.KeyHash
	next, to  uint64
	positions []uint64
}

// findPositions stops a search by key only at a match, since any other position would reveal an event of that key.
func (s *ownSearch) findPositions(ctx context.Context) error {
	for pageCount := 0; s.next <= s.to && len(s.positions) <= defaultFindLimit && (len(s.keyHashes) > 0 || pageCount < maxScannedPageCount); pageCount++ {
		if err := s.shard.service.RunBulkFrom(ctx, s.shard.store, s.next, s.filterPage); err != nil {
			return err
		}
	}
	return nil
}

func (s *ownSearch) filterPage() (byteCount int, _ error) {
	records, err := s.readPage()
	if err != nil {
		return 0, err
	}
	s.next = s.to + 1
	for _, record := range records {
		if isCovered, err := s.scope.CoversEvents(record); err != nil {
			return 0, err
		} else if isCovered {
			s.positions = append(s.positions, record.Position)
		}
		s.next, byteCount = record.Position+1, byteCount+len(record.Data)
	}
	return byteCount, nil
}

func (s *ownSearch) readPage() ([]entry.Record, error) {
	if len(s.keyHashes) > 0 {
		positions, err := s.shard.store.FindKeys(s.keyHashes, s.next, s.to, defaultFindLimit)
		if err != nil {
			return nil, err
		}
		return s.shard.store.GetRecords(positions, defaultPageBytes)
	}
	page, _, err := s.shard.store.ReadRecords(s.next, s.to, defaultPageBytes)
	if err != nil {
		return nil, err
	}
	return entry.DecodeRecords(s.next, page)
}
