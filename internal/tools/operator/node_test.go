package operator

import (
	"bytes"
	"crypto/tls"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

func TestConcurrentAddNodeRegistersTheConfiguredAddress(t *testing.T) {
	cluster, directory, ca := fakecluster.Start(t, 1), t.TempDir(), testutil.Must(provision.NewCA("nl"))
	cluster.Country.Configure(entry.AddCA{Certificate: ca.Certificate.Raw})
	certificatePath := filepath.Join(t.TempDir(), provision.NodeCertificateFileName)
	testutil.Must(ca.IssueCertificate(certificatePath, cluster.Country.GetRegistry().ListNodes()[0], time.Hour))
	certificate := &tls.Certificate{Certificate: [][]byte{testutil.Must(provision.LoadCertificate(certificatePath)).Raw}, PrivateKey: cluster.Country.NodeSigners[0].GetPrivateKey()}
	addNode := func(address string) error {
		operator := Operator{Client: cluster.NewClient(cluster.Country.AdminSigner), Country: "nl"}
		_, err := operator.AddNode(t.Context(), provision.NodeSpec{Name: "nl-2", Address: address, FailureDomain: "b"}, ca, directory)
		return err
	}
	const firstAddress, secondAddress = "127.0.0.1:1", "127.0.0.1:2"
	// The second call runs after the first has written the directory, and before its entry commits.
	addSecond := sync.OnceValue(func() error { return addNode(secondAddress) })
	cluster.SetBehavior(fakecluster.Behavior{Certificate: certificate, InterceptAppend: func(data []byte, handle func([]byte) *api.AppendResult) *api.AppendResult {
		if bytes.Contains(data, []byte(firstAddress)) {
			_ = addSecond()
		}
		return handle(data)
	}})
	testutil.RequireNoError(t, addNode(firstAddress))
	registered, _ := cluster.Country.GetRegistry().FindNodeByName("nl-2")
	if config := testutil.Must(node.LoadConfig(filepath.Join(directory, provision.NodeConfigFileName))); config.ListenAddress != registered.Address {
		t.Fatalf("listen_address is %s, but the registry has %s", config.ListenAddress, registered.Address)
	}
	testutil.RequireCode(t, addSecond(), entry.CodeAlreadyExists)
}
