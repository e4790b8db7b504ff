package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestSignShowsOnlyAShardNameThatTheSignatureBinds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	_, key := generateKey(t)
	path := filepath.Join(t.TempDir(), "proposal.json")
	cluster.MustRun("", "rotate", "nl/_registry", "--grant", "1", "--new-public-key", key, "--prepare", path)
	if result := cluster.MustRun("", "sign", path, "--dry-run"); !strings.Contains(result.Stdout, "nl/_registry") {
		t.Errorf("expected the shard's name: %s", result)
	}

	renamed := strings.Replace(string(testutil.Must(os.ReadFile(path))), "nl/_registry", "nl/rtm", 1)
	testutil.RequireNoError(t, os.WriteFile(path, []byte(renamed), 0o600))
	cluster.Run("", "sign", path, "--key-file", cluster.RootKeyPaths[0]).RequireExitCode(t, 5)

	var members map[string]any
	testutil.RequireNoError(t, json.Unmarshal([]byte(renamed), &members))
	delete(members, "geneses")
	testutil.RequireNoError(t, os.WriteFile(path, testutil.Must(json.Marshal(members)), 0o600))
	if result := cluster.MustRun("", "sign", path, "--key-file", cluster.RootKeyPaths[0]); strings.Contains(result.Stdout, "nl/rtm") {
		t.Errorf("expected no name for a file without the genesis: %s", result)
	}
}

func TestKeyWithoutAGrantCannotVoidAPreparedEndorsement(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	keyPath, _ := generateKey(t)
	path := filepath.Join(t.TempDir(), "proposal.json")
	cluster.MustRun("", "shard", "endorse", "nl/_registry", "--prepare", path)
	cluster.MustRun("", "checkpoint", "nl/_registry", "--key-file", keyPath)
	for _, rootKeyPath := range cluster.RootKeyPaths[:2] {
		cluster.MustRun("", "sign", path, "--key-file", rootKeyPath)
	}
	cluster.MustRun("", "submit", path)
}
