package test

import (
	"net/http"
	"path/filepath"
	"regexp"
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

func TestViewOfACountryIsNotReadyUntilAnAddedPortIsGrantedAgain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	process, publicKey, metricsAddress := newWildcardServer(t, cluster, "view", "nl/*")
	process.Command = append(process.Command, "--cache-directory", t.TempDir())
	t.Cleanup(process.Kill)
	cluster.MustStart(process)
	cluster.MustRun("", "shard", "create", "nl/ams", "--grants-from", "nl/rtm")
	for _, holder := range []string{"carrier", "importer"} {
		cluster.MustRun("", "get", "nl/ams", "box", "--view", process.Address)
		cluster.MustRun("", "revoke", "nl/ams", "--public-key", publicKey)
		harness.WaitUntil(t, "the view is not ready", func() bool { return !isProbeSuccessful(metricsAddress, "/readyz") })
		cluster.MustRun(`{"key":"box","type":"loaded","payload":{"holder":"`+holder+`"}}`, "append", "nl/ams")
		cluster.MustRun("", "grant", "nl/ams", "--public-key", publicKey, "--subject", "view", "--allow", "read", "--reinstate")
		harness.WaitUntil(t, "the view is ready again", func() bool { return isProbeSuccessful(metricsAddress, "/readyz") })
		if result := cluster.MustRun("", "get", "nl/ams", "box", "--view", process.Address); !strings.Contains(result.Stdout, holder) {
			t.Errorf("expected the holder %s in %s", holder, result)
		}
	}
}

func TestRelayOfACountryFollowsAShardAgainAfterANewGrant(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.MustRun("", "shard", "create", "nl/ams", "--grants-from", "nl/rtm")
	process, publicKey, metricsAddress := newWildcardServer(t, cluster, "relay", "nl/*")
	cluster.MustStart(process)
	cluster.MustRun("", "revoke", "nl/rtm", "--public-key", publicKey)
	harness.WaitUntil(t, "the relay reports the revocation", func() bool { return strings.Contains(process.ReadLogTail(), "permission_denied") })
	cluster.MustRun("", "grant", "nl/rtm", "--public-key", publicKey, "--subject", "relay", "--allow", "read", "--reinstate")
	harness.WaitUntil(t, "the relay sends a page", func() bool {
		ctx := harness.NewContext(t)
		options := client.ConsumerOptions{From: harness.AppendAndGetPosition(t, cluster, 1) + 1, Relays: []string{process.Address}}
		consumer := testutil.Must(cluster.Client.NewConsumer(ctx, "nl/rtm", options))
		defer consumer.Close()
		harness.AppendAndGetPosition(t, cluster, 1)
		testutil.Must(consumer.Next(ctx))
		return regexp.MustCompile(`(?m)^chainlog_relay_sent_bytes_total [1-9]`).MatchString(harness.ScrapeMetrics(t, metricsAddress))
	})
}
