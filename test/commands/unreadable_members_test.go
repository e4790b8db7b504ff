package commands

import (
	"net/http"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestProxyRefusesAnEventThatTheCustodyRulesWouldMisread(t *testing.T) {
	t.Parallel()
	proxy := startProxy(t, harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}))
	for _, event := range []string{
		`{"key":"box","type":"gate_in","payload":{"holder":"terminal","eventTime":"2026-03-01T09:00:00"}}`,
		`{"key":"https://example.com/21/7/01/09521234000013","type":"customs_release"}`,
	} {
		for _, headers := range [][]string{nil, {"Idempotency-Key", "1"}} {
			if answer := proxy.getAnswer(appendTarget, event, headers...); answer.Outcome != client.Refused || answer.status != http.StatusBadRequest {
				t.Errorf("%s with the headers %v: the answer is %+v, expected a refusal with status 400", event, headers, answer)
			}
		}
	}
}
