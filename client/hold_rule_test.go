package client_test

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// appendPlainReleases appends one under each of writers, under the root keys, and under a new grant.
func appendPlainReleases(log *logtest.Log, writers ...*logtest.Writer) {
	newWriter := log.AddWriter(fmt.Sprint("carrier-", log.GetPosition()), entry.PermissionAppend)
	for _, writer := range append(writers, log.Root, newWriter) {
		writer.AppendEvent("released", "box", "")
	}
}

// requireHistoryMatchesVerdicts returns the number of plain releases in log that lift no hold.
func requireHistoryMatchesVerdicts(t *testing.T, cluster *fakecluster.Cluster, log *logtest.Log) (lackingCount int) {
	reader := cluster.NewClient(cluster.Country.AdminSigner)
	var grants client.GrantCache
	for record, err := range grants.DescribeRecords(t.Context(), reader, log.Name, reader.FindRecords(t.Context(), log.Name, client.Query{Key: []byte("box")})) {
		testutil.RequireNoError(t, err)
		requireEqual(t, fmt.Sprintf("LacksHoldPermission at position %d of %s", record.Position, log.Name), record.LacksHoldPermission, log.GetVerdict(record.Position).LacksHoldPermission)
		if record.LacksHoldPermission {
			lackingCount++
		}
	}
	return lackingCount
}

func TestHistoryHasTheHoldPermissionOfEachVerdict(t *testing.T) {
	t.Parallel()
	// The counts are those of the country's shard and of the port.
	for start, expectedCounts := range map[string][2]int{"never": {0, 0}, "in the genesis": {4, 4}, "before the split": {2, 4}, "after the split": {0, 2}} {
		t.Run(start, func(t *testing.T) {
			cluster := fakecluster.StartWithoutShards(t, 1)
			if cluster.Country.ProvesFacts = true; start == "in the genesis" {
				cluster.Country.Registry.StartHoldRule(cluster.Country.Registry.Admin)
				cluster.Country.HasHoldRule = true
			}
			country := cluster.CreateShard("nl")
			country.Admin.AppendEvent("scan", "offsets the positions", "")
			carrier := country.AddWriter("carrier", entry.PermissionAppend)
			inspector := country.AddWriter("inspector", entry.PermissionAppend|country.CopyVerifier().ListGrants()[0].Permissions&entry.PermissionHold)
			appendPlainReleases(country, carrier, inspector)
			if start == "before the split" {
				country.StartHoldRule(country.Admin, inspector)
			}
			appendPlainReleases(country, carrier, inspector)

			port := country.CreatePendingPort("nl/rtm")
			proposed := testutil.Must(verifier.BuildInheritance(country.AppendSplit(port)))
			port.AppendInherited(proposed[:3]...) // This import is abandoned.
			port.AppendInherited(proposed...)
			carrier, inspector = port.GetInheritedWriter(carrier), port.GetInheritedWriter(inspector)
			appendPlainReleases(cluster.ServeLog(port), carrier, inspector)
			if start == "after the split" {
				port.StartHoldRule(port.Admin, inspector)
			}
			appendPlainReleases(port, carrier, inspector)
			counts := [2]int{requireHistoryMatchesVerdicts(t, cluster, country), requireHistoryMatchesVerdicts(t, cluster, port)}
			requireEqual(t, "counts of releases that lift no hold", counts, expectedCounts)
		})
	}
}

func TestGrantCacheFindsAHoldRuleThatFollowsItsLastSearch(t *testing.T) {
	f := newFixture(t, 1)
	var grants client.GrantCache
	for _, hasRule := range []bool{false, true} {
		if hasRule {
			f.Log.StartHoldRule()
		}
		record := testutil.Must(f.client.GetRecord(t.Context(), shard, f.scanner.AppendEvent("release", "box", "")))
		testutil.RequireNoError(t, grants.DescribeRecord(t.Context(), f.client, shard, &record))
		requireEqual(t, "LacksHoldPermission", record.LacksHoldPermission, hasRule)
	}
}

func TestWriterSignsHoldsAndReleasesUnderAGrantWithThePermission(t *testing.T) {
	f := newFixture(t, 1)
	first, second := f.Log.AddWriter("officer", entry.PermissionAppend), f.Log.AddWriter("officer", entry.PermissionAppend)
	writer := f.NewClient(first.Signers[0]).NewWriter(shard, client.WriterOptions{})
	defer writer.Close()
	requireEqual(t, "grant before the rule", f.appendType(writer, "customs_hold").Grant, first.Grant)
	// The writer learns of the rule from the shard's refusal.
	f.Log.StartHoldRule(f.Log.Admin, second)
	for _, eventType := range []string{"customs_hold", "gate_in", "released", "gate_out", "customs_release.vet"} {
		expected := second.Grant
		if eventType == "gate_in" || eventType == "gate_out" {
			expected = first.Grant
		}
		requireEqual(t, "grant of "+eventType, f.appendType(writer, eventType).Grant, expected)
	}
}

func TestRunningWriterSignsAPlainReleaseUnderAGrantThatHasGainedThePermission(t *testing.T) {
	for _, source := range []string{"hold rule", "later grant"} {
		t.Run(source, func(t *testing.T) {
			f := newFixture(t, 1)
			first := f.Log.AddWriter("officer", entry.PermissionAppend)
			var second *logtest.Writer
			if source == "hold rule" {
				second = f.Log.AddWriter("officer", entry.PermissionAppend)
			} else {
				f.Log.StartHoldRule(f.Log.Admin)
			}
			writer := f.NewClient(first.Signers[0]).NewWriter(shard, client.WriterOptions{})
			defer writer.Close()
			f.appendType(writer, "gate_in")
			if source == "hold rule" {
				f.Log.StartHoldRule(f.Log.Admin, second)
			} else {
				second = f.Log.AddWriter("officer", entry.PermissionAppend|entry.PermissionHold)
			}
			var err error
			if grant := f.appendType(writer, "released").Grant; grant != second.Grant {
				err = fmt.Errorf("the release is under grant %d, which lacks the permission; expected grant %d", grant, second.Grant)
			}
			testutil.ExpectFailure(t, "which lacks the permission", err)
			requireEqual(t, "grant of customs_release", f.appendType(writer, "customs_release").Grant, second.Grant)
		})
	}
}

func TestWriterWithoutThePermissionLosesOnlyItsHold(t *testing.T) {
	f := newFixture(t, 1)
	writer := f.newWriter(client.WriterOptions{})
	f.appendType(writer, "scan")
	f.Log.StartHoldRule()
	_, err := writer.Append(t.Context(), entry.Event{Type: "customs_release", Key: []byte("container")})
	testutil.RequireCode(t, err, entry.CodeTypeNotAllowed)
	requireEqual(t, "grant of a plain release", f.appendType(writer, "released").Grant, f.scanner.Grant)
}
