package backup

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestBackupOnAFullDiskIsRestorable(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, 64<<20)
	if disk == "" {
		return
	}
	log, directory := logtest.NewLog(t), filepath.Join(disk, "backup")
	writeBackup(t, directory, log, log.ListRecords(1, log.Admin.AppendEvent("scan", "key", "payload")))
	testutil.FillDisk(t, disk)

	registryID := log.Country.Registry.ID
	b, store := testutil.Must(Open(directory, "nl", registryID, slog.Default())), testutil.Must(storage.Open(t.TempDir(), storage.Options{}))
	defer b.Close()     //nolint:errcheck // The test ends.
	defer store.Close() //nolint:errcheck // The test ends.
	state, target := testutil.Must(b.VerifyRegistry(t.Context(), "nl", registryID)), testutil.Must(store.OpenShard(log.Name, log.ID))
	if restored := testutil.Must(b.RestoreShard(t.Context(), state, log.Name, target, func(int) {})); restored.ComputeRoot() != log.GetHead().Root {
		t.Fatalf("the restored records end at position %d with another root than the head's", restored.GetPosition())
	}
}
