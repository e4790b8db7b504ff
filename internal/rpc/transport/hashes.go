package transport

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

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

// DecodeProofPath is DecodeHashes for a server's proof, so its error has entry.CodeInvalidProof.
func DecodeProofPath(fieldName string, encoded [][]byte) ([]entry.Hash, error) {
	path, err := DecodeHashes(fieldName, encoded)
	if err != nil {
		return nil, entry.Errorf(entry.CodeInvalidProof, "%s", entry.AsError(err).Message)
	}
	return path, nil
}

// DecodeProvedRecord converts a record from its wire form, without verifying it.
func DecodeProvedRecord(message *api.ProvedRecord) (verifier.ProvedRecord, error) {
	hashes, err := DecodeProofPath("previous_chain_hash and inclusion_proof", append([][]byte{message.GetPreviousChainHash()}, message.GetInclusionProof()...))
	if err != nil {
		return verifier.ProvedRecord{}, err
	}
	return verifier.ProvedRecord{
		Record:            entry.Record{Position: message.GetPosition(), Timestamp: message.GetTimestamp(), Data: message.GetEntry()},
		PreviousChainHash: hashes[0], InclusionPath: hashes[1:],
	}, nil
}
