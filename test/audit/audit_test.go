package audit

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// auditLine is a line of `audit --json`: a match, or a report with its first failure.
type auditLine struct {
	audit.Counts
	Shard    entry.ShardName `json:"shard"`
	Position uint64          `json:"position"`
	Kind     string          `json:"kind"`
	ErasedBy uint64          `json:"erased_by"`
}

// auditedCluster has a shard with three events by a scanner, and an auditor's key that can only read.
type auditedCluster struct {
	*harness.Cluster
	directory      string
	auditorKeyPath string
	scannerGrant   uint64
	receipts       harness.Result
	positions      []uint64
}

func startAuditedCluster(t *testing.T) *auditedCluster {
	c := &auditedCluster{Cluster: harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/ams", "nl/rtm"}}), directory: t.TempDir()}
	grantKey := func(subject, shards, permissions string) (string, uint64) {
		path := c.getPath(subject + ".key")
		key := harness.DecodeLine[map[string]string](t, c.MustRun("", "key", "generate", path))["public_key"]
		granted := c.MustRun("", "grant", shards, "--public-key", key, "--subject", subject, "--allow", permissions)
		return path, harness.DecodeLines[harness.ResultLine](t, granted)[0].Position
	}
	c.auditorKeyPath, _ = grantKey("auditor", "nl/*", "read")
	var scannerKeyPath string
	scannerKeyPath, c.scannerGrant = grantKey("scanner", "nl/rtm", "append")
	var input strings.Builder
	for i, key := range []string{"MSKU1", "MSKU2", "MSKU1"} {
		fmt.Fprintf(&input, `{"key":%q,"type":"scan","payload":"content-%d"}`+"\n", key, i)
	}
	c.receipts = c.MustRun(input.String(), "append", "nl/rtm", "--key-file", scannerKeyPath)
	for _, receipt := range harness.DecodeLines[harness.ResultLine](t, c.receipts) {
		c.positions = append(c.positions, receipt.Position)
	}
	return c
}

func (c *auditedCluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *auditedCluster) writeFile(t *testing.T, name, content string) string {
	if err := os.WriteFile(c.getPath(name), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return c.getPath(name)
}

func (c *auditedCluster) runAsAuditor(arguments ...string) harness.Result {
	return c.MustRun("", append(arguments, "--key-file", c.auditorKeyPath)...)
}

// runOffline runs a command with the trust file and no configuration.
func (c *auditedCluster) runOffline(t *testing.T, arguments ...string) harness.Result {
	return harness.Run(t, "", append(arguments, "--trust", c.TrustPath, "--config", c.getPath("absent.json"))...)
}

func (c *auditedCluster) eraseAndCompact(t *testing.T, key string) uint64 {
	tombstone := harness.DecodeLine[harness.ResultLine](t, c.MustRun("", "erase", "nl/rtm", "--key", key))
	c.MustRun("", "compact", "nl/rtm")
	return tombstone.Position
}

func requireOutput(t *testing.T, result harness.Result, expectedParts ...string) {
	t.Helper()
	for _, part := range expectedParts {
		if !strings.Contains(result.RequireExitCode(t, 0).Stdout, part) {
			t.Fatalf("output lacks %q: %s", part, result)
		}
	}
}

func TestReaderProvesEntriesAndReceiptsThatVerifyOffline(t *testing.T) {
	c := startAuditedCluster(t)
	proofPath, receiptsPath := c.getPath("proof.json"), c.writeFile(t, "receipts.jsonl", c.receipts.Stdout)
	c.runAsAuditor("prove", "nl/rtm", fmt.Sprint(c.positions[0]), "--output", proofPath)
	requireOutput(t, c.runOffline(t, "verify", proofPath, "--receipt", receiptsPath), "content-0", `"scanner"`, "root keys", "matches the receipt")
	requireOutput(t, c.runAsAuditor("verify", receiptsPath), `"receipt_count":3`)

	wrongReceiptPath := c.writeFile(t, "wrong.jsonl", fmt.Sprintf(`{"shard":"nl/rtm","position":%d,"chain_hash":"%s"}`, c.positions[0], entry.Hash{1}))
	c.runOffline(t, "verify", proofPath, "--receipt", wrongReceiptPath).RequireExitCode(t, 5)
	c.Run("", "verify", wrongReceiptPath).RequireExitCode(t, 5)
	c.runOffline(t, "verify", proofPath, "--min-witnesses", "1").RequireExitCode(t, 5)
	c.Run("", "prove", "nl/rtm", "1000", "--output", proofPath).RequireExitCode(t, 3)

	c.runAsAuditor("prove", "nl/rtm", fmt.Sprint(c.positions[0]), "--output", proofPath, "--omit-content")
	requireOutput(t, c.runOffline(t, "verify", proofPath, "--json"), `"omitted":true`)

	tombstone := c.eraseAndCompact(t, "MSKU2")
	c.runAsAuditor("prove", "nl/rtm", fmt.Sprint(c.positions[1]), "--output", proofPath)
	requireOutput(t, c.runOffline(t, "verify", proofPath), fmt.Sprint("erased by the tombstone at position ", tombstone), fmt.Sprintf("Position %d: tombstone", tombstone))
}

func TestAuditCountsListsAndLocatesTampering(t *testing.T) {
	c := startAuditedCluster(t)
	checkpoint := harness.DecodeLine[auditLine](t, c.MustRun("", "checkpoint", "nl/rtm")).Position
	c.MustRun(`{"key":"MSKU2","type":"scan","payload":1}`, "append", "nl/ams")
	tombstone := c.eraseAndCompact(t, "MSKU2")
	headPath, exportDirectory := c.getPath("last.head"), c.getPath("export")

	expected := audit.Counts{VerifiedCount: tombstone - 1, ErasedCount: 1, EventCount: 3, ErasedEventCount: 1}
	for _, result := range []harness.Result{
		c.runAsAuditor("audit", "nl/rtm", "--save-head", headPath),
		c.runAsAuditor("export", "nl/rtm", exportDirectory),
		c.runOffline(t, "audit", "--export", exportDirectory, "--head", headPath, "--json").RequireExitCode(t, 0),
	} {
		if counts := harness.DecodeLine[auditLine](t, result).Counts; counts != expected {
			t.Errorf("counts are %+v, expected %+v: %s", counts, expected, result)
		}
	}
	requireOutput(t, c.runAsAuditor("audit", "nl/rtm", "--from-checkpoint", fmt.Sprint(checkpoint)), `"verified_count":2`)
	requireOutput(t, c.runOffline(t, "audit", "--export", exportDirectory, "--from-checkpoint", fmt.Sprint(checkpoint)), ": 2 verified")

	listMatches := func(arguments ...string) []auditLine {
		return slices.DeleteFunc(harness.DecodeLines[auditLine](t, c.runAsAuditor(arguments...)), func(line auditLine) bool { return line.Kind == "" })
	}
	if trail := listMatches("audit", "nl/*", "--key", "MSKU2"); len(trail) != 3 || trail[0].Shard != "nl/ams" || trail[1].ErasedBy != tombstone || trail[2].Kind != "tombstone" {
		t.Errorf("trail is %+v, expected an event in nl/ams, then a stub and its tombstone", trail)
	}
	if written := listMatches("audit", "nl/rtm", "--grant", fmt.Sprint(c.scannerGrant)); len(written) != 3 || written[2].Position != c.positions[2] {
		t.Errorf("entries under the scanner's grant are %+v, expected those at %v", written, c.positions)
	}

	c.MustRun(`{"key":"MSKU3","type":"scan","payload":1}`, "append", "nl/rtm")
	c.runAsAuditor("audit", "nl/rtm", "--head", headPath, "--save-head", headPath)
	c.runOffline(t, "audit", "--export", exportDirectory, "--head", headPath).RequireExitCode(t, 5)

	pagePath := filepath.Join("export", "records", fmt.Sprintf("%020d", 0), fmt.Sprintf("%020d.page", 1))
	page, err := os.ReadFile(c.getPath(pagePath))
	if err != nil {
		t.Fatal(err)
	}
	c.writeFile(t, pagePath, string(bytes.Replace(page, []byte("content-2"), []byte("content-9"), 1)))
	report := harness.DecodeLine[auditLine](t, c.runOffline(t, "audit", "--export", exportDirectory, "--json").RequireExitCode(t, 5))
	if report.Position != c.positions[2] || report.TamperedCount != 1 {
		t.Errorf("report is %+v, expected position %d tampered", report, c.positions[2])
	}
}

func TestAuditRecomputesASnapshotAndFindsAFalseAttestation(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{ViewCount: 2})
	cluster.MustRun(`{"key":"MSKU1","type":"scan","payload":{"holder":"terminal"}}`, "append", "nl/rtm")
	checkpoint := harness.DecodeLine[auditLine](t, cluster.MustRun("", "checkpoint", "nl/rtm", "--wait-attested")).Position
	arguments := []string{"audit", "snapshot", "nl/rtm", fmt.Sprint(checkpoint)}
	if report := harness.DecodeLine[audit.SnapshotReport](t, cluster.MustRun("", arguments...)); len(report.Attestations) != 2 {
		t.Fatalf("report is %+v, expected 2 attestations", report)
	}
	definition := custody.NewDefinition()
	falseAttest := entry.Attest{Checkpoint: checkpoint, ViewName: definition.Name, ViewVersion: definition.Version, ManifestHash: entry.Hash{1}}
	if _, err := cluster.Client.Attest(harness.NewContext(t), "nl/rtm", falseAttest); err != nil {
		t.Fatal(err)
	}
	cluster.Run("", arguments...).RequireExitCode(t, 5)
}
