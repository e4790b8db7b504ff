package readservice

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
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
	shard, head, err := h.beginRead(ctx, request.Msg.Shard, max(request.Msg.MinPosition, slices.Max(positions), treeSize), entry.PermissionReadOwn)
	if err != nil {
		return nil, err
	}
	records, err := shard.readRecords(ctx, cmp.Or(treeSize, head.size), positions, true)
	if err == nil {
		err = shard.checkRecordsReadable(ctx, head, records)
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&api.GetRecordsResponse{Head: head.note, RegistryPosition: h.backend.GetRegistryPosition(), Records: records}), nil
}

func (h readHandler) FindRecords(ctx context.Context, request *connect.Request[api.FindRecordsRequest]) (*connect.Response[api.FindRecordsResponse], error) {
	shard, head, err := h.beginRead(ctx, request.Msg.Shard, max(request.Msg.MinPosition, request.Msg.ToPosition), entry.PermissionRead)
	if err != nil {
		return nil, err
	}
	selector, err := decodeSelector(request.Msg.GetKeyHash(), request.Msg.GetKeyHashes(), request.Msg.GetKind())
	if err != nil {
		return nil, err
	}
	limit := min(int(cmp.Or(request.Msg.Limit, defaultFindLimit)), maxFindLimit)
	var positions []uint64
	err = h.runSmallRead(ctx, func() (_ int, err error) {
		// One position past the limit tells whether another call is needed.
		positions, err = shard.findPositions(selector, max(request.Msg.FromPosition, 1), cmp.Or(request.Msg.ToPosition, head.size), limit+1)
		return 0, err
	})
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

func (h readHandler) GetCheckpoint(ctx context.Context, request *connect.Request[api.GetCheckpointRequest]) (*connect.Response[api.GetCheckpointResponse], error) {
	shard, head, err := h.beginRead(ctx, request.Msg.Shard, request.Msg.MaxPosition, entry.PermissionRead)
	if err != nil {
		return nil, err
	}
	response := &api.GetCheckpointResponse{Head: head.note, RegistryPosition: h.backend.GetRegistryPosition()}
	position, err := shard.store.FindCheckpoint(cmp.Or(request.Msg.MaxPosition, head.size))
	if err == nil && position != 0 {
		if response.State, response.StateBytes, err = shard.readState(position, request.Msg.StateOffset); err == nil {
			response.Record, err = shard.readRecord(head.size, position)
		}
	}
	if err != nil {
		return nil, shard.convertError(err)
	}
	return connect.NewResponse(response), nil
}

// readState returns a checkpoint's state, or one part of it if offset is not nil, and its size.
func (s *ServedShard) readState(position uint64, offset *uint64) ([]byte, uint64, error) {
	const maxWholeBytes = transport.MaxMessageBytes - 1<<20
	if offset != nil {
		return s.store.ReadCheckpointPart(position, *offset, transport.StatePartBytes)
	}
	state, stateBytes, err := s.store.ReadCheckpointPart(position, 0, maxWholeBytes)
	if stateBytes > maxWholeBytes {
		err = entry.Errorf(entry.CodeLimitExceeded, "the state of checkpoint %d has %d bytes; set state_offset to read it in parts", position, stateBytes)
	}
	return state, stateBytes, err
}

// maxRecordListBytes leaves room for the largest record within gRPC's default limit of 4 MiB.
const maxRecordListBytes = 2560 << 10

// readRecords returns the records at a prefix of positions, until they reach maxRecordListBytes.
func (s *ServedShard) readRecords(ctx context.Context, treeSize uint64, positions []uint64, withProofs bool) ([]*api.ProvedRecord, error) {
	records := make([]*api.ProvedRecord, 0, len(positions))
	var prover *storage.Prover
	if withProofs {
		prover = s.store.NewProver(treeSize)
	}
	read := func() (byteCount int, err error) {
		stored, err := s.store.GetRecords(positions, maxRecordListBytes)
		if err != nil {
			return 0, err
		}
		for i := range stored {
			record, err := s.proveRecord(prover, stored[i])
			if err != nil {
				return 0, err
			}
			records = append(records, record)
			if byteCount += proto.Size(record); byteCount >= maxRecordListBytes {
				break
			}
		}
		return byteCount, nil
	}
	var err error
	if len(positions) > maxInteractiveRecords {
		err = s.service.RunBulkFrom(ctx, s.store, slices.Min(positions), read)
	} else {
		err = s.service.runSmallRead(ctx, read)
	}
	return records, s.convertError(err)
}

func (s *ServedShard) readRecord(treeSize, position uint64) (*api.ProvedRecord, error) {
	record, err := s.store.GetRecord(position)
	if err != nil {
		return nil, err
	}
	return s.proveRecord(s.store.NewProver(treeSize), record)
}

// proveRecord omits the proof if prover is nil.
func (s *ServedShard) proveRecord(prover *storage.Prover, record entry.Record) (*api.ProvedRecord, error) {
	if prover == nil {
		return &api.ProvedRecord{Position: record.Position, Timestamp: record.Timestamp, Entry: record.Data}, nil
	}
	proved, err := prover.ProveRecord(record)
	return transport.EncodeProvedRecord(proved), err
}
