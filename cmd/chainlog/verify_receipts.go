package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// parseReceipts reads a sequence of JSON objects, and skips those of entries that were not saved.
func parseReceipts(path string, data []byte) ([]client.Receipt, error) {
	var receipts []client.Receipt
	decoder := json.NewDecoder(bytes.NewReader(data))
	for number := 1; ; number++ {
		var line struct {
			Outcome client.Outcome `json:"outcome"`
			client.Receipt
		}
		start := decoder.InputOffset()
		err := decoder.Decode(&line)
		if err == nil {
			err = verifier.CheckUniqueMembers(data[start:decoder.InputOffset()])
		}
		switch {
		case errors.Is(err, io.EOF) && len(receipts) == 0:
			return nil, newUsageError("%s has no receipt of a saved entry", path)
		case errors.Is(err, io.EOF):
			return receipts, nil
		case err != nil:
			return nil, newUsageError("object %d of %s is not a receipt: %v", number, path, err)
		case line.Outcome == client.Refused || line.Outcome == client.Unknown:
		case !line.Shard.IsValid() || line.Position == 0:
			return nil, newUsageError("object %d of %s is not a receipt: it needs a shard, a position and a chain_hash", number, path)
		default:
			receipts = append(receipts, line.Receipt)
		}
	}
}

// matchReceipt checks that the file at path has a receipt for the proved position, and that all
// such receipts agree with the proof.
func matchReceipt(path string, proved client.Receipt) error {
	data, err := readEvidenceFile(path)
	if err != nil {
		return err
	}
	receipts, err := parseReceipts(path, data)
	if err != nil {
		return err
	}
	receipts = slices.DeleteFunc(receipts, func(receipt client.Receipt) bool {
		return receipt.Shard != proved.Shard || receipt.Position != proved.Position
	})
	if len(receipts) == 0 {
		return newUsageError("%s has no receipt for %s position %d, which the proof is about", path, proved.Shard, proved.Position)
	}
	for _, receipt := range receipts {
		if err := audit.CheckReceipt(receipt, proved.ChainHash); err != nil {
			return err
		}
	}
	return nil
}

func (app *application) verifyReceipts(ctx context.Context, path string, data []byte, flags trustFlags) error {
	receipts, err := parseReceipts(path, data)
	if err != nil {
		return err
	}
	byShard := map[entry.ShardName][]client.Receipt{}
	for _, receipt := range receipts {
		byShard[receipt.Shard] = append(byShard[receipt.Shard], receipt)
	}
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		source, err := app.openClusterSource(ctx, string(shard), flags, 0)
		if err != nil {
			return err
		}
		head, err := audit.VerifyReceipts(ctx, source, source.Trust, byShard[shard])
		if err != nil {
			return err
		}
		app.printResult(map[string]any{"valid": true, "shard": shard, "receipt_count": len(byShard[shard]), "head_size": head.Size},
			"%d receipts of %s are in its signed head of size %d.", len(byShard[shard]), shard, head.Size)
	}
	return nil
}
