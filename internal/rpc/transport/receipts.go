package transport

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	keyIDBytes     = len(proof.Signature{}.KeyID)
	publicKeyBytes = len(entry.PublicKey{})
	signatureBytes = len(entry.Signature{}.Value)
)

// ReceiptTree reads the hashes that the proof of a receipt needs.
type ReceiptTree interface {
	ReadSubtree(level int, index uint64) (entry.Hash, error)
	GetChainHash(position uint64) (entry.Hash, error)
}

// ReceiptHead is a majority-signed head without what a writer can compute: its origin and its root.
type ReceiptHead struct {
	Size uint64
	// Sequence orders a replica's heads of one Size, which different replica sets have signed. It is not sent.
	Sequence         uint64
	signatures       []byte
	registryPosition uint64
}

// NewReceiptHead converts head, which has only replicas' signatures.
func NewReceiptHead(head *proof.Head, registryPosition uint64) *ReceiptHead {
	signatures := make([]byte, 0, len(head.Signatures)*(keyIDBytes+signatureBytes))
	for _, line := range head.Signatures {
		signatures = append(append(signatures, line.KeyID[:]...), line.Value...)
	}
	return &ReceiptHead{Size: head.Size, signatures: signatures, registryPosition: registryPosition}
}

// ProveResults sets PreviousChainHash in the saved results that need it, and returns the proof of
// all saved results, of which there must be one.
func (h *ReceiptHead) ProveResults(results []*api.AppendResult, tree ReceiptTree) (*api.ReceiptProof, error) {
	const usualProofBytes = 640
	positions := make([]uint64, 0, len(results))
	for i, result := range results {
		if result.Outcome != api.Outcome_OUTCOME_SAVED {
			continue
		}
		if positions = append(positions, result.Position); i == 0 || results[i-1].Position+1 != result.Position {
			previous, err := tree.GetChainHash(result.Position - 1)
			if err != nil {
				return nil, err
			}
			result.PreviousChainHash = previous[:]
		}
	}
	slices.Sort(positions)
	hashes, err := proof.AppendMultiproof(make([]byte, 0, usualProofBytes), positions, h.Size, tree.ReadSubtree)
	return &api.ReceiptProof{HeadSize: h.Size, HeadSignatures: h.signatures, SubtreeHashes: hashes, RegistryPosition: h.registryPosition}, err
}

// DecodeReceiptHead returns the head that message claims for origin and root, without verifying it.
func DecodeReceiptHead(message *api.ReceiptProof, origin string, root entry.Hash) (proof.Head, error) {
	const lineBytes = keyIDBytes + signatureBytes
	encoded := message.GetHeadSignatures()
	if len(encoded)%lineBytes != 0 || len(encoded) > proof.MaxHeadSignatures*lineBytes {
		return proof.Head{}, entry.Errorf(entry.CodeInvalidHead, "head_signatures has %d bytes, expected at most %d signatures of %d bytes", len(encoded), proof.MaxHeadSignatures, lineBytes)
	}
	head := proof.Head{Origin: origin, Size: message.GetHeadSize(), Root: root, Signatures: make([]proof.Signature, 0, len(encoded)/lineBytes)}
	for line := range slices.Chunk(encoded, lineBytes) {
		head.Signatures = append(head.Signatures, proof.Signature{Name: origin, KeyID: [keyIDBytes]byte(line), Value: line[keyIDBytes:]})
	}
	return head, nil
}

// EncodeSignatures returns the value of api.AppendResult.Signatures.
func EncodeSignatures(signatures []entry.Signature) (encoded []byte) {
	for i := range signatures {
		encoded = append(append(encoded, signatures[i].PublicKey[:]...), signatures[i].Value[:]...)
	}
	return encoded
}

// DecodeSignatures is the inverse of EncodeSignatures.
func DecodeSignatures(encoded []byte) (signatures []entry.Signature, _ error) {
	const itemBytes = publicKeyBytes + signatureBytes
	if len(encoded)%itemBytes != 0 {
		return nil, entry.Errorf(entry.CodeInvalidProof, "signatures has %d bytes, expected a multiple of %d", len(encoded), itemBytes)
	}
	for item := range slices.Chunk(encoded, itemBytes) {
		signatures = append(signatures, entry.Signature{PublicKey: entry.PublicKey(item), Value: [signatureBytes]byte(item[publicKeyBytes:])})
	}
	return signatures, nil
}

// ProofHistory holds the leading hashes of a stream's previous proof. Those of the log's older part recur in the next.
type ProofHistory struct{ hashes []byte }

func (h *ProofHistory) recordHashes(hashes []byte) {
	const maxRepeatedBytes = 1 << 10
	h.hashes = append(h.hashes[:0], hashes[:min(len(hashes), maxRepeatedBytes)]...)
}

// OmitRepeated shortens the next proof to send, which may be nil.
func (h *ProofHistory) OmitRepeated(message *api.ReceiptProof) {
	if message == nil {
		return
	}
	count, hashes := 0, message.SubtreeHashes
	for count < min(len(hashes), len(h.hashes)) && hashes[count] == h.hashes[count] {
		count++
	}
	h.recordHashes(hashes)
	message.RepeatedBytes, message.SubtreeHashes = uint32(count), hashes[count:]
}

// RestoreRepeated is the inverse of OmitRepeated. A false count gives a proof that does not verify.
func (h *ProofHistory) RestoreRepeated(message *api.ReceiptProof) {
	if message != nil {
		message.SubtreeHashes = slices.Concat(h.hashes[:min(message.RepeatedBytes, uint32(len(h.hashes)))], message.SubtreeHashes)
		h.recordHashes(message.SubtreeHashes)
	}
}
