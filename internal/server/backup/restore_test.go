package backup

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// storeRecords writes records as a run does, with head as the end of the last complete run.
func storeRecords(t *testing.T, b *Backup, log *logtest.Log, records []entry.Record, head proof.Head) {
	shard, _, err := b.openShard(log.Name, log.ID)
	if err != nil {
		t.Fatal(err)
	}
	u := &update{shard: shard, progress: progress{Head: &head}}
	testutil.Must(u.appendBatch(logtest.VerifyRecords(verifier.New(log.ID), records)))
	testutil.Must(0, u.sync())
	testutil.Must(0, shard.Close())
}

func TestRestoreAcceptsOnlyWhatTheGenesisJustifies(t *testing.T) {
	testutil.SkipIfShort(t)
	log := logtest.NewLog(t)
	writer := log.AddWriter("scanner", entry.PermissionAppend)
	erased, kept := writer.AppendEvent("scan", "erased", "erased payload"), writer.AppendEvent("scan", "kept", "kept payload")
	log.AppendCheckpoint()
	tombstone := log.Admin.EraseKey("erased")
	head := log.GetHead()
	log.Admin.EraseKey("kept") // Only an interrupted run has copied this.
	records := log.ListRecords(1, log.GetPosition())
	replaceData := func(data []byte) []entry.Record {
		altered := slices.Clone(records)
		altered[kept-1].Data = data
		return altered
	}
	fork := log.Fork(erased)
	for fork.GetPosition() < head.Size {
		fork.Admin.AppendEvent("scan", "other", "other payload")
	}
	withheld, _ := entry.EraseEvents(log.ID, records[kept-1].Data, func(int, entry.KeyHash) uint64 { return tombstone })

	for name, test := range map[string]struct {
		records  []entry.Record
		head     proof.Head
		expected entry.Code
	}{
		"interrupted run":  {records, head, ""},
		"minority head":    {records, log.SignHead(head.Size, log.Country.NodeSigners[0]), entry.CodeInvalidHead},
		"another history":  {records, fork.GetHead(), entry.CodeChainMismatch},
		"altered payload":  {replaceData(bytes.Replace(records[kept-1].Data, []byte("kept payload"), []byte("fake payload"), 1)), head, entry.CodeChainMismatch},
		"withheld payload": {replaceData(withheld), head, entry.CodeInvalidStub},
	} {
		t.Run(name, func(t *testing.T) {
			registryLog := log.Country.Registry
			b := testutil.Must(Create(t.TempDir(), "nl", registryLog.ID, slog.Default()))
			defer b.Close() //nolint:errcheck // The test ends.
			storeRecords(t, b, registryLog, registryLog.ListRecords(1, registryLog.GetPosition()), registryLog.GetHead())
			storeRecords(t, b, log, test.records, test.head)
			store := testutil.Must(storage.Open(t.TempDir(), storage.Options{}))
			defer store.Close() //nolint:errcheck // The test ends.
			target := testutil.Must(store.OpenShard(log.Name, log.ID))
			restored, err := b.RestoreShard(t.Context(), testutil.Must(b.VerifyRegistry(t.Context(), "nl", registryLog.ID)), log.Name, target, func(int) {})
			if entry.GetCode(err) != test.expected {
				t.Fatalf("RestoreShard returned %v, expected code %q", err, test.expected)
			}
			if err != nil {
				return
			}
			stub := testutil.Must(entry.Decode(testutil.Must(target.GetRecord(erased)).Data)).Events[0]
			if restored.ComputeRoot() != head.Root || stub.ErasedBy != tombstone || !bytes.Equal(testutil.Must(target.GetRecord(kept)).Data, records[kept-1].Data) {
				t.Fatalf("restored to position %d with the erased event as %+v", restored.GetPosition(), stub)
			}
		})
	}
}

func TestRestoreRebuildsDamagedRows(t *testing.T) {
	log, directory := logtest.NewLog(t), t.TempDir()
	registryLog := log.Country.Registry
	for range 20 {
		log.Admin.AppendEvent("scan", "box", "payload")
		log.Country.Configure(entry.SetNetworks{})
	}
	writeBackup(t, directory, log, log.ListRecords(1, log.GetPosition()))
	tables := testutil.Must(filepath.Glob(filepath.Join(directory, storageDirectory, "shards", "*", "*", "*.table")))
	if len(tables) != 2 {
		t.Fatalf("the backup has the tables %q, expected 2", tables)
	}
	for _, path := range tables {
		content := testutil.Must(os.ReadFile(path))
		content[len(content)/2] ^= 1
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	}
	b := testutil.Must(Open(directory, "nl", registryLog.ID, slog.Default()))
	defer b.Close() //nolint:errcheck // The test ends.
	store := testutil.Must(storage.Open(t.TempDir(), storage.Options{}))
	defer store.Close() //nolint:errcheck // The test ends.
	state, err := b.VerifyRegistry(t.Context(), "nl", registryLog.ID)
	testutil.RequireNoError(t, err)
	restored, err := b.RestoreShard(t.Context(), state, log.Name, testutil.Must(store.OpenShard(log.Name, log.ID)), func(int) {})
	if err != nil || restored.GetChainHash() != log.GetChainHash(log.GetPosition()) {
		t.Fatalf("%s does not restore to position %d: error %v", log.Name, log.GetPosition(), err)
	}
}
