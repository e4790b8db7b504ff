package split

import (
	"fmt"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestPortOpensUnderLoadWhileTheCountrysLeaderIsKilled(t *testing.T) {
	checkOpeningUnderLoad(t, country, func(f *fixture) bool { return len(f.listSplitPositions()) > 0 })
}

func TestPortOpensUnderLoadWhileItsLeaderIsKilled(t *testing.T) {
	checkOpeningUnderLoad(t, port, func(f *fixture) bool {
		// Position 2 is the first of the import.
		_, _, err := f.Client.GetHead(harness.NewContext(t), port, 2)
		return err == nil
	})
}

// checkOpeningUnderLoad opens a port with 20,000 grants. Once isDue, it kills the leader of failingShard and revokes a broker.
func checkOpeningUnderLoad(t *testing.T, failingShard entry.ShardName, isDue func(*fixture) bool) {
	const grantCount = 20_000
	f := startFixture(t, devcluster.Options{})
	broker, revokedBroker := f.addKey(f.Client, "broker", 1), f.addKey(f.Client, "revoked broker", 1)
	issuer := broker.NewWriter(country, client.WriterOptions{Timeout: harness.Timeout})
	defer issuer.Close()
	for index := range grantCount {
		grant := &entry.Grant{PublicKey: entry.GenerateSigner().GetPublicKey(), Subject: fmt.Sprint("device ", index), Permissions: entry.PermissionAppend}
		testutil.RequireNoError(t, issuer.AppendEntryAsync(t.Context(), entry.Entry{Kind: entry.KindGrant, NewGrant: grant}, func(client.Result) {}))
	}
	testutil.RequireNoError(t, issuer.Flush(t.Context()))
	revokedLoad := f.startLoad("revoked", f.addKey(revokedBroker, "revoked scanner", 0))
	loads := []*portLoad{f.startLoad("broker", broker), f.startLoad("scanner", f.addKey(broker, "scanner", 0))}
	for _, load := range append(loads, revokedLoad) {
		load.waitForResult(t, isSavedIn(country))
	}

	var command sync.WaitGroup
	var creation harness.Result
	command.Go(func() { creation = f.Run("", "shard", "create", "NLAMS") })
	harness.WaitUntil(t, "the fault is due", func() bool { return isDue(f) })
	leader := f.MustFindLeader(failingShard)
	leader.Kill()
	loads = append(loads, f.startLoad("late", f.Client))
	f.MustRun("", "revoke", "nl/*", "--public-key", formatKey(revokedBroker))
	revokedBy := testutil.Must(f.Client.GetConfirmedHead(harness.NewContext(t), port, 0)).Size
	for _, load := range loads {
		load.waitForResult(t, isSavedIn(port))
	}
	revokedLoad.waitForResult(t, func(result client.Result) bool { return result.Outcome == client.Refused })
	// The command waits for every replica.
	f.MustStart(leader)
	command.Wait()
	creation.RequireExitCode(t, 0)

	f.checkLoads(append(loads, revokedLoad)...)
	for _, load := range loads {
		load.requireNoFailure(t)
	}
	for _, result := range revokedLoad.results {
		if result.Receipt.Shard == port && result.Receipt.Position > revokedBy {
			t.Fatalf("the revoked broker's scanner has receipt %+v, after the revocation by position %d", result.Receipt, revokedBy)
		}
	}
	state, childCount := testutil.Must(f.Client.GetVerifier(harness.NewContext(t), port)), 0
	brokerGrant := state.ListGrantsOf(broker.GetSigner().GetPublicKey())[0]
	for _, grant := range state.ListGrants() {
		if grant.Parent == brokerGrant.Position && grant.IsLive(state.GetTimestamp()) {
			childCount++
		}
	}
	if childCount != grantCount+1 {
		t.Errorf("the broker has %d live children in the port, expected %d", childCount, grantCount+1)
	}
}
