package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func setNodeAddresses(t *testing.T, process *devcluster.Process, listenAddress string, seeds []string) {
	t.Helper()
	path, config := process.Command[len(process.Command)-1], map[string]any{}
	testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile(path)), &config))
	config["listen_address"], config["seed_addresses"] = listenAddress, seeds
	testutil.RequireNoError(t, fileutil.WriteJSON(path, config, 0o600))
}

func TestCountryResumesAfterEveryNodeChangesItsAddress(t *testing.T) {
	for name, newCount := range map[string]int{"all new": 3, "two reused": 1, "all reused": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.StartCluster(t, devcluster.Options{})
			position := harness.AppendAndGetPosition(t, c, 10)
			addresses := []string{c.Nodes[1].Address, c.Nodes[2].Address, c.Nodes[0].Address}
			for index := range newCount {
				addresses[index] = testutil.Must(c.Ports.AllocateAddress())
			}
			for index, process := range c.Nodes {
				process.Kill()
				setNodeAddresses(t, process, addresses[index], addresses)
			}
			setSeeds := func(seeds []string) {
				testutil.RequireNoError(t, provision.EditConfig(c.ConfigPath, "nl", func(config *client.CountryConfig) { config.Seeds = seeds }))
			}
			setSeeds(addresses)
			c.MustStart(c.Nodes...)
			harness.AppendAndGetPosition(t, c, 1)
			harness.WaitUntil(t, "status names the command", func() bool {
				return strings.Contains(c.Run("", "status", "nl/rtm").Stdout, "node set-address nl nl-1 "+addresses[0])
			})
			c.Run("", "node", "set-address", "nl", "nl-1", addresses[1]).RequireExitCode(t, 3)
			for index, process := range c.Nodes {
				c.MustRun("", "node", "set-address", "nl", process.Name, addresses[index])
			}

			// The registry now suffices.
			setSeeds(addresses[:1])
			for index, process := range c.Nodes {
				process.Stop()
				setNodeAddresses(t, process, addresses[index], nil)
				c.MustStart(process)
			}
			if last := harness.AppendAndGetPosition(t, c, 1); last != position+2 || len(c.ReadLog("nl/rtm")) != int(last) {
				t.Errorf("the log ends at position %d, expected %d", last, position+2)
			}
			if status := c.MustRun("", "status", "nl/rtm", "--wait").Stdout; strings.Contains(status, "address_changed") {
				t.Errorf("status is %s", status)
			}
		})
	}
}

func TestExpiredCertificatesAreNamedAndRenewed(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Options{})
	position := harness.AppendAndGetPosition(t, c, 1)
	ca := testutil.Must(provision.LoadCA(provision.GetCADirectory(c.Directory, "nl")))
	var paths []string
	for index, registered := range testutil.Must(c.Client.GetRegistry(harness.NewContext(t), "nl")).ListNodes() {
		process := c.Nodes[index]
		process.Kill()
		paths = append(paths, testutil.Must(node.LoadConfig(process.Command[len(process.Command)-1])).CertificateFile)
		testutil.Must(ca.IssueCertificate(paths[index], registered, -time.Minute))
	}
	c.MustStart(c.Nodes...)
	harness.WaitUntil(t, "status advises only the renewal", func() bool {
		status := c.Run("", "status", "nl/rtm").Stdout
		return strings.Count(status, "certificate_expired") == len(c.Nodes) && !strings.Contains(status, "node replace")
	})
	for index, process := range c.Nodes {
		// Without --timeout, as an operator runs it.
		harness.Run(t, "", "--config", c.ConfigPath, "certificate", "renew", "nl", process.Name, "--output", paths[index]).RequireExitCode(t, 0)
	}
	if last := harness.AppendAndGetPosition(t, c, 1); last != position+1 {
		t.Errorf("the log ends at position %d, expected %d", last, position+1)
	}
}

func TestRegisteredNodeWithoutDataOrLiveSeedsAsksForSeeds(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Options{})
	directory := filepath.Join(t.TempDir(), "nl-4")
	c.MustRun("", "node", "add", "nl", "nl-4", "--address", testutil.Must(c.Ports.AllocateAddress()), "--failure-domain", "d", "--directory", directory)
	for _, process := range c.Nodes {
		process.Kill()
	}
	added := &devcluster.Process{Name: "nl-4", Command: slices.Clone(c.Nodes[0].Command), LogFile: filepath.Join(directory, "log")}
	added.Command[len(added.Command)-1] = filepath.Join(directory, provision.NodeConfigFileName)
	defer added.Kill()
	go func() { _ = added.Start(t.Context()) }() // It never becomes ready.
	harness.WaitUntil(t, "the node names seed_addresses", func() bool { return strings.Contains(added.ReadLogTail(), "in seed_addresses") })
	if log := added.ReadLogTail(); strings.Contains(log, "node add") {
		t.Errorf("the node advises adding it again:\n%s", log)
	}
}
