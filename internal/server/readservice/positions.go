package readservice

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/migrationmarker"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func (h readHandler) FindPositions(ctx context.Context, request *connect.Request[api.FindPositionsRequest]) (*connect.Response[api.FindPositionsResponse], error) {
	from, to := max(request.Msg.FromPosition, 1), request.Msg.ToPosition
	shard, _, err := h.beginRead(ctx, request.Msg.Shard, to, entry.PermissionRead)
	if err != nil {
		return nil, err
	}
	if from > to {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "to_position is %d; expected at least from_position (%d)", to, from)
	}
	list := proof.PositionList{ShardID: shard.store.GetShardID(), TreeSize: to, FirstPosition: from, LastPosition: to}
	list.Selector, err = decodeSelector(request.Msg.GetKeyHash(), request.Msg.GetKeyHashes(), request.Msg.GetKind())
	if err != nil {
		return nil, err
	}
	if request.Msg.IsUnlisted {
		if err := shard.checkUnlistedPostings(list.Selector); err != nil {
			return nil, shard.convertError(err)
		}
	}
	if request.Msg.RequiresAliases && !shard.hasAllAliases(to) {
		// The code must not be retriable, since no later marker changes the result for to_position.
		return nil, entry.Errorf(entry.CodeNotFound, "shard %s has no migration marker up to position %d", shard.name, to)
	}
	limit := int(min(cmp.Or(request.Msg.Limit, defaultFindLimit), proof.MaxListPositions))
	read := func() (byteCount int, err error) {
		// One position past the limit tells where the list's range ends.
		if list.Positions, err = shard.findPositions(list.Selector, from, to, limit+1); err == nil {
			list.Root, err = shard.store.GetRoot(to)
		}
		return len(list.Positions) * binary.MaxVarintLen64, err
	}
	if limit > defaultFindLimit || len(list.Selector.KeyHashes) > 0 {
		err = h.RunBulk(ctx, read)
	} else {
		err = h.runSmallRead(ctx, read)
	}
	if err != nil {
		return nil, shard.convertError(err)
	}
	if len(list.Positions) > limit {
		list.Positions, list.LastPosition = list.Positions[:limit], list.Positions[limit]-1
	}
	return connect.NewResponse(&api.FindPositionsResponse{
		Positions: list.Positions, LastPosition: list.LastPosition, Root: list.Root[:],
		Signature: proof.SignList(&list, h.backend.GetSigner()).Value, RegistryPosition: h.backend.GetRegistryPosition(),
	}), nil
}

func decodeSelector(keyHash, keyHashes []byte, kind uint32) (proof.Selector, error) {
	switch {
	case len(keyHashes) > 0:
		return transport.DecodeKeySet(keyHashes)
	case len(keyHash) == len(entry.KeyHash{}):
		return proof.Selector{KeyHash: entry.KeyHash(keyHash)}, nil
	case kind != 0 && kind <= math.MaxUint8 && entry.Kind(kind) != entry.KindEvents:
		return proof.Selector{Kind: entry.Kind(kind)}, nil
	}
	return proof.Selector{}, entry.Errorf(entry.CodeInvalidArgument, "key_hash has %d bytes and kind is %d; expected a key_hash of %d bytes, or a kind other than events",
		len(keyHash), kind, len(entry.KeyHash{}))
}

func (s *ServedShard) findPositions(selector proof.Selector, from, to uint64, limit int) ([]uint64, error) {
	if selector.Kind != 0 {
		return s.store.FindKind(selector.Kind, from, to, limit)
	}
	if len(selector.KeyHashes) > 0 {
		return s.store.FindKeys(selector.KeyHashes, from, to, limit)
	}
	return s.store.FindKey(selector.KeyHash, from, to, limit)
}

// dataReplica is the Replica of a shard with events. The registry's has no verifier.
type dataReplica interface {
	UseVerifier(func(*verifier.Verifier))
}

// hasAllAliases reports whether the shard has a migration marker up to position, or is the registry.
func (s *ServedShard) hasAllAliases(position uint64) bool {
	hasMarker := true
	if replica, hasVerifier := s.replica.(dataReplica); hasVerifier {
		replica.UseVerifier(func(state *verifier.Verifier) { hasMarker = migrationmarker.HasMarker(state, position) })
	}
	return hasMarker
}

// checkUnlistedPostings refuses the search of an earlier release for unlisted spellings, if a shipment has an alias and
// no such posting. Only the indexes that those releases have built have them, and an empty answer would hide events.
func (s *ServedShard) checkUnlistedPostings(selector proof.Selector) error {
	linkHashes, shardID := selector.KeyHashes, s.store.GetShardID()
	if len(linkHashes) == 0 {
		linkHashes = []entry.KeyHash{selector.KeyHash}
	}
	keyHashes := slices.Clone(linkHashes)
	for _, linkHash := range linkHashes {
		keyHashes = append(keyHashes, entry.HashKey(shardID, []byte(spelling.FormatAliasKey(linkHash))))
	}
	positions, err := s.store.FindLastEvents(keyHashes, entry.GenesisPosition, s.store.GetPosition())
	for index := 0; index < len(linkHashes) && err == nil; index++ {
		if positions[index] == 0 && positions[len(linkHashes)+index] != 0 {
			return entry.Errorf(entry.CodeUnsupportedVersion, "this replica finds the other spellings of a key only by their aliases; upgrade the program that sent the search")
		}
	}
	return err
}
