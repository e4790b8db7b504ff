package test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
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
	expiredPath, newDirectory := filepath.Join(directory, "ca.crt"), filepath.Join(t.TempDir(), "ca")
	testutil.RequireNoError(t, os.WriteFile(expiredPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: expired}), 0o600))
	// A node's certificate expires with its CA.
	process, certificatePath := cluster.Nodes[0], filepath.Join(directory, cluster.Nodes[0].Name, "node.crt")
	registered, _ := testutil.Must(cluster.Client.GetCachedRegistry(harness.NewContext(t), "nl")).FindNodeByName(process.Name)
	process.Stop()
	testutil.Must(testutil.Must(provision.LoadCA(directory)).IssueCertificate(certificatePath, registered, -time.Minute))
	cluster.MustStart(process)
	waitForProblem(t, cluster, "certificate_expired")

	cluster.MustRun("", "certificate", "renew", "nl", process.Name, "--output", certificatePath)
	cluster.MustRun("", "certificate", "add-ca", "nl", newDirectory, "--timeout", "5s")
	cluster.MustRun("", "certificate", "renew", "nl", process.Name, "--ca-directory", newDirectory, "--output", certificatePath)
	harness.WaitUntil(t, "the expired CA is removed", func() bool { return cluster.Run("", "certificate", "remove-ca", "nl", expiredPath).ExitCode == 0 })
	appendForReceipts(t, cluster, 1)
}

func TestCAIsNotRemovedWhileAPredecessorVouchesForIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	second, third := filepath.Join(t.TempDir(), "second"), filepath.Join(t.TempDir(), "third")
	cluster.MustRun("", "certificate", "add-ca", "nl", second)
	cluster.MustRun("", "certificate", "add-ca", "nl", third, "--ca-directory", second)
	for _, directory := range []string{second, third} {
		requireError(t, cluster.Run("", "certificate", "remove-ca", "nl", filepath.Join(directory, "ca.crt")), entry.CodeUnsafeChange)
	}
}

func TestCountryResumesFromABackupWithCertificatesOfALaterCA(t *testing.T) {
	t.Parallel()
	cluster, backup := harness.StartCluster(t, devcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	receipts, first := appendForReceipts(t, cluster, 10), provision.GetCADirectory(cluster.Directory, "nl")
	cluster.MustRun("", "backup", "nl/*", backup)
	second, third := filepath.Join(t.TempDir(), "second"), filepath.Join(t.TempDir(), "third")
	cluster.MustRun("", "certificate", "add-ca", "nl", second)
	cluster.MustRun("", "certificate", "add-ca", "nl", third, "--ca-directory", second)
	for _, process := range cluster.Nodes {
		cluster.MustRun("", "certificate", "renew", "nl", process.Name, "--ca-directory", third, "--output", filepath.Join(first, process.Name, "node.crt"))
	}
	testutil.RequireNoError(t, errors.Join(os.Remove(filepath.Join(first, "ca.key")), os.RemoveAll(second)))
	wipeNodes(t, cluster.Nodes...)
	restoreOnNode(cluster, cluster.Nodes[0], backup)
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(backup, "heads")).ExitCode == 0
	})
	cluster.MustRun("", "certificate", "add-ca", "nl", third)
	cluster.MustRun("", "certificate", "remove-ca", "nl", filepath.Join(first, "ca.crt"))
	requireReceiptsInLog(t, cluster, receipts)
}

func TestRemovedCACertifiesNoSuccessor(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	first, second, third := provision.GetCADirectory(cluster.Directory, "nl"), filepath.Join(t.TempDir(), "second"), filepath.Join(t.TempDir(), "third")
	name := cluster.Nodes[0].Name
	cluster.MustRun("", "certificate", "add-ca", "nl", second)
	cluster.MustRun("", "certificate", "renew", "nl", name, "--ca-directory", second, "--output", filepath.Join(first, name, "node.crt"))
	harness.WaitUntil(t, "the first CA is removed", func() bool {
		return cluster.Run("", "certificate", "remove-ca", "nl", filepath.Join(first, "ca.crt")).ExitCode == 0
	})
	cluster.MustRun("", "certificate", "add-ca", "nl", second)
	requireError(t, cluster.Run("", "certificate", "add-ca", "nl", third), entry.CodeUnsafeChange)
	cluster.MustRun("", "certificate", "add-ca", "nl", third, "--ca-directory", second)
	if !provision.IsPredecessor(testutil.Must(provision.LoadCA(second)).Certificate, testutil.Must(provision.LoadCA(third)).Certificate) {
		t.Error("the second CA has not certified the third")
	}
}
