package split

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const (
	country entry.ShardName = "nl"
	port    entry.ShardName = "nl/ams"
)

func TestMain(m *testing.M) { harness.Main(m) }

// fixture is a country whose only data shard is its own.
type fixture struct {
	*harness.Cluster
	t *testing.T
}

// startFixture uses the latest release if options has a feature level. The test must then upgrade the cluster.
func startFixture(t *testing.T, options devcluster.Options) *fixture {
	testutil.SkipIfShort(t)
	t.Parallel()
	options.Shards = []entry.ShardName{country}
	if options.FeatureLevel != 0 {
		return &fixture{harness.StartReleasedCluster(t, options), t}
	}
	return &fixture{harness.StartCluster(t, options), t}
}

// startSeparatedFixture also returns the only node of the country's shard, and a node without a replica.
func startSeparatedFixture(t *testing.T) (f *fixture, countryNode, spareNode *devcluster.Process) {
	f = startFixture(t, devcluster.Options{NodeCount: 3, ReplicaCount: 1})
	countryNode, registryNode := f.MustFindLeader(country), f.MustFindLeader("nl/_registry")
	if countryNode == registryNode {
		t.Fatalf("node %s has both the registry and nl", countryNode.Name)
	}
	return f, countryNode, f.Nodes[slices.IndexFunc(f.Nodes, func(node *devcluster.Process) bool { return node != countryNode && node != registryNode })]
}

// addKey returns the client of a new key, to which issuer has given a grant in the country's shard.
func (f *fixture) addKey(issuer *client.Client, subject string, depth uint8) *client.Client {
	holder := testutil.Must(f.Client.WithKey(entry.GenerateSigner()))
	f.t.Cleanup(holder.Close)
	grant := entry.Grant{PublicKey: holder.GetSigner().GetPublicKey(), Subject: subject, Permissions: entry.PermissionAppend, Depth: depth}
	if depth > 0 {
		grant.Permissions |= entry.PermissionGrant
	}
	testutil.RequireNoError(f.t, issuer.Grant(harness.NewContext(f.t), country, grant)[0].Err)
	return holder
}

func formatKey(holder *client.Client) string { return holder.GetSigner().GetPublicKey().String() }

// planPort returns the changes of the registry entry with which `shard create` starts.
func (f *fixture) planPort(nodes ...*devcluster.Process) (entry.CreateShard, entry.PlanSplit) {
	ctx, signer := harness.NewContext(f.t), f.Client.GetSigner()
	registry := testutil.Must(f.Client.GetVerifier(ctx, "nl/_registry"))
	root, _ := registry.GetGrant(entry.RootGrant)
	genesis, portID, err := entry.BuildGenesis(entry.Genesis{
		Name: port, Roots: root.Roots, Creator: registry.ListGrantsOf(signer.GetPublicKey())[0].Grant, Predecessor: testutil.Must(f.Client.GetShardID(ctx, country)),
		ProvesFacts: registry.GetRegistry().GetFeatureLevel() >= entry.FeatureLevelProvedFacts, HasHoldRule: registry.HasHoldRule(),
	}, signer)
	testutil.RequireNoError(f.t, err)
	creation := entry.CreateShard{Genesis: genesis}
	for _, process := range nodes {
		node, _ := registry.GetRegistry().FindNodeByName(process.Name)
		creation.Nodes = append(creation.Nodes, node.Number)
	}
	return creation, testutil.Must(f.Client.PlanSplit(ctx, port, portID))
}

// planPortWithRefusedSplit is planPort for a split with a used sequence number, as a command below feature level 3 could plan it.
func (f *fixture) planPortWithRefusedSplit() (entry.CreateShard, entry.PlanSplit) {
	creation, plan := f.planPort(f.Nodes...)
	ctx := harness.NewContext(f.t)
	state, split := testutil.Must(f.Client.GetConfirmedVerifier(ctx, country)), testutil.Must(entry.Decode(plan.Entry))
	stream, _ := state.GetStream(split.Grant, 0)
	split.Sequence, split.Signatures = stream.LastSequence+1, nil
	conflicting := split.DeriveFallback()
	for _, signed := range []*entry.Entry{split, &conflicting} {
		signed.Sign(state.GetShardID(), f.Client.GetSigner())
	}
	testutil.RequireNoError(f.t, f.Client.Submit(ctx, country, conflicting.Encode())[0].Err)
	plan.Entry = split.Encode()
	return creation, plan
}

func (f *fixture) configureRegistry(changes ...entry.Change) {
	testutil.Must(f.Client.Configure(harness.NewContext(f.t), "nl", changes...))
}

// listSplitPositions returns the positions of the splits in the country's shard.
func (f *fixture) listSplitPositions() (positions []uint64) {
	for list, err := range f.Client.FindPositions(harness.NewContext(f.t), country, client.Query{Kind: entry.KindSplit}) {
		testutil.RequireNoError(f.t, err)
		positions = append(positions, list.Positions...)
	}
	return positions
}

func (f *fixture) getSplitPosition() uint64 {
	positions := f.listSplitPositions()
	if len(positions) != 1 {
		f.t.Fatalf("nl has splits at positions %v, expected one", positions)
	}
	return positions[0]
}

func (f *fixture) waitUntilOpen() {
	harness.WaitUntil(f.t, "the port is open", func() bool {
		shard, err := f.Client.ResolveWriteShard(harness.NewContext(f.t), port)
		return err == nil && shard == port
	})
}

func (f *fixture) getKeyPath(name string) string {
	return filepath.Join(filepath.Dir(f.ConfigPath), name+".key")
}

// runAsRoots runs a command whose entries the named keys sign.
func (f *fixture) runAsRoots(keyNames []string, arguments ...string) harness.Result {
	return f.Run("", "submit", f.prepareAsRoots(keyNames, arguments...))
}

// prepareAsRoots returns the path of the command's proposal, which the named keys have signed.
func (f *fixture) prepareAsRoots(keyNames []string, arguments ...string) string {
	path := filepath.Join(f.t.TempDir(), "proposal.json")
	f.MustRun("", append(arguments, "--prepare", path)...)
	for _, name := range keyNames {
		f.MustRun("", "sign", path, "--key-file", f.getKeyPath(name))
	}
	return path
}

func (f *fixture) openWriter(holder *client.Client) *client.Writer {
	writer := holder.NewWriter(port, client.WriterOptions{Timeout: harness.Timeout, MaxPendingEntries: 64})
	f.t.Cleanup(writer.Close)
	return writer
}

func (f *fixture) requireSavedIn(expected entry.ShardName, writer *client.Writer) {
	f.t.Helper()
	if receipt, err := writer.Append(harness.NewContext(f.t), newEvent("box")); err != nil || receipt.Shard != expected {
		f.t.Fatalf("Append returned %+v, %v; expected a receipt of %s", receipt, err, expected)
	}
}

func newEvent(key string) entry.Event { return entry.NewEvent("scanned", []byte(key), nil) }

// portLoad pipelines events with distinct keys through one Writer of the port. Every third has a condition that holds.
type portLoad struct {
	name string
	stop func()

	mutex   sync.Mutex
	results []client.Result
}

func (l *portLoad) formatKey(index int) string { return fmt.Sprintf("%s-%d", l.name, index) }

func (f *fixture) startLoad(name string, holder *client.Client) *portLoad {
	const appendInterval = 10 * time.Millisecond
	ctx, cancel := context.WithCancel(f.t.Context())
	load, writer := &portLoad{name: name}, f.openWriter(holder)
	addResult := func(result client.Result) {
		load.mutex.Lock()
		defer load.mutex.Unlock()
		load.results = append(load.results, result)
	}
	var appender sync.WaitGroup
	appender.Go(func() {
		var err error
		for index := 0; ctx.Err() == nil && err == nil; index++ {
			if events := []entry.Event{newEvent(load.formatKey(index))}; index%3 == 0 {
				err = writer.AppendIfAsync(f.t.Context(), 0, events, addResult)
			} else {
				err = writer.AppendAsync(f.t.Context(), events, addResult)
			}
			if index%4 == 0 {
				time.Sleep(appendInterval)
			}
		}
	})
	load.stop = func() {
		cancel()
		appender.Wait()
		testutil.RequireNoError(f.t, writer.Flush(f.t.Context()))
	}
	return load
}

// waitForResult returns once the load's latest result matches. It ends the test at any other failure.
func (l *portLoad) waitForResult(t *testing.T, matches func(client.Result) bool) {
	t.Helper()
	harness.WaitUntil(t, "load "+l.name+" has the expected result", func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if len(l.results) == 0 {
			return false
		}
		latest := l.results[len(l.results)-1]
		if !matches(latest) {
			testutil.RequireNoError(t, latest.Err)
		}
		return matches(latest)
	})
}

func isSavedIn(shard entry.ShardName) func(client.Result) bool {
	return func(result client.Result) bool { return result.Receipt.Shard == shard }
}

// checkLoads stops loads. The logs must hold exactly their saved events, once each, in call order, and in the country's shard only before the split.
func (f *fixture) checkLoads(loads ...*portLoad) {
	for _, load := range loads {
		load.stop()
	}
	receipts, splitPosition := map[string]client.Receipt{}, f.getSplitPosition()
	for _, shard := range []entry.ShardName{country, port} {
		for _, record := range f.ReadLog(shard) {
			for _, event := range record.Events {
				if earlier, found := receipts[event.Key]; found || record.Rejected != "" || shard == country && record.Position > splitPosition {
					f.t.Fatalf("record %+v of %s is rejected, repeats %+v or follows the split at %d", record, shard, earlier, splitPosition)
				}
				receipts[event.Key] = client.Receipt{Shard: shard, Position: record.Position, ChainHash: record.ChainHash}
			}
		}
	}
	for _, load := range loads {
		var previous client.Receipt
		for index, result := range load.results {
			receipt := receipts[load.formatKey(index)]
			if result.Outcome == client.Unknown || result.Receipt != receipt {
				f.t.Fatalf("event %s has result %+v, and the logs have it at %+v", load.formatKey(index), result, receipt)
			}
			if result.Outcome == client.Refused {
				continue
			}
			if receipt.Shard < previous.Shard || receipt.Shard == previous.Shard && receipt.Position <= previous.Position {
				f.t.Fatalf("event %s is at %+v, before its predecessor at %+v", load.formatKey(index), receipt, previous)
			}
			previous = receipt
		}
	}
}

func (l *portLoad) requireNoFailure(t *testing.T) {
	for index, result := range l.results {
		if result.Err != nil {
			t.Fatalf("event %s failed: %v", l.formatKey(index), result.Err)
		}
	}
}
