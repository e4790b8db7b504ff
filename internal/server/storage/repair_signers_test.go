package storage

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// repairDamagedSigner damages a public key of position 66 in one store and that record in another, and repairs
// each from the other. The key signs signedCount records of that segment.
func repairDamagedSigner(t *testing.T, signedCount int, selectSigner func(*history) *logtest.Writer) error {
	h := newHistory(t, 7)
	signer := selectSigner(h)
	for h.GetPosition() < 65 {
		h.writers[0].AppendEvent("scan", "other", "")
	}
	signer.AppendEvent("scan", "damaged-record", "")
	for range signedCount - 1 {
		signer.AppendEvent("scan", "other", "")
	}
	h.writers[0].AppendEvent("scan", "other", "")
	data := h.GetRecord(66).Data
	var shards []*ShardStore
	for _, text := range [][]byte{data[getSignerOffset(data):][:signerBytes], []byte("damaged-record")} {
		fileSystem := buildCompactedFiles(t, h)
		for name, content := range readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory) {
			if offset := bytes.Index(content, text); offset >= 0 && strings.Contains(name, "0065.") {
				clear(content[offset:][:len(text)])
				writeFile(fileSystem, name, content)
			}
		}
		shards = append(shards, h.openShard(t, openTestStore(t, newTestOptions(fileSystem))))
	}
	for i, shard := range shards {
		damage := testutil.Must(shard.Scrub(t.Context(), allPositions))
		if damage.IsEmpty() {
			t.Fatalf("store %d is not damaged", i)
		}
		if err := shard.Repair(t.Context(), damage, listSources(Copy{Records: shards[1-i]})...); err != nil {
			position, _ := FindDamage(err)
			return fmt.Errorf("position %d stays damaged: %w", position, err)
		}
		h.checkShard(t, shard)
	}
	return nil
}

func TestRepairTakesAPublicKeyFromAnotherRecord(t *testing.T) {
	testutil.RequireNoError(t, repairDamagedSigner(t, 2, func(h *history) *logtest.Writer { return h.Admin }))
}

func TestRepairRestoresThePublicKeyOfASingleRecord(t *testing.T) {
	for name, selectSigner := range map[string]func(*history) *logtest.Writer{
		"genesis": func(h *history) *logtest.Writer { return h.Admin },
		"grant":   func(h *history) *logtest.Writer { return h.writers[1] },
		"rotation": func(h *history) *logtest.Writer {
			h.Admin.Rotate(h.writers[1], logtest.NewSigner("rotated"))
			return h.writers[1]
		},
	} {
		t.Run(name, func(t *testing.T) { testutil.RequireNoError(t, repairDamagedSigner(t, 1, selectSigner)) })
	}
}
