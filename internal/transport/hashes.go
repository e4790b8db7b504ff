package transport

import "github.com/ridgeway-exchange/chainlog/entry"

// EncodeHashes returns hashes as a repeated protobuf field, which aliases them.
func EncodeHashes(hashes []entry.Hash) [][]byte {
	encoded := make([][]byte, len(hashes))
	for i := range hashes {
		encoded[i] = hashes[i][:]
	}
	return encoded
}

// DecodeHash checks the length of a hash in the protobuf field fieldName.
func DecodeHash(fieldName string, encoded []byte) (entry.Hash, error) {
	if len(encoded) != len(entry.Hash{}) {
		return entry.Hash{}, entry.Errorf(entry.CodeInvalidArgument, "%s has %d bytes; expected %d", fieldName, len(encoded), len(entry.Hash{}))
	}
	return entry.Hash(encoded), nil
}

// DecodeHashes is the inverse of EncodeHashes.
func DecodeHashes(fieldName string, encoded [][]byte) ([]entry.Hash, error) {
	hashes := make([]entry.Hash, len(encoded))
	for i := range encoded {
		var err error
		if hashes[i], err = DecodeHash(fieldName, encoded[i]); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}
