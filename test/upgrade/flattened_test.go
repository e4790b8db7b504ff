package upgrade

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func getKeyPath(cluster *harness.Cluster, name string) string {
	return filepath.Join(cluster.Directory, name+".key")
}

// startFlattenedCountry starts a country of previousRelease, whose port nl/ams has flattened copies of the grants of
// kept-scanner and revoked-scanner. That release has then revoked the broker of revoked-scanner, which missed the copy.
func startFlattenedCountry(t *testing.T) *harness.Cluster {
	cluster := startPreviousCluster(t, harness.BuildRelease(t, previousRelease), previousRelease)
	keys := map[string]string{}
	for _, name := range []string{"kept-broker", "kept-scanner", "revoked-broker", "revoked-scanner"} {
		signer := entry.GenerateSigner()
		testutil.RequireNoError(t, client.SaveKey(getKeyPath(cluster, name), signer))
		keys[name] = signer.GetPublicKey().String()
	}
	for _, prefix := range []string{"kept-", "revoked-"} {
		broker, scanner := prefix+"broker", prefix+"scanner"
		cluster.MustRun("", "grant", "nl", "--public-key", keys[broker], "--subject", broker, "--allow", "append,read,grant")
		cluster.MustRun("", "grant", "nl", "--public-key", keys[scanner], "--subject", scanner, "--allow", "append,read", "--key-file", getKeyPath(cluster, broker))
	}
	cluster.MustRun("", "shard", "create", "nl/ams", "--delegated-grants", "flatten")
	cluster.MustRun("", "revoke", "nl/*", "--public-key", keys["revoked-broker"])
	cluster.MustRun(harness.FormatEvents("missed", 1), "append", "nl/ams", "--key-file", getKeyPath(cluster, "revoked-scanner"))
	return cluster
}

func requireOnlyKeptScannerAppends(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	cluster.MustRun(harness.FormatEvents("kept", 1), "append", "nl/ams", "--key-file", getKeyPath(cluster, "kept-scanner"))
	cluster.Run(harness.FormatEvents("revoked", 1), "append", "nl/ams", "--key-file", getKeyPath(cluster, "revoked-scanner")).RequireExitCode(t, 3)
	if result := cluster.Run("", "read", "nl/ams", "--key-file", getKeyPath(cluster, "revoked-scanner")); !strings.Contains(result.Stderr, string(entry.CodePermissionDenied)) {
		t.Fatalf("expected permission_denied: %s", result)
	}
}

func TestLevel1CountryWithFlattenedCopiesMigratesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster, latest := startFlattenedCountry(t), harness.BuildRelease(t, harness.LatestRelease)
	cluster.SetExecutable(latest)
	for _, process := range slices.Concat(cluster.Nodes, cluster.Views) {
		process.Stop()
		cluster.MustStart(process)
		testutil.RequireNoError(t, cluster.WaitUntilHealthy(harness.NewContext(t)))
	}
	scannerFlags := []string{"--key-file", getKeyPath(cluster, "kept-scanner")}
	writers := []*appendProcess{
		startAppendProcess(t, latest, cluster, "country", "nl", scannerFlags...),
		startAppendProcess(t, latest, cluster, "copy", "nl/ams", scannerFlags...),
		startAppendProcess(t, latest, cluster, "outbox", "nl/ams", append(scannerFlags, "--outbox-directory", t.TempDir())...),
	}
	waitForResults(t, writers)
	cluster.Migrate()
	waitForResults(t, writers)
	for _, writer := range writers {
		writer.stop(t)
		writer.requireReceipts(t, cluster.ReadLog(entry.ShardName(writer.shard)))
	}
	requireOnlyKeptScannerAppends(t, cluster)
	cluster.MustRun("", "upgrade", "finalize", "nl", "--exclude-outdated-clients")
	cluster.MustRun("", "get", "nl/ams", "copy-1")
	cluster.MustRun("", "audit", "nl/*")
}
