package audit

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// receiptsPerBatch bounds the records in memory, each of which can have entry.MaxEntryBytes.
const receiptsPerBatch = 256

// CheckReceipt checks a receipt against the chain hash that is proved at its position.
func CheckReceipt(receipt client.Receipt, chainHash entry.Hash) error {
	if receipt.ChainHash != chainHash {
		return entry.Errorf(entry.CodeChainMismatch, "receipt for %s position %d has chain hash %s, but the signed history has %s",
			receipt.Shard, receipt.Position, receipt.ChainHash, chainHash)
	}
	return nil
}

// VerifyReceipts checks that each receipt, all of source's shard, is in the newest head, and
// returns that head. The head must belong to the registry that trust pins.
func VerifyReceipts(ctx context.Context, source OnlineSource, trust verifier.Trust, receipts []client.Receipt) (proof.Head, error) {
	head, err := source.GetHead(ctx)
	if err != nil {
		return proof.Head{}, err
	}
	name, shardID, err := proof.ParseOrigin(head.Origin)
	if err != nil {
		return proof.Head{}, err
	}
	registryLog, err := source.GetRegistryLog(ctx)
	if err != nil {
		return proof.Head{}, err
	}
	header := verifier.NewFileHeader(verifier.FormatProof, name, registryLog)
	if _, err := header.VerifyHeader(verifier.FormatProof, trust, head); err != nil {
		return proof.Head{}, err
	}
	for batch := range slices.Chunk(receipts, receiptsPerBatch) {
		if err := verifyReceiptBatch(ctx, source, shardID, head, batch); err != nil {
			return proof.Head{}, err
		}
	}
	return head, nil
}

func verifyReceiptBatch(ctx context.Context, source OnlineSource, shardID entry.Hash, head proof.Head, receipts []client.Receipt) error {
	positions := make([]uint64, len(receipts))
	for i, receipt := range receipts {
		if positions[i] = receipt.Position; receipt.Position > head.Size {
			if err := checkEndIsConfirmed(source, receipt.Position); err != nil {
				return err
			}
			return entry.Errorf(entry.CodeTruncated, "receipt for %s has position %d, but the newest signed head has size %d", receipt.Shard, receipt.Position, head.Size)
		}
	}
	records, err := source.ProveRecords(ctx, positions, head)
	if err != nil {
		return err
	}
	_, chainHashes, err := verifier.CheckInclusions(shardID, records, head)
	for i, chainHash := range chainHashes {
		if err := CheckReceipt(receipts[i], chainHash); err != nil {
			return err
		}
	}
	return err
}
