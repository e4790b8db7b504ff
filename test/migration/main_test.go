package migration

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/migration"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const exitRefused = 3

func TestMain(m *testing.M) { harness.Main(m) }

// fixture is a country with the shards nl and nl/rtm. Keys have names; the operator's is "admin".
type fixture struct {
	*harness.Cluster
	t *testing.T
}

// startFixture starts a country of the latest release at feature level 1, with three nodes.
func startFixture(t *testing.T, replicaCount int) *fixture {
	testutil.SkipIfShort(t)
	t.Parallel()
	options := devcluster.Options{Shards: []entry.ShardName{"nl", "nl/rtm"}, NodeCount: 3, ReplicaCount: replicaCount, FeatureLevel: entry.FeatureLevelInitial}
	return &fixture{harness.StartReleasedCluster(t, options), t}
}

// startFixtureWithSpareNode also returns the node that holds only nl/rtm.
func startFixtureWithSpareNode(t *testing.T) (*fixture, *devcluster.Process) {
	f := startFixture(t, 1)
	registry := testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl"))
	hosts := slices.Concat(registry.ListReplicaNodes("nl"), registry.ListReplicaNodes("nl/_registry"))
	spare := slices.DeleteFunc(registry.ListNodes(), func(node entry.Node) bool { return slices.Contains(hosts, node) })[0]
	if host := registry.ListReplicaNodes("nl/rtm")[0]; host != spare {
		f.MustRun("", "shard", "move", "nl/rtm", "--from", host.Name, "--to", spare.Name)
	}
	return f, f.GetNode(spare.Name)
}

func (f *fixture) getKeyPath(name string) string { return filepath.Join(f.Directory, name+".key") }

// getSigner generates the key on first use.
func (f *fixture) getSigner(name string) *entry.Signer {
	signer, err := client.LoadKey(f.getKeyPath(name))
	if err != nil {
		signer = entry.GenerateSigner()
		testutil.RequireNoError(f.t, client.SaveKey(f.getKeyPath(name), signer))
	}
	return signer
}

func (f *fixture) getKey(name string) string { return f.getSigner(name).GetPublicKey().String() }

func (f *fixture) runAs(name string, arguments ...string) harness.Result {
	f.t.Helper()
	return f.Run(harness.FormatEvents("box", 1), append(arguments, "--key-file", f.getKeyPath(name))...)
}

// issueGrant returns the position in the last receipt.
func (f *fixture) issueGrant(issuer, pattern, holder, permissions string, flags ...string) uint64 {
	f.t.Helper()
	arguments := append([]string{"grant", pattern, "--public-key", f.getKey(holder), "--subject", holder, "--allow", permissions}, flags...)
	lines := harness.DecodeLines[harness.ResultLine](f.t, f.runAs(issuer, arguments...).RequireExitCode(f.t, 0))
	return lines[len(lines)-1].Position
}

// flattenScanners gives each of names a broker with a scanner in source, and that scanner a flattened copy in destination.
func (f *fixture) flattenScanners(source, destination string, names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.issueGrant("admin", source, name+"-broker", "append,read,grant")
		f.issueGrant(name+"-broker", source, name+"-scanner", "append,read")
		f.issueGrant("admin", destination, name+"-scanner", "append,read")
	}
}

// appendEvent returns the grant under which the event was saved.
func (f *fixture) appendEvent(name string, shard entry.ShardName) uint64 {
	f.t.Helper()
	line := harness.DecodeLine[harness.ResultLine](f.t, f.runAs(name, "append", string(shard)).RequireExitCode(f.t, 0))
	return testutil.Must(f.Client.GetRecord(harness.NewContext(f.t), shard, line.Position)).Entry.Grant
}

// requireNoAccess checks that the key called name holds no grant in shard, and neither appends nor reads there.
func (f *fixture) requireNoAccess(name string, shard entry.ShardName) {
	f.t.Helper()
	if grants := testutil.Must(f.Client.ListGrants(harness.NewContext(f.t), shard, f.getSigner(name).GetPublicKey())); len(grants) > 0 {
		f.t.Fatalf("%s holds grant %d of %s, expected none", name, grants[0].Position, shard)
	}
	f.runAs(name, "append", string(shard)).RequireExitCode(f.t, exitRefused)
	if result := f.runAs(name, "read", string(shard)); result.ExitCode == 0 || !strings.Contains(result.Stderr, string(entry.CodePermissionDenied)) {
		f.t.Fatalf("expected permission_denied: %s", result)
	}
}

// revokeDuringOutage revokes the key called name in the country while node is stopped.
func (f *fixture) revokeDuringOutage(node *devcluster.Process, name string) {
	f.t.Helper()
	node.Stop()
	harness.WaitUntil(f.t, "nl has the revocation", func() bool {
		return strings.Contains(f.Run("", "revoke", "nl/*", "--public-key", f.getKey(name), "--timeout", "3s").Stdout, `"outcome":"saved","shard":"nl"`)
	})
	f.MustStart(node)
}

// listEndedGrants returns the grants that result, of `upgrade migrate`, reports for shard, by subject.
func (f *fixture) listEndedGrants(result harness.Result, shard entry.ShardName) map[string]migration.EndedGrant {
	grants := map[string]migration.EndedGrant{}
	for _, line := range harness.DecodeLines[migration.ShardResult](f.t, result) {
		for _, ended := range line.Grants {
			if line.Shard == shard {
				grants[ended.Subject] = ended
			}
		}
	}
	return grants
}
