package upgrade

import (
	"encoding/json"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const movedRegistryArchive = "testdata/85b67b10b040-registry-move.zip"

// requireUnendorsed returns the digest that a refusal of an unendorsed registry names.
func requireUnendorsed(t *testing.T, result harness.Result) string {
	t.Helper()
	match := regexp.MustCompile(`([0-9a-f]{64})\\?" to trusted_replica_sets`).FindStringSubmatch(result.Stdout + result.Stderr)
	if result.ExitCode != 5 || match == nil {
		t.Fatalf("expected the refusal of an unendorsed replica set: %s", result)
	}
	return match[1]
}

// setTrustedSets edits a trust file or a node's configuration.
func setTrustedSets(t *testing.T, path string, digests ...string) {
	var members map[string]any
	testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile(path)), &members))
	if members["trusted_replica_sets"] = digests; len(digests) == 0 {
		delete(members, "trusted_replica_sets")
	}
	testutil.RequireNoError(t, os.WriteFile(path, testutil.Must(json.Marshal(members)), 0o600))
}

func TestReleasedFilesOfAMovedRegistryNeedATrustedSet(t *testing.T) {
	r := extractArchive(t, movedRegistryArchive)
	for _, arguments := range [][]string{
		{"verify", r.getPath("kept.proof")}, {"audit", "--export", r.getPath("export")}, {"fsck", "--backup", r.getPath("backup"), "--trust", r.TrustPath},
	} {
		setTrustedSets(t, r.TrustPath)
		setTrustedSets(t, r.TrustPath, requireUnendorsed(t, r.Run("", arguments...)))
		r.MustRun("", arguments...)
	}
}

func TestFsckReportsNoDamageInAnIntactBackupOfAMovedRegistry(t *testing.T) {
	r := extractArchive(t, movedRegistryArchive)
	result := r.Run("", "fsck", "--backup", r.getPath("backup"))
	requireUnendorsed(t, result)
	if output := result.Stdout + result.Stderr; strings.Contains(output, "damaged") || !strings.Contains(output, "--trust") {
		t.Fatalf("expected a refusal that names --trust and no damage: %s", result)
	}
	testutil.RequireNoError(t, os.Remove(r.getPath("backup", "heads", "nl.rtm.head")))
	if result := r.Run("", "fsck", "--backup", r.getPath("backup")).RequireExitCode(t, 5); !strings.Contains(result.Stderr, "damaged") {
		t.Fatalf("expected a report of damage: %s", result)
	}
}

func TestRootKeysEndorseAReleasedMoveOfTheRegistry(t *testing.T) {
	r := extractArchive(t, movedRegistryArchive)
	r.MustStart(r.Nodes...)
	setTrustedSets(t, r.TrustPath, requireUnendorsed(t, r.Run("", "read", "nl/rtm")))
	r.MustRun("", "backup", "nl/*", t.TempDir())
	r.MustRun("", "upgrade", "migrate", "nl")
	r.MustRun("", "status", "--wait", "--timeout", harness.Timeout.String())
	proposalPath := r.getPath("endorsement.json")
	r.MustRun("", "shard", "endorse", "nl/_registry", "--prepare", proposalPath)
	for _, keyPath := range r.RootKeyPaths[:2] {
		r.MustRun("", "sign", proposalPath, "--key-file", keyPath)
	}
	r.MustRun("", "submit", proposalPath)

	setTrustedSets(t, r.TrustPath)
	r.Nodes[0].Stop()
	testutil.RequireNoError(t, r.Nodes[0].Wipe())
	r.MustStart(r.Nodes[0])
	r.MustRun("", "status", "--wait", "--timeout", harness.Timeout.String())
	r.MustRun("", "verify", r.getPath("receipts.jsonl"))
	r.MustRun("", "export", "nl/rtm", r.getPath("export"))
	r.MustRun("", "audit", "--export", r.getPath("export"))
	r.MustRun("", "backup", "nl/*", r.getPath("backup"))
	r.MustRun("", "fsck", "--backup", r.getPath("backup"))
}

func TestReleasedBackupOfAMovedRegistryIsRestoredWithATrustedSet(t *testing.T) {
	r := extractArchive(t, movedRegistryArchive)
	for _, process := range r.Nodes {
		testutil.RequireNoError(t, process.Wipe())
	}
	digest := requireUnendorsed(t, harness.Run(t, "", "restore", "nl/*", r.getPath("backup"), "--config", r.getNodePath(r.Nodes[0], provision.NodeConfigFileName)))
	setTrustedSets(t, r.TrustPath, digest)
	for _, process := range r.Nodes {
		setTrustedSets(t, r.getNodePath(process, provision.NodeConfigFileName), digest)
	}
	r.runOnNode(r.Nodes[0], "restore", "nl/*", r.getPath("backup"))
	r.MustStart(r.Nodes...)
	harness.WaitUntil(t, "the country recovers", func() bool {
		return r.Run("", "recover", "nl/*", "--head", r.getPath("backup", "heads")).ExitCode == 0
	})
	r.MustRun("", "verify", r.getPath("receipts.jsonl"))
	r.MustRun(harness.FormatEvents("later", 1), "append", "nl/rtm")
}
