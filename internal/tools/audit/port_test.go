package audit_test

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

var brokerGrant = entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1}

func TestHistoryProofOfAPortHasBothShardsAndInheritedRotations(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.StartWithoutShards(t, 3)
	country := cluster.CreateShard("nl")
	broker := country.Admin.Delegate(brokerGrant)
	scanner := broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
	scanner.AppendEvent("scan", "box", "before the split")
	broker.Rotate(broker, logtest.NewSigner("second broker key"))
	broker.Rotate(scanner, logtest.NewSigner("second scanner key"))
	country.OpenPort("nl/ams")
	port := cluster.ServeLog(country.OpenPort("nl/rtm"))
	inherited := port.GetInheritedWriter(scanner)
	position := inherited.AppendEvent("scan", "box", "after the split")
	inherited.Rotate(inherited, logtest.NewSigner("third scanner key"))
	inherited.AppendEvent("scan", "box", "after a rotation")
	port.Admin.Revoke(port.GetInheritedWriter(broker))
	port.AppendCheckpoint()
	port.AppendCheckpoint()

	source := &audit.ClusterSource{Client: cluster.NewClient(cluster.Country.AdminSigner), Shard: port.Name, Trust: audittest.NewTrust(port), Logger: slog.Default()}
	result := testutil.Must(requireProvedPayloads(t, source, "box", "before the split", "after the split", "after a rotation").Verify(source.Trust))
	if issuer := result.Events[1].Authority[1]; result.Coverage != verifier.CoverageComplete || issuer.PublicKey != broker.Signers[0].GetPublicKey() {
		t.Errorf("coverage is %s and the issuer is %+v, expected a complete history and the broker's second key", result.Coverage, issuer)
	}
	requireProvedPayloads(t, source, "absent")
	source.Trust.AllowPortOnly = true
	requireProvedPayloads(t, source, "box", "after the split", "after a rotation")

	record := testutil.Must(source.Client.GetRecords(t.Context(), port.Name, position))[0]
	testutil.RequireNoError(t, new(client.GrantCache).DescribeRecord(t.Context(), source.Client, port.Name, &record))
	if expected := port.GetVerdict(position); record.Subject != expected.Subject || len(record.Issuers) != 3 || [3]entry.Issuer(record.Issuers) != [3]entry.Issuer(expected.Issuers) {
		t.Errorf("record has subject %q and issuers %v, expected those of the verdict %+v", record.Subject, record.Issuers, expected)
	}
}

func TestAuditSelectsEntriesBelowAnInheritedGrant(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountry(t, "nl").CreateShard("nl")
	broker, unused := country.Admin.Delegate(brokerGrant), country.AddWriter("unused", entry.PermissionAppend)
	scanner := broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
	port := country.OpenPort("nl/rtm")
	port.GetInheritedWriter(scanner).AppendEvent("scan", "box", "selected")
	port.AppendCheckpoint()
	port.Admin.AppendEvent("scan", "box", "not selected")
	port.GetInheritedWriter(scanner).AppendEvent("scan", "box", "selected")
	for original, expectedCount := range map[*logtest.Writer]int{broker: 2, unused: 0} {
		matchCount := 0
		report, err := audit.Run(t.Context(), audittest.NewSource(port), audit.Options{
			Filter: audit.Filter{Grant: &port.GetInheritedWriter(original).Grant}, OnMatch: func(audit.Match) error { matchCount++; return nil },
		})
		if requirePassed(t, report, err); matchCount != expectedCount {
			t.Errorf("the country's grant %d has %d entries in the port, expected %d", original.Grant, matchCount, expectedCount)
		}
	}
}

func TestAuditFindsAnImportUnderAHeadWithoutAMajority(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountry(t, "nl").CreateShard("nl")
	port := country.CreatePendingPort("nl/rtm")
	source := country.AppendSplit(port)
	source.Head.Signatures = source.Head.Signatures[:1]
	port.AppendInherited(testutil.Must(verifier.BuildInheritance(source))...)
	requireFailureAt(t, "head with one signature", runAudit(t, audittest.NewSource(port), audit.Options{}), 2)
}

func TestAuditOfAGrantHasItsRevocationsAndFindsAnInheritedCreator(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountry(t, "nl").CreateShard("nl")
	original, stranger := country.Admin.Delegate(brokerGrant), country.AddWriter("stranger", entry.PermissionAppend)
	port := country.OpenPort("nl/rtm")
	broker, openedAt := port.GetInheritedWriter(original), port.GetPosition()
	port.AppendData(broker.SignRevocation(logtest.NewSigner("scanner").GetPublicKey()).Encode())
	port.Admin.AppendEvent("scan", "box", "")
	for grant, expected := range map[uint64][]uint64{broker.Grant: {openedAt + 1}, entry.GenesisPosition: {openedAt + 1, openedAt + 2}, port.GetInheritedWriter(stranger).Grant: nil} {
		var actual []uint64
		report, err := audit.Run(t.Context(), audittest.NewSource(port), audit.Options{
			Filter: audit.Filter{Grant: &grant}, OnMatch: func(match audit.Match) error { actual = append(actual, match.Position); return nil },
		})
		if requirePassed(t, report, err); !slices.Equal(actual, expected) {
			t.Errorf("the trail of grant %d is %v, expected %v", grant, actual, expected)
		}
	}
}
