package commands

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestKeyThatNormalizationMakesTooLongIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	const prefix = "urn:epc:id:sgtin:0614141.107346."
	event := fmt.Sprintf(`{"key":%q,"type":"loaded"}`, prefix+strings.Repeat("1", 1024-len(prefix)))
	if answer := startProxy(t, cluster).getAnswer(appendTarget, event, "Idempotency-Key", "1"); answer.Outcome != client.Refused || answer.status >= http.StatusInternalServerError {
		t.Errorf("the answer is %+v, expected a refusal with status 4xx", answer)
	}
	result := cluster.Run(`{"key":"box","type":"loaded"}`+"\n"+event, "append", "nl/rtm", "--outbox-directory", t.TempDir())
	if lines := harness.DecodeLines[harness.ResultLine](t, result); len(lines) != 2 || lines[0].Outcome != client.Saved || lines[1].Outcome != client.Refused {
		t.Errorf("expected that line 1 is saved and line 2 refused: %s", result)
	}
}

func TestProxyShutdownEndsSubscriptionWithError(t *testing.T) {
	t.Parallel()
	proxy := startProxy(t, harness.StartCluster(t, devcluster.Options{ReplicaCount: 1}))
	response, err := proxy.sendRequest("subscribe?shard=nl/rtm", "")
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	testutil.Must(response.Body.Read(make([]byte, 1)))
	proxy.Stop()
	if body, err := io.ReadAll(response.Body); !errors.Is(err, io.ErrUnexpectedEOF) || !strings.Contains(string(body), `"code":"unavailable"`) {
		t.Errorf("the subscription sent %s and ended with %v, expected unavailable and a broken transfer", body, err)
	}
}
