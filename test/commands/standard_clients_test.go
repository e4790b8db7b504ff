package commands

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestStandardClientsConnectWithTheirDefaultChecks(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ViewCount: 1})
	cluster.MustRun(strings.Repeat(fmt.Sprintf("{\"key\":\"large\",\"type\":\"scan\",\"payload\":%q}\n", harness.GenerateRandomText(1_000_000)), 8), "append", "nl/rtm")
	writeCertificate := func(keyName string) string {
		path := filepath.Join(t.TempDir(), "key.crt")
		printed := harness.DecodeLine[struct{ Certificate string }](t, cluster.MustRun("", "key", "certificate", filepath.Join(cluster.Directory, keyName)))
		testutil.RequireNoError(t, os.WriteFile(path, []byte(printed.Certificate), 0o600))
		return path
	}
	own, viewAnchor, nodeAnchor := writeCertificate("admin.key"), writeCertificate("nl/nl-view-1/view.key"), writeCertificate("nl/nl-1/node.key")
	view, node := cluster.Views[0].Address, cluster.Nodes[0].Address
	for name, test := range map[string]struct{ tool, file, address, anchor, expected string }{
		"python":                {"python3", "call_https.py", view, viewAnchor, "200\n"},
		"python by name":        {"python3", "call_https.py", strings.Replace(view, "127.0.0.1", "localhost", 1), viewAnchor, "200\n"},
		"python with other key": {"python3", "call_https.py", view, nodeAnchor, "CERTIFICATE_VERIFY_FAILED"},
		"java":                  {"java", "Handshake.java", view, viewAnchor, "404\n"},
	} {
		t.Run(name, func(t *testing.T) {
			requireTools(t, test.tool, strings.Replace(test.tool, "java", "javac", 1))
			output, err := exec.CommandContext(harness.NewContext(t), test.tool, filepath.Join("testdata/clients", test.file),
				test.address, test.anchor, own, filepath.Join(cluster.Directory, "admin.key")).CombinedOutput()
			if !strings.Contains(string(output), test.expected) {
				t.Errorf("%s printed %s (%v), expected %q", test.file, output, err, test.expected)
			}
		})
	}
	t.Run("boringssl", func(t *testing.T) {
		requireTools(t, "bssl-tool")
		const body = `{"shard":"nl/rtm","positions":[1]}`
		command := exec.CommandContext(harness.NewContext(t), "bssl-tool", "client", "-connect", node, "-root-certs", nodeAnchor, "-cert", own, "-key", filepath.Join(cluster.Directory, "admin.key"))
		// The pipe stays open, because the end of the input would cancel the request.
		fmt.Fprintf(testutil.Must(command.StdinPipe()), "POST %s HTTP/1.0\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", apiconnect.ReadServiceGetRecordsProcedure, len(body), body)
		if output, err := command.CombinedOutput(); !strings.Contains(string(output), "200 OK") {
			t.Errorf("bssl-tool printed %s (%v)", output, err)
		}
	})
	t.Run("message limit of gRPC", func(t *testing.T) {
		endpoint := testutil.Must(cluster.Client.GetEndpoint(harness.NewContext(t), "nl", "nl-1"))
		service := apiconnect.NewReadServiceClient(endpoint.HTTPClient, endpoint.URL, connect.WithGRPC(), connect.WithReadMaxBytes(4<<20))
		_, err := service.GetRecords(harness.NewContext(t), connect.NewRequest(&api.GetRecordsRequest{Shard: "nl/rtm", Positions: []uint64{4, 5, 6, 7, 8, 9}}))
		testutil.RequireNoError(t, err)
	})
}
