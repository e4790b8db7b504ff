package promises

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// The replicas agree on a time a day before the machine's, so a process that used its own clock would expire the grant.
func TestNoProcessJudgesExpiryByItsOwnClock(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startFixture(t, fixtureOptions{Options: devcluster.Options{ViewCount: 1}, isInstrumented: true, defect: "machine-clock-ahead"})
	shard, keyPath := string(mainShard), filepath.Join(t.TempDir(), "scanner.key")
	f.MustRun("", "key", "generate", keyPath)
	key := testutil.Must(client.LoadKey(keyPath)).GetPublicKey()
	grant := entry.Grant{PublicKey: key, Subject: "scanner", Permissions: entry.PermissionAppend | entry.PermissionRead, ExpiresAt: time.Now().Add(-time.Hour).UnixMicro()}
	f.requireNoError("issue the grant", f.Client.Grant(f.newContext(), mainShard, grant)[0].Err)

	f.MustRun(harness.FormatEvents("box", 1), "append", shard, "--key-file", keyPath)
	f.MustRun("", "read", shard, "--key-file", keyPath)
	f.MustRun("", "get", shard, "box-0", "--key-file", keyPath)
	if result := f.MustRun("", "grants", shard); strings.Contains(result.Stdout, `"expired"`) {
		t.Errorf("expected no expired grant: %s", result)
	}
	f.MustRun("", "revoke", "nl/*", "--public-key", key.String())
	if result := f.Run(harness.FormatEvents("box", 1), "append", shard, "--key-file", keyPath); !strings.Contains(result.Stdout, `"grant_revoked"`) {
		t.Errorf("expected grant_revoked: %s", result)
	}
}

func TestOneSlowClockOfTwoProlongsNoGrant(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startFixture(t, fixtureOptions{Options: devcluster.Options{ViewCount: 1}, isInstrumented: true, defect: "machine-clock-ahead"})
	shard, keyPath := string(mainShard), filepath.Join(t.TempDir(), "scanner.key")
	f.MustRun("", "key", "generate", keyPath)
	key := testutil.Must(client.LoadKey(keyPath)).GetPublicKey()
	grant := entry.Grant{PublicKey: key, Subject: "scanner", Permissions: entry.PermissionAppend | entry.PermissionRead, ExpiresAt: time.Now().Add(-time.Hour).UnixMicro()}
	f.requireNoError("issue the grant", f.Client.Grant(f.newContext(), mainShard, grant)[0].Err)

	// Only the first node stays a day behind, and the third is down.
	f.Views[0].Stop()
	for _, process := range f.Nodes[1:] {
		process.Stop()
		process.Command[slices.Index(process.Command, "DEFECT=machine-clock-ahead")] = "DEFECT="
	}
	f.MustStart(f.Nodes[1])
	f.MustRun(harness.FormatEvents("box", 1), "append", shard)
	f.MustStart(f.Views[0])
	f.MustRun("", "get", shard, "box-0")
	for _, arguments := range [][]string{{"append", shard}, {"get", shard, "box-0"}} {
		if result := f.Run(harness.FormatEvents("box", 1), append(arguments, "--key-file", keyPath, "--timeout", "3s")...); result.ExitCode == 0 {
			t.Errorf("an expired grant was used: %s", result)
		} else if output := result.Stdout + result.Stderr; strings.Contains(output, `"grant_expired"`) || strings.Contains(output, `"permission_denied"`) {
			t.Errorf("one clock of two expired a grant: %s", result)
		}
	}

	renewedKeyPath := filepath.Join(t.TempDir(), "renewed.key")
	f.MustRun("", "key", "generate", renewedKeyPath)
	grant.PublicKey = testutil.Must(client.LoadKey(renewedKeyPath)).GetPublicKey()
	renewal := grant
	renewal.ExpiresAt = time.Now().Add(time.Hour).UnixMicro()
	for _, result := range f.Client.Grant(f.newContext(), mainShard, grant, renewal) {
		f.requireNoError("issue a grant and its renewal", result.Err)
	}
	f.MustRun(harness.FormatEvents("box", 1), "append", shard, "--key-file", renewedKeyPath)

	f.MustStart(f.Nodes[2])
	// The step of the log's time can make a checkpoint due, which prunes the grant.
	result := f.Run(harness.FormatEvents("box", 1), "append", shard, "--key-file", keyPath)
	if !strings.Contains(result.Stdout, `"grant_expired"`) && !strings.Contains(result.Stdout, `"unknown_grant"`) {
		t.Errorf("expected a majority to expire the grant: %s", result)
	}
}
