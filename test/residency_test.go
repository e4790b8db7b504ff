package test

import (
	"crypto/tls"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/provision"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// generateKey returns the path and the public key of a new key file.
func generateKey(t *testing.T) (path, publicKey string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "test.key")
	return path, strings.TrimSpace(harness.Run(t, "", "key", "generate", path).RequireExitCode(t, 0).Stdout)
}

func loadNodeCertificate(t *testing.T, node *devcluster.Process) *tls.Certificate {
	t.Helper()
	directory := filepath.Dir(node.DataDirectory)
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, provision.NodeCertificateFileName), filepath.Join(directory, provision.NodeKeyFileName))
	if err != nil {
		t.Fatal(err)
	}
	return &certificate
}

func TestAnotherCountrysKeyOrNodeGetsNoRecord(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm", "de/ham"}})
	receipt := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(formatEvents("resident", 1), "append", "nl/rtm"))
	keyFile, publicKey := generateKey(t)
	cluster.MustRun("", "grant", "de/*", "--public-key", publicKey, "--subject", "Zoll", "--allow", "append,read")
	cluster.MustRun("", "read", "de/ham", "--key-file", keyFile)

	for _, arguments := range [][]string{{"read", "nl/rtm"}, {"history", "nl/rtm", "resident-0"}, {"append", "nl/rtm"}} {
		result := cluster.Run(formatEvents("foreign", 1), append(arguments, "--key-file", keyFile)...).RequireExitCode(t, 3)
		if strings.Contains(result.Stdout, "scanned") {
			t.Errorf("a German key got a Dutch record: %s", result)
		}
	}

	readPage := func(caller, server *devcluster.Process) error {
		target := transport.Target{Address: server.Address, Unauthenticated: true}
		httpClient := transport.NewHTTPClient(loadNodeCertificate(t, caller), target)
		defer httpClient.CloseIdleConnections()
		request := &api.ReadRequest{Shard: "nl/rtm", FromPosition: 1, MinPosition: receipt.Position}
		_, err := transport.NewReadClient(httpClient, target.GetURL()).Read(harness.NewContext(t), connect.NewRequest(request))
		return err
	}
	dutchNodes, germanNode := cluster.ListNodes("nl"), cluster.ListNodes("de")[0]
	if err := readPage(dutchNodes[1], dutchNodes[0]); err != nil {
		t.Errorf("a Dutch node cannot read from its peer: %v", err)
	}
	if err := readPage(germanNode, dutchNodes[0]); entry.GetCode(err) != entry.CodePermissionDenied {
		t.Errorf("a German node read from a Dutch one with error %v, expected %s", err, entry.CodePermissionDenied)
	}
	if err := readPage(dutchNodes[0], germanNode); entry.GetCode(err) != entry.CodeWrongCountry {
		t.Errorf("a German node answered for a Dutch shard with error %v, expected %s", err, entry.CodeWrongCountry)
	}
}
