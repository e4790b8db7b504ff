package test

import (
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestViewThatMissedTheReplacementOfTheCACatchesUp(t *testing.T) {
	c := startViewCluster(t)
	offline, caDirectory := c.Views[0], filepath.Join(t.TempDir(), "ca")
	testutil.RequireNoError(t, offline.Pause())
	// The restarts end the view's connections, whose pending requests would deliver the new CA.
	for _, process := range c.Nodes {
		process.Stop()
		c.MustStart(process)
	}
	c.MustRun("", "certificate", "add-ca", "nl", caDirectory)
	for _, process := range c.Nodes {
		config := testutil.Must(node.LoadConfig(process.Command[len(process.Command)-1]))
		c.MustRun("", "certificate", "renew", "nl", process.Name, "--ca-directory", caDirectory, "--output", config.CertificateFile)
	}
	harness.WaitUntil(t, "the old CA is removed", func() bool {
		return c.Run("", "certificate", "remove-ca", "nl", filepath.Join(provision.GetCADirectory(c.Directory, "nl"), "ca.crt")).ExitCode == 0
	})
	position := c.appendEvent("box", "loaded", `{}`)
	testutil.RequireNoError(t, offline.Resume())
	if line := c.getShipment("box", "--min-position", position, "--view", offline.Address); !line.Found {
		t.Errorf("shipment = %+v, expected the event at position %s", line, position)
	}
}
