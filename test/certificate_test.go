package test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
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

func TestExpiredCACanBeReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	directory := provision.GetCADirectory(cluster.Directory, "nl")
	pair := testutil.Must(tls.LoadX509KeyPair(filepath.Join(directory, "ca.crt"), filepath.Join(directory, "ca.key")))
	// The registry's only CA becomes one with the same key and subject whose NotAfter has passed.
	template := *pair.Leaf
	template.NotAfter = time.Now().Add(-time.Minute)
	expired := testutil.Must(x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, pair.PrivateKey))
	testutil.Must(cluster.Client.Configure(harness.NewContext(t), "nl", entry.AddCA{Certificate: expired}, entry.RemoveCA{Certificate: pair.Leaf.Raw}))
	var err error
	if result := cluster.Run("", "certificate", "add-ca", "nl", filepath.Join(t.TempDir(), "ca"), "--timeout", "5s"); result.ExitCode != 0 {
		err = errors.New(result.String())
	}
	testutil.ExpectFailure(t, `"code":"timeout"`, err)
}
