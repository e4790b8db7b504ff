package split

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestWriterFollowsAPortThatARestoreLosesAndThatOpensAgain(t *testing.T) {
	f, backup := startFixture(t, singleNode), t.TempDir()
	f.MustRun("", "backup", "nl/*", backup)
	f.MustRun("", "shard", "create", "NLAMS")
	busy, idle := f.openWriter(f.Client), f.openWriter(f.Client)
	f.requireSavedIn(port, busy)
	f.requireSavedIn(port, idle)
	node := f.Nodes[0]
	node.Kill()
	testutil.RequireNoError(t, node.Wipe())
	harness.Run(t, "", "restore", "nl/*", backup, "--config", node.Command[slices.Index(node.Command, "--config")+1]).RequireExitCode(t, 0)
	f.MustStart(node)
	f.MustRun("", "recover", "nl/*", "--head", filepath.Join(backup, "heads"))
	f.requireSavedIn(country, busy)
	f.MustRun("", "shard", "create", "NLAMS")
	f.requireSavedIn(port, busy)
	f.requireSavedIn(port, idle)
}

func TestIdleWriterLeavesACountryShardWithoutAMajorityForItsOpenPort(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3})
	writer := f.openWriter(f.Client)
	f.requireSavedIn(country, writer)
	f.MustRun("", "shard", "create", "NLAMS", "--nodes", f.Nodes[0].Name)
	testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl"))
	f.Nodes[1].Kill()
	f.Nodes[2].Kill()
	harness.WaitUntil(t, "the Writer saves in the port", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		receipt, err := writer.Append(ctx, entry.NewEvent("scanned", []byte("box"), nil))
		return err == nil && receipt.Shard == port
	})
}

func TestIdleWriterLeavesASilentCountryShardForItsOpenPort(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1})
	registry := testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl"))
	healthy := f.GetNode(registry.ListReplicaNodes("nl/_registry")[0].Name)
	silent := f.Nodes[1-slices.Index(f.Nodes, healthy)]
	if registry.ListReplicaNodes(country)[0].Name == healthy.Name {
		f.MustRun("", "shard", "move", "nl", "--from", healthy.Name, "--to", silent.Name)
	}
	writer := f.openWriter(f.Client)
	f.requireSavedIn(country, writer)
	f.MustRun("", "shard", "create", "NLAMS", "--nodes", healthy.Name)
	testutil.RequireNoError(t, silent.Pause())
	defer func() { testutil.RequireNoError(t, silent.Resume()) }()
	harness.WaitUntil(t, "the Writer saves in the port", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		receipt, err := writer.Append(ctx, entry.NewEvent("scanned", []byte("box"), nil))
		return err == nil && receipt.Shard == port
	})
}
