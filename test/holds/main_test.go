package holds

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// fixture is a cluster with named keys.
type fixture struct {
	*harness.Cluster
	t         *testing.T
	directory string
}

func newFixture(t *testing.T, cluster *harness.Cluster) *fixture {
	return &fixture{cluster, t, t.TempDir()}
}

func (f *fixture) getKeyPath(name string) string { return filepath.Join(f.directory, name+".key") }

func (f *fixture) getPublicKey(name string) string {
	return testutil.Must(client.LoadKey(f.getKeyPath(name))).GetPublicKey().String()
}

func (f *fixture) runAs(name, stdin string, arguments ...string) harness.Result {
	f.t.Helper()
	return f.Run(stdin, append(arguments, "--key-file", f.getKeyPath(name))...)
}

// grantNewKey generates the key name, and grants it permissions in every shard. flags may select the issuer.
func (f *fixture) grantNewKey(name, permissions string, flags ...string) harness.Result {
	f.t.Helper()
	f.MustRun("", "key", "generate", f.getKeyPath(name))
	return f.Run("", append([]string{"grant", "nl/*", "--public-key", f.getPublicKey(name), "--subject", name, "--allow", permissions}, flags...)...)
}

// appendAs returns the result of one event under the key name.
func (f *fixture) appendAs(name, shard, key, eventType string) harness.ResultLine {
	f.t.Helper()
	return harness.DecodeLine[harness.ResultLine](f.t, f.runAs(name, fmt.Sprintf(`{"key":%q,"type":%q}`, key, eventType), "append", shard))
}

// requireEffect appends an event under the key name, and checks whether its shipment then has a hold.
func (f *fixture) requireEffect(name, shard, key, eventType string, isHeld bool) uint64 {
	f.t.Helper()
	result := f.appendAs(name, shard, key, eventType)
	if result.Outcome != client.Saved {
		f.t.Fatalf("%s of %s under the key %s is %s: %s", eventType, key, name, result.Outcome, result.Code)
	}
	f.requireHold(shard, key, isHeld)
	return result.Position
}

func (f *fixture) requireHold(shard, key string, isHeld bool) {
	f.t.Helper()
	answer := f.MustRun("", "get", shard, key)
	type shipment struct {
		State struct {
			CustomsHold bool `json:"customs_hold"`
		} `json:"state"`
	}
	if harness.DecodeLine[shipment](f.t, answer).State.CustomsHold != isHeld {
		f.t.Fatalf("expected customs_hold %t for %s in %s: %s", isHeld, key, shard, answer)
	}
}

// requireRule checks the rule in shard, where the key inspector has the permission and the key carrier lacks it.
func (f *fixture) requireRule(shard string) (holdPosition, plainReleasePosition uint64) {
	f.t.Helper()
	key := fmt.Sprint("box-", harness.GenerateRandomText(8))
	holdPosition = f.requireEffect("inspector", shard, key, "customs_hold", true)
	for _, eventType := range []string{"customs_release", "customs_hold.vet", "hold"} {
		if result := f.appendAs("carrier", shard, key, eventType); result.Code != entry.CodeTypeNotAllowed {
			f.t.Fatalf("the carrier's %s in %s has the result %+v, expected type_not_allowed", eventType, shard, result)
		}
	}
	plainReleasePosition = f.requireEffect("carrier", shard, key, "released", true)
	f.requireEffect("inspector", shard, key, "released", false)
	return holdPosition, plainReleasePosition
}

func (f *fixture) listShardsWithoutRule() (shards []entry.ShardName) {
	for _, status := range harness.DecodeLines[operator.ShardStatus](f.t, f.MustRun("", "status", "--wait")) {
		if status.LacksHoldRule {
			shards = append(shards, status.Shard)
		}
	}
	return shards
}

// enforceRule has the root keys give the permission to the key inspector.
func (f *fixture) enforceRule() {
	f.t.Helper()
	path := filepath.Join(f.t.TempDir(), "holds.json")
	f.MustRun("", "hold", "enforce", "nl/*", "--public-keys", f.getPublicKey("inspector"), "--prepare", path)
	for _, rootKeyPath := range f.RootKeyPaths[:2] {
		f.MustRun("", "sign", path, "--key-file", rootKeyPath)
	}
	f.MustRun("", "submit", path)
}
