package authority

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const (
	exitRefused    = 3
	allPermissions = "append,read,grant,erase,attest,configure"
)

func TestMain(m *testing.M) { harness.Main(m) }

// fixture is a country with the shards nl and nl/rtm. Keys have names; the operator's is "admin".
type fixture struct {
	*harness.Cluster
	t *testing.T
}

func startFixture(t *testing.T) *fixture {
	return startFixtureWith(t, devcluster.Options{Shards: []entry.ShardName{"nl", "nl/rtm"}})
}

// startInitialLevelFixture is startFixture for a country of the latest release at feature level 1. The test must call Migrate.
func startInitialLevelFixture(t *testing.T) *fixture {
	testutil.SkipIfShort(t)
	t.Parallel()
	return &fixture{harness.StartReleasedCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl", "nl/rtm"}, FeatureLevel: entry.FeatureLevelInitial}), t}
}

func startFixtureWith(t *testing.T, options devcluster.Options) *fixture {
	testutil.SkipIfShort(t)
	t.Parallel()
	return &fixture{harness.StartCluster(t, options), t}
}

func (f *fixture) getKeyPath(name string) string {
	return filepath.Join(filepath.Dir(f.ConfigPath), name+".key")
}

// getSigner generates the key on first use.
func (f *fixture) getSigner(name string) *entry.Signer {
	if signer, err := client.LoadKey(f.getKeyPath(name)); err == nil {
		return signer
	}
	f.MustRun("", "key", "generate", f.getKeyPath(name))
	return testutil.Must(client.LoadKey(f.getKeyPath(name)))
}

func (f *fixture) getKey(name string) string { return f.getSigner(name).GetPublicKey().String() }

func (f *fixture) runAs(name string, arguments ...string) harness.Result {
	f.t.Helper()
	return f.Run(harness.FormatEvents("box", 1), append(arguments, "--key-file", f.getKeyPath(name))...)
}

func (f *fixture) runAsRoot(arguments ...string) {
	f.t.Helper()
	f.MustRun("", "submit", f.signAsRoot(arguments...))
}

// signAsRoot returns the path of the signed proposal.
func (f *fixture) signAsRoot(arguments ...string) string {
	f.t.Helper()
	path := filepath.Join(f.t.TempDir(), "proposal.json")
	f.MustRun("", append(arguments, "--prepare", path)...)
	f.runAs("root-1", "sign", path).RequireExitCode(f.t, 0)
	f.runAs("root-2", "sign", path).RequireExitCode(f.t, 0)
	return path
}

// issueGrant returns the position in the last receipt.
func (f *fixture) issueGrant(issuer, pattern, holder, permissions string, flags ...string) uint64 {
	f.t.Helper()
	arguments := append([]string{"grant", pattern, "--public-key", f.getKey(holder), "--allow", permissions}, flags...)
	if !slices.Contains(flags, "--subject") {
		arguments = append(arguments, "--subject", holder)
	}
	lines := harness.DecodeLines[harness.ResultLine](f.t, f.runAs(issuer, arguments...).RequireExitCode(f.t, 0))
	return lines[len(lines)-1].Position
}

// appendEvent returns the grant under which the event was saved.
func (f *fixture) appendEvent(name string, shard entry.ShardName) uint64 {
	f.t.Helper()
	line := harness.DecodeLine[harness.ResultLine](f.t, f.runAs(name, "append", string(shard)).RequireExitCode(f.t, 0))
	return testutil.Must(f.Client.GetRecord(harness.NewContext(f.t), shard, line.Position)).Entry.Grant
}

func (f *fixture) requireGrantUsed(name string, expected uint64) {
	f.t.Helper()
	if actual := f.appendEvent(name, "nl"); actual != expected {
		f.t.Fatalf("%s signed under grant %d of nl, expected %d", name, actual, expected)
	}
}

func (f *fixture) requireRefusal(expectedText, name string, arguments ...string) {
	f.t.Helper()
	if result := f.runAs(name, arguments...).RequireExitCode(f.t, exitRefused); !strings.Contains(result.Stdout, expectedText) {
		f.t.Fatalf("expected %q in the refusal: %s", expectedText, result)
	}
}
