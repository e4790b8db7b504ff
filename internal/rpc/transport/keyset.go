package transport

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// DecodeKeySet returns the selector for the key_hashes of a request.
func DecodeKeySet(data []byte) (proof.Selector, error) {
	const hashBytes = len(entry.KeyHash{})
	if len(data)%hashBytes != 0 || len(data) > proof.MaxSelectorKeys*hashBytes {
		return proof.Selector{}, entry.Errorf(entry.CodeInvalidArgument, "key_hashes has %d bytes; expected at most %d hashes of %d bytes", len(data), proof.MaxSelectorKeys, hashBytes)
	}
	var keyHashes []entry.KeyHash
	for keyHash := range slices.Chunk(data, hashBytes) {
		keyHashes = append(keyHashes, entry.KeyHash(keyHash))
	}
	selector := proof.NewKeySetSelector(keyHashes)
	if !slices.Equal(selector.KeyHashes, keyHashes) {
		return proof.Selector{}, entry.Errorf(entry.CodeInvalidArgument, "key_hashes is not in strictly ascending order")
	}
	return selector, nil
}
