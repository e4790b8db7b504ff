package storage

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// repairDamagedSigner damages a public key of position 66 in one store and that record in another, and repairs
// each from the other. The key signs signedCount records of that segment.
func repairDamagedSigner(t *testing.T, signedCount int) error {
	h := newHistory(t, 7)
	for h.GetPosition() < 65 {
		h.writers[0].AppendEvent("scan", "other", "")
	}
	h.Admin.AppendEvent("scan", "damaged-record", "")
	for range signedCount - 1 {
		h.Admin.AppendEvent("scan", "other", "")
	}
	h.writers[0].AppendEvent("scan", "other", "")
	data := h.GetRecord(66).Data
	var shards []*ShardStore
	for _, text := range [][]byte{data[getSignerOffset(data):][:signerBytes], []byte("damaged-record")} {
		fileSystem := buildCompactedFiles(t, h)
		flipBitOf(fileSystem, text)
		shards = append(shards, h.openShard(t, openTestStore(t, newTestOptions(fileSystem))))
	}
	for i, shard := range shards {
		if err := shard.Repair(t.Context(), testutil.Must(shard.Scrub(t.Context(), allPositions)), listSources(Copy{Records: shards[1-i]})...); err != nil {
			position, _ := FindDamage(err)
			return fmt.Errorf("position %d stays damaged: %w", position, err)
		}
		h.checkShard(t, shard)
	}
	return nil
}

func TestRepairTakesAPublicKeyFromAnotherRecord(t *testing.T) {
	testutil.RequireNoError(t, repairDamagedSigner(t, 2))
}

func TestRepairRestoresThePublicKeyOfASingleRecord(t *testing.T) {
	testutil.ExpectFailure(t, "position 66 stays damaged", repairDamagedSigner(t, 1))
}
