package test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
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
	receipt := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("resident", 1), "append", "nl/rtm"))
	keyFile, publicKey := generateKey(t)
	cluster.MustRun("", "grant", "de/*", "--public-key", publicKey, "--subject", "Zoll", "--allow", "append,read")
	cluster.MustRun("", "read", "de/ham", "--key-file", keyFile)

	for _, arguments := range [][]string{{"read", "nl/rtm"}, {"history", "nl/rtm", "resident-0"}, {"append", "nl/rtm"}} {
		result := cluster.Run(harness.FormatEvents("foreign", 1), append(arguments, "--key-file", keyFile)...).RequireExitCode(t, 3)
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

// callFromAddress posts a JSON request from the loopback address 127.0.0.hostNumber, and returns the error's code, if any.
func callFromAddress(t *testing.T, hostNumber byte, certificate *tls.Certificate, server *devcluster.Process, method, request string) entry.Code {
	t.Helper()
	httpClient := http.Client{Timeout: harness.Timeout, Transport: &http.Transport{
		DialContext:       (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, hostNumber)}}).DialContext,
		DisableKeepAlives: true,
		TLSClientConfig: &tls.Config{
			Certificates:       []tls.Certificate{*certificate},
			NextProtos:         []string{"http/1.1", fmt.Sprint("chainlog-feature-level/", entry.LatestFeatureLevel)},
			InsecureSkipVerify: true, //nolint:gosec // A view's certificate is self-signed.
		},
	}}
	response, err := httpClient.Post("https://"+server.Address+"/chainlog.v1."+method, "application/json", strings.NewReader(request))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	var body struct{ Message string }
	testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(&body))
	code, _, _ := strings.Cut(body.Message, ":")
	return entry.Code(code)
}

func TestEveryMethodWithContentNeedsPermissionAndAnAllowedNetwork(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ViewCount: 1})
	cluster.MustRun("", "checkpoint", "nl/rtm")
	cluster.MustRun("", "network", "set", "nl", "127.0.0.1/32")
	const zeroHash = `"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="`
	const chunkRequest = `{"shard":"nl/rtm","manifestHash":` + zeroHash + `,"chunkHash":` + zeroHash + `}`
	node, view := cluster.Nodes[0], cluster.Views[0]
	reader, outsider := cluster.Client.GetCertificate(), transporttest.NewCertificate(t, entry.GenerateSigner())
	for _, call := range []struct {
		server          *devcluster.Process
		method, request string
	}{
		{node, "ReadService/Read", `{"shard":"nl/rtm","fromPosition":1}`},
		{node, "ReadService/GetRecords", `{"shard":"nl/rtm","positions":[1]}`},
		{node, "ReadService/FindRecords", `{"shard":"nl/rtm","kind":1,"fromPosition":1}`},
		{node, "ReadService/GetCheckpoint", `{"shard":"nl/rtm"}`},
		{node, "SnapshotService/GetManifest", `{"shard":"nl/rtm","manifestHash":` + zeroHash + `}`},
		{node, "SnapshotService/GetChunk", chunkRequest},
		{view, "SnapshotService/GetChunk", chunkRequest},
		{view, "ViewService/GetShipment", `{"query":{"shard":"nl/rtm"},"key":"box"}`},
		{view, "ViewService/ListHoldings", `{"query":{"shard":"nl/rtm"},"party":"carrier"}`},
		{view, "ViewService/GetRows", `{"query":{"shard":"nl/rtm"}}`},
		{view, "ViewService/ListRowsOnHold", `{"query":{"shard":"nl/rtm"}}`},
		{view, "ViewService/ListIndexedKeys", `{"query":{"shard":"nl/rtm"}}`},
		{view, "ViewService/GetDigest", `{"query":{"shard":"nl/rtm"}}`},
	} {
		name := call.server.Name + " " + call.method
		harness.WaitUntil(t, name+" refuses an address outside the allowlist", func() bool {
			return callFromAddress(t, 2, reader, call.server, call.method, call.request) == entry.CodeNetworkNotAllowed
		})
		if code := callFromAddress(t, 1, outsider, call.server, call.method, call.request); code != entry.CodePermissionDenied {
			t.Errorf("%s answered a key without a grant with the code %q, expected %s", name, code, entry.CodePermissionDenied)
		}
		if code := callFromAddress(t, 1, reader, call.server, call.method, call.request); code == entry.CodePermissionDenied || code == entry.CodeNetworkNotAllowed {
			t.Errorf("%s refused a reader inside the allowlist with %s", name, code)
		}
	}
}

func TestLogsAndMetricsHoldNoKeyOrPayload(t *testing.T) {
	t.Parallel()
	const event = `{"key":"private-key","type":"loaded","payload":{"holder":"private-holder"}}`
	cluster := harness.StartCluster(t, devcluster.Options{ViewCount: 2})
	outsiderKeyFile, _ := generateKey(t)
	cluster.MustRun(event, "append", "nl/rtm")
	for _, arguments := range [][]string{{"append", "nl/rtm"}, {"get", "nl/rtm", "private-key"}, {"history", "nl/rtm", "private-key"}, {"holdings", "nl/rtm", "private-holder"}} {
		cluster.MustRun(event, arguments...)
		cluster.Run(event, append(arguments, "--key-file", outsiderKeyFile)...).RequireExitCode(t, 3)
	}
	cluster.MustRun("", "checkpoint", "nl/rtm", "--wait-attested")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "private-key")
	cluster.MustRun("", "compact", "nl/rtm")
	for _, process := range slices.Concat(cluster.Nodes, cluster.Views) {
		output, err := os.ReadFile(process.LogFile)
		testutil.RequireNoError(t, err)
		if process.MonitoringAddress != "" {
			output = append(output, harness.ScrapeMetrics(t, process.MonitoringAddress)...)
		}
		if strings.Contains(string(output), "private-") {
			t.Errorf("the log or the metrics of %s hold an event's key or payload:\n%s", process.Name, output)
		}
	}
}
