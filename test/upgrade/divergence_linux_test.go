package upgrade

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestDivergedReplicaThatCannotSyncIsQuarantined(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, 8<<20)
	if disk == "" {
		return
	}
	r := extractArchive(t, "testdata/"+level2Release+"-diverged.zip")
	// Only the replica is on the small disk, so that no other file's deletion lets it sync.
	storage := filepath.Join(r.GetNode("nl-1").DataDirectory, "storage")
	replica := filepath.Join(storage, "shards", "nl.rtm")
	testutil.RequireNoError(t, os.CopyFS(disk, os.DirFS(replica)))
	testutil.RequireNoError(t, os.RemoveAll(replica))
	testutil.RequireNoError(t, os.Symlink(disk, replica))
	// Until nl-3 starts, nl-1 has no majority to compare with.
	for _, process := range r.Nodes[:2] {
		configPath := r.getNodePath(process, "node.json")
		config := testutil.Must(node.LoadConfig(configPath))
		config.TrustDiskAfterReboot = true
		testutil.RequireNoError(t, fileutil.WriteJSON(configPath, config, 0o600))
		r.MustStart(process)
	}
	harness.WaitUntil(t, "a sync of nl-1 finds no space", func() bool {
		testutil.FillDisk(t, disk)
		r.Run(harness.FormatEvents("unsynced", 1), "append", "nl/rtm", "--timeout", "1s")
		return strings.Contains(r.Run("", "status", "nl/rtm", "--timeout", "2s").Stdout, "disk_full")
	})
	r.MustStart(r.GetNode("nl-3"))
	isQuarantined := func() bool { return len(testutil.Must(filepath.Glob(storage+"/quarantine/nl.rtm+*"))) > 0 }
	harness.WaitUntil(t, "nl-1 has found its divergence", func() bool {
		return isQuarantined() || strings.Contains(r.Run("", "status", "nl/rtm").Stdout, "the replica of nl/rtm on node nl-1 has another chain hash")
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	err := wait.PollUntil(ctx, 100*time.Millisecond, isQuarantined)
	if err != nil {
		err = fmt.Errorf("the diverged replica is not quarantined: %w", err)
	}
	testutil.ExpectFailure(t, "is not quarantined", err)
}
