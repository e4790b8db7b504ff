package verifier

import "github.com/ridgeway-exchange/chainlog/proof"

// FormatReceipt is the FileHeader.Format of a ReceiptFile.
const FormatReceipt = "chainlog-receipt"

// ReceiptFile shows, to someone who has only the trust file, that a majority of a shard's replicas
// saved an entry at its position. Unlike a ProofFile it leaves the signer's authority to that
// majority, so a writer can make it without reading the shard.
type ReceiptFile struct {
	FileHeader
	Head   proof.Head   `json:"head"`
	Record ProvedRecord `json:"record"`
}

// Verify checks the file without any other input than trust. The result has no Authority.
func (f *ReceiptFile) Verify(trust Trust) (*ProvedEntry, error) {
	state, err := f.VerifyHeader(FormatReceipt, trust, f.Head)
	if err != nil {
		return nil, err
	}
	if _, err := trust.VerifyCosignatures(f.Head, state); err != nil {
		return nil, err
	}
	shard, _ := state.GetShard(f.Shard)
	prepared, chainHash, err := VerifyRecord(shard.ID, f.Record, f.Head)
	if err != nil {
		return nil, err
	}
	if prepared.Entry.HasStubs() {
		return nil, newProofError("the entry of the receipt for position %d has a stub, which no writer can submit", f.Record.Position)
	}
	return &ProvedEntry{Position: f.Record.Position, Timestamp: f.Record.Timestamp, ChainHash: chainHash, Entry: &prepared.Entry}, nil
}
