package upgrade

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// startSpareNode adds node 4 to country, which holds no replica, and runs it with executable.
func startSpareNode(t *testing.T, cluster *harness.Cluster, country, executable string) *devcluster.Process {
	name := country + "-4"
	cluster.MustRun("", "node", "add", country, name, "--address", testutil.Must(cluster.Ports.AllocateAddress()), "--failure-domain", name)
	directory := filepath.Join(cluster.Directory, country, name)
	configPath := filepath.Join(directory, provision.NodeConfigFileName)
	var settings map[string]any
	testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile(configPath)), &settings))
	settings["marker_directory"] = filepath.Join(cluster.MarkerDirectory, name)
	testutil.RequireNoError(t, os.WriteFile(configPath, testutil.Must(json.Marshal(settings)), 0o600))
	spare := &devcluster.Process{Name: name, Command: []string{executable, "serve", "--config", configPath}, LogFile: filepath.Join(directory, "node.log")}
	cluster.Nodes = append(cluster.Nodes, spare)
	cluster.MustStart(spare)
	return spare
}

func TestNodesRefuseAFeatureLevelThatANodeMayNotSupport(t *testing.T) {
	t.Parallel()
	previous := harness.BuildRelease(t, harness.LatestRelease)
	cluster := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelProvedFacts})
	spare := startSpareNode(t, cluster, "nl", previous)
	raiseLevel := func(ctx context.Context) error {
		_, err := cluster.Client.Configure(ctx, "nl", entry.SetFeatureLevel{Level: entry.LatestFeatureLevel})
		return err
	}
	err := raiseLevel(harness.NewContext(t))
	if testutil.RequireCode(t, err, entry.CodeUnsafeChange); !strings.Contains(err.Error(), "node nl-4 supports feature level 4") {
		t.Fatalf("the refusal is %v, expected one that names nl-4", err)
	}

	// The client repeats the entry while a node does not answer, so the call outlasts the upgrade.
	spare.Stop()
	result := make(chan error, 1)
	go func() { result <- raiseLevel(harness.NewContext(t)) }()
	select {
	case err := <-result:
		t.Fatalf("Configure returned %v while nl-4 was stopped", err)
	case <-time.After(time.Second):
	}
	spare.Command[0] = harness.GetExecutable(t)
	cluster.MustStart(spare)
	testutil.RequireNoError(t, <-result)
}
