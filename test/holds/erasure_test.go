package holds

import (
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRemoveHoldNeedsThePermissionOnceTheRuleHasStarted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{
		Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1, FeatureLevel: entry.FeatureLevelProvedFacts,
	}))
	f.grantNewKey("inspector", "append,read,erase").RequireExitCode(t, 0)
	f.grantNewKey("eraser", "read,erase").RequireExitCode(t, 0)
	eraseAs := func(name, key, eventType string, flags ...string) harness.Result {
		return f.runAs(name, "", append([]string{"erase", "nl/*", "--key", key, "--remove-hold", eventType}, flags...)...)
	}
	requireDenied := func(name, key, eventType string) {
		t.Helper()
		if result := eraseAs(name, key, eventType).RequireExitCode(t, 3); harness.DecodeLine[entry.Error](t, result).Code != entry.CodePermissionDenied {
			t.Errorf("expected permission_denied for --remove-hold %s under the key %s: %s", eventType, name, result)
		}
		f.requireHold("nl/*", key, true)
	}
	f.requireEffect("inspector", "nl", "early", "customs_hold", true)
	eraseAs("eraser", "early", "customs_hold").RequireExitCode(t, 0)

	f.MustRun("", "upgrade", "finalize", "nl")
	f.enforceRule()
	f.MustRun("", "shard", "create", "nl/rtm")
	f.grantNewKey("vet", "read,erase").RequireExitCode(t, 0)
	f.MustRun("", "grant", "nl/*", "--public-key", f.getPublicKey("vet"), "--subject", "vet", "--allow", "append,hold", "--types", "customs_hold.vet,customs_release.vet")
	f.requireEffect("inspector", "nl/rtm", "box", "customs_hold.tax", true)
	f.requireEffect("vet", "nl/rtm", "crate", "customs_hold.vet", true)
	for _, eventType := range []string{"customs_hold.tax", "all"} {
		requireDenied("eraser", "box", eventType)
		requireDenied("vet", "box", eventType)
	}
	// The permission in one of the named shards does not cover another.
	f.MustRun("", "grant", "nl", "--public-key", f.getPublicKey("eraser"), "--subject", "eraser", "--allow", "append,hold")
	requireDenied("eraser", "box", "all")
	eraseAs("eraser", "box", "all", "--prepare", filepath.Join(f.directory, "erasure.json")).RequireExitCode(t, 0)

	eraseAs("vet", "crate", "customs_hold.vet").RequireExitCode(t, 0)
	f.requireHold("nl/*", "crate", false)
	eraseAs("inspector", "box", "all").RequireExitCode(t, 0)
	f.requireHold("nl/*", "box", false)
}
