package test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// newWildcardServer returns a view or relay of nl/*, whose new key may read grantedPattern.
func newWildcardServer(t *testing.T, cluster *harness.Cluster, command, grantedPattern string) (process *devcluster.Process, publicKey, metricsAddress string) {
	keyPath := filepath.Join(t.TempDir(), "server.key")
	cluster.MustRun("", "key", "generate", keyPath)
	publicKey = testutil.Must(client.LoadKey(keyPath)).GetPublicKey().String()
	cluster.MustRun("", "grant", grantedPattern, "--public-key", publicKey, "--subject", command, "--allow", "read")
	address, metricsAddress := testutil.Must(cluster.Ports.AllocateAddress()), testutil.Must(cluster.Ports.AllocateAddress())
	process = &devcluster.Process{
		Name: command, Address: address, LogFile: filepath.Join(t.TempDir(), command+".log"),
		Command: []string{harness.GetExecutable(t), command, "nl/*", "--listen", address, "--metrics-listen", metricsAddress, "--config", cluster.ConfigPath, "--key-file", keyPath},
	}
	t.Cleanup(process.Kill)
	return process, publicKey, metricsAddress
}

func isProbeSuccessful(address, path string) bool {
	response, err := http.Get("http://" + address + path)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func TestRelayOfACountryOutlivesARevocationInOneShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.MustRun("", "shard", "create", "nl/ams", "--grants-from", "nl/rtm")
	process, publicKey, metricsAddress := newWildcardServer(t, cluster, "relay", "nl/*")
	cluster.MustStart(process)
	cluster.MustRun("", "revoke", "nl/ams", "--public-key", publicKey)
	harness.WaitUntil(t, "the relay reports the revocation", func() bool { return strings.Contains(process.ReadLogTail(), "permission_denied") })
	consumer := harness.StartFollower(t, cluster, client.ConsumerOptions{Relays: []string{process.Address}}, nil)
	consumer.WaitForPosition(t, harness.AppendAndGetPosition(t, cluster, 10))
	if !isProbeSuccessful(metricsAddress, "/readyz") {
		t.Errorf("the relay is not ready; its log ends with %s", process.ReadLogTail())
	}
}

func TestServerOfACountryBecomesReadyWhenAnUnreadablePortReturns(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"view", "relay"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Options{})
			node := cluster.Nodes[2]
			process, _, metricsAddress := newWildcardServer(t, cluster, command, "nl/rtm")
			cluster.MustRun("", "shard", "create", "nl/vli", "--grants-from", "none", "--nodes", node.Name)
			node.Kill()
			ctx, started := harness.NewContext(t), make(chan error, 1)
			go func() { started <- process.Start(ctx) }()
			harness.WaitUntil(t, "the server has chosen its shards", func() bool { return isProbeSuccessful(metricsAddress, "/livez") })
			cluster.MustStart(node)
			testutil.RequireNoError(t, <-started)
		})
	}
}

func TestViewOfACountryIsNotReadyOnceAServedShardHasStopped(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.MustRun("", "shard", "create", "nl/ams", "--grants-from", "nl/rtm")
	process, publicKey, metricsAddress := newWildcardServer(t, cluster, "view", "nl/*")
	cluster.MustStart(process)
	cluster.MustRun("", "revoke", "nl/ams", "--public-key", publicKey)
	harness.WaitUntil(t, "the view is not ready", func() bool { return !isProbeSuccessful(metricsAddress, "/readyz") })
	cluster.MustRun("", "get", "nl/rtm", "box", "--view", process.Address)
}
