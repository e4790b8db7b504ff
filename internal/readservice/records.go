package readservice

import (
	"cmp"
	"context"
	"math"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	maxRequestedPositions = 1000
	defaultFindLimit      = 1000
	maxFindLimit          = 10000
	// maxInteractiveRecords is how many single records a call may read without counting as bulk.
	maxInteractiveRecords = 64
)

func (h readHandler) GetRecords(ctx context.Context, request *connect.Request[api.GetRecordsRequest]) (*connect.Response[api.GetRecordsResponse], error) {
	positions := request.Msg.Positions
	if len(positions) == 0 || len(positions) > maxRequestedPositions || slices.Contains(positions, 0) {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "positions has %d values; expected 1 to %d, each at least 1", len(positions), maxRequestedPositions)
	}
	treeSize := request.Msg.TreeSize
	if treeSize != 0 && treeSize < slices.Max(positions) {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "tree_size %d does not cover position %d", treeSize, slices.Max(positions))
	}
	shard, head, err := h.beginRead(ctx, request.Msg.Shard, max(request.Msg.MinPosition, slices.Max(positions), treeSize))
	if err != nil {
		return nil, err
	}
	records, err := shard.readRecords(ctx, cmp.Or(treeSize, head.size), positions, true)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&api.GetRecordsResponse{Head: head.note, RegistryPosition: h.backend.GetRegistryPosition(), Records: records}), nil
}

func (h readHandler) FindRecords(ctx context.Context, request *connect.Request[api.FindRecordsRequest]) (*connect.Response[api.FindRecordsResponse], error) {
	shard, head, err := h.beginRead(ctx, request.Msg.Shard, max(request.Msg.MinPosition, request.Msg.ToPosition))
	if err != nil {
		return nil, err
	}
	limit := min(int(cmp.Or(request.Msg.Limit, defaultFindLimit)), maxFindLimit)
	// One position past the limit tells whether another call is needed.
	positions, err := shard.findPositions(request.Msg, cmp.Or(request.Msg.ToPosition, head.size), limit+1)
	if err != nil {
		return nil, shard.convertError(err)
	}
	response := &api.FindRecordsResponse{Head: head.note, RegistryPosition: h.backend.GetRegistryPosition()}
	response.Records, err = shard.readRecords(ctx, head.size, positions[:min(limit, len(positions))], !request.Msg.OmitProofs)
	if err != nil {
		return nil, err
	}
	if len(response.Records) < len(positions) {
		response.NextPosition = positions[len(response.Records)]
	}
	return connect.NewResponse(response), nil
}

func (s *Shard) findPositions(request *api.FindRecordsRequest, to uint64, limit int) ([]uint64, error) {
	from, kind := max(request.FromPosition, 1), request.GetKind()
	switch {
	case len(request.GetKeyHash()) == len(entry.KeyHash{}):
		return s.store.FindKey(entry.KeyHash(request.GetKeyHash()), from, to, limit)
	case kind != 0 && kind <= math.MaxUint8 && entry.Kind(kind) != entry.KindEvents:
		return s.store.FindKind(entry.Kind(kind), from, to, limit)
	default:
		return nil, entry.Errorf(entry.CodeInvalidArgument, "key_hash has %d bytes and kind is %d; expected a key_hash of %d bytes, or a kind other than events",
			len(request.GetKeyHash()), kind, len(entry.KeyHash{}))
	}
}

func (h readHandler) GetCheckpoint(ctx context.Context, request *connect.Request[api.GetCheckpointRequest]) (*connect.Response[api.GetCheckpointResponse], error) {
	shard, head, err := h.beginRead(ctx, request.Msg.Shard, request.Msg.MaxPosition)
	if err != nil {
		return nil, err
	}
	response := &api.GetCheckpointResponse{Head: head.note, RegistryPosition: h.backend.GetRegistryPosition()}
	position, err := shard.store.FindCheckpoint(cmp.Or(request.Msg.MaxPosition, head.size))
	if err == nil && position != 0 {
		if response.State, err = shard.store.GetCheckpoint(position); err == nil {
			response.Record, err = shard.readRecord(head.size, position)
		}
	}
	if err != nil {
		return nil, shard.convertError(err)
	}
	return connect.NewResponse(response), nil
}

// readRecords returns the records at a prefix of positions, of about maxResponseBytes at most.
func (s *Shard) readRecords(ctx context.Context, treeSize uint64, positions []uint64, withProofs bool) ([]*api.ProvedRecord, error) {
	records := make([]*api.ProvedRecord, 0, len(positions))
	var prover *storage.Prover
	if withProofs {
		prover = s.store.NewProver(treeSize)
	}
	read := func() (byteCount int, err error) {
		stored, err := s.store.GetRecords(positions, maxResponseBytes)
		if err != nil {
			return 0, err
		}
		for i := range stored {
			record, err := s.proveRecord(prover, stored[i])
			if err != nil {
				return 0, err
			}
			records = append(records, record)
			if byteCount += len(record.Entry) + len(record.InclusionProof)*len(entry.Hash{}); byteCount >= maxResponseBytes {
				break
			}
		}
		return byteCount, nil
	}
	var err error
	if len(positions) > maxInteractiveRecords {
		err = s.service.RunBulk(ctx, read)
	} else {
		_, err = read()
	}
	return records, s.convertError(err)
}

func (s *Shard) readRecord(treeSize, position uint64) (*api.ProvedRecord, error) {
	record, err := s.store.GetRecord(position)
	if err != nil {
		return nil, err
	}
	return s.proveRecord(s.store.NewProver(treeSize), record)
}

// proveRecord omits the proof if prover is nil.
func (s *Shard) proveRecord(prover *storage.Prover, record entry.Record) (*api.ProvedRecord, error) {
	position := record.Position
	proved := &api.ProvedRecord{Position: position, Timestamp: record.Timestamp, Entry: record.Data}
	if prover == nil {
		return proved, nil
	}
	hashes, err := prover.ProveInclusion(position)
	if err != nil {
		return nil, err
	}
	previous := s.store.GetShardID()
	if position > 1 {
		if previous, err = prover.GetChainHash(position - 1); err != nil {
			return nil, err
		}
	}
	proved.PreviousChainHash, proved.InclusionProof = previous[:], transport.EncodeHashes(hashes)
	return proved, nil
}
