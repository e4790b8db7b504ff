package readservice_test

import (
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func TestKeySetListsTheEntriesOfAllItsKeysInOrder(t *testing.T) {
	replica, writer := startFilledReplica(t)
	log, reads := replica.Log, newReadClient(t, replica, writer.Signers[0])
	var keyHashes []entry.KeyHash
	for index := range proof.MaxSelectorKeys {
		keyHashes = append(keyHashes, entry.HashKey(log.ID, fmt.Appendf(nil, "key%d", index+1)))
	}
	list := proof.PositionList{ShardID: log.ID, TreeSize: 500, Root: log.SignHead(500).Root, Selector: proof.NewKeySetSelector(keyHashes)}
	var encoded []byte
	for _, keyHash := range list.Selector.KeyHashes {
		encoded = append(encoded, keyHash[:]...)
	}
	findPositions := func(keyHashes []byte, from uint64, limit uint32) (*connect.Response[api.FindPositionsResponse], error) {
		return reads.FindPositions(t.Context(), connect.NewRequest(&api.FindPositionsRequest{
			Shard: string(log.Name), Selector: &api.FindPositionsRequest_KeyHashes{KeyHashes: keyHashes}, FromPosition: from, ToPosition: list.TreeSize, Limit: limit,
		}))
	}
	var expected []uint64
	for position := uint64(4); position <= list.TreeSize; position += 3 {
		expected = append(expected, position, position+1)
	}
	for _, limit := range []uint32{7, 100, 1000} {
		var actual []uint64
		for list.FirstPosition = 1; list.FirstPosition <= list.TreeSize; list.FirstPosition = list.LastPosition + 1 {
			response, err := findPositions(encoded, list.FirstPosition, limit)
			testutil.RequireNoError(t, err)
			list.LastPosition, list.Positions = response.Msg.LastPosition, response.Msg.Positions
			subset := list
			subset.Selector.KeyHashes = list.Selector.KeyHashes[1:]
			signature := proof.ListSignature{PublicKey: replica.GetSigner().GetPublicKey(), Value: response.Msg.Signature}
			if list.CheckBounds() != nil || !signature.IsValidFor(list.ComputeDigest()) || signature.IsValidFor(subset.ComputeDigest()) {
				t.Fatalf("the list from position %d exceeds its bounds, or its signature does not cover its keys", list.FirstPosition)
			}
			actual = append(actual, list.Positions...)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("limit %d: positions are %v, expected %v", limit, actual, expected)
		}
	}
	for name, invalid := range map[string][]byte{
		"truncated": encoded[:17], "repeated": slices.Repeat(encoded[:16], 2), "descending": slices.Concat(encoded[16:32], encoded[:16]),
		"too many": slices.Concat(make([]byte, 16), encoded),
	} {
		if _, err := findPositions(invalid, 1, 0); entry.GetCode(err) != entry.CodeInvalidArgument {
			t.Errorf("%s key_hashes gave error %v, expected %s", name, err, entry.CodeInvalidArgument)
		}
	}
}
