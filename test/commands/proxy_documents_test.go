package commands

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// formatXMLShipping returns a document with one event of epcCount objects.
func formatXMLShipping(epcCount int) string {
	var epcs strings.Builder
	for index := range epcCount {
		fmt.Fprintf(&epcs, "<epc>urn:epc:id:sgtin:0614141.107346.%d</epc>", index)
	}
	return `<epcis:EPCISDocument xmlns:epcis="urn:epcglobal:epcis:xsd:1" schemaVersion="1.2"><EPCISBody><EventList><ObjectEvent>
<eventTime>2026-01-02T03:04:05Z</eventTime><eventTimeZoneOffset>+00:00</eventTimeZoneOffset><epcList>` + epcs.String() + `</epcList>
<action>OBSERVE</action><bizStep>urn:epcglobal:cbv:bizstep:shipping</bizStep></ObjectEvent></EventList></EPCISBody></epcis:EPCISDocument>`
}

func TestProxySavesADocumentOnceProvesItAndCountsItsRequests(t *testing.T) {
	t.Parallel()
	const target, key = appendTarget + "&format=epcis", "urn:epc:id:sgtin:0614141.107346.1"
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	metricsAddress := testutil.Must(cluster.Ports.AllocateAddress())
	proxy := startProxy(t, cluster, "--metrics-listen", metricsAddress)
	saved, repeated := proxy.getAnswer(target, formatXMLShipping(3), "Idempotency-Key", "a"), proxy.getAnswer(target, formatXMLShipping(3), "Idempotency-Key", "a")
	if records := cluster.ReadLog("nl/rtm"); saved.status != http.StatusOK || repeated.Position != saved.Position || len(records[saved.Position-1].Events) != 3 {
		t.Fatalf("the document got %+v and its repeat %+v; expected one entry with 3 events", saved, repeated)
	}
	for _, refused := range []struct {
		target, body string
		code         entry.Code
	}{
		{target, formatXMLShipping(1001), entry.CodeEntryTooLarge},
		{target, formatEvent("box"), entry.CodeInvalidArgument},
		{target, `{"type":"EPCISDocument","epcisBody":{"eventList":[]}}`, entry.CodeInvalidArgument},
		{appendTarget + "&format=csv", formatEvent("box"), entry.CodeInvalidArgument},
		{"prove?shard=nl/rtm", "", entry.CodeInvalidArgument},
		{"prove?shard=nl/rtm&position=1&output=file", "", entry.CodeInvalidArgument},
	} {
		if answer := proxy.getAnswer(refused.target, refused.body); answer.Code != refused.code {
			t.Errorf("%s with %.60q got %+v, expected %s", refused.target, refused.body, answer, refused.code)
		}
	}
	for query, verifyFlags := range map[string][]string{fmt.Sprint("position=", saved.Position): nil, "omit_content=true&key=" + key: {"--key", key}} {
		path := filepath.Join(t.TempDir(), "proof.json")
		response, err := proxy.sendRequest("prove?shard=nl/rtm&"+query, "")
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.WriteFile(path, testutil.Must(io.ReadAll(response.Body)), 0o600))
		response.Body.Close()
		if output := cluster.MustRun("", append([]string{"verify", path}, verifyFlags...)...).Stdout; !strings.Contains(output, "shipping") {
			t.Errorf("the proof for %s does not show the event: %s", query, output)
		}
	}
	metrics := harness.ScrapeMetrics(t, metricsAddress)
	for _, sample := range []string{`chainlog_proxy_request_duration_seconds_count{code="413",path="/v1/append"} 1`, `chainlog_proxy_queued_appends{shard="nl/rtm"} 0`} {
		if !strings.Contains(metrics, sample) {
			t.Errorf("the metrics lack %s", sample)
		}
	}
	isReady := func() bool {
		response, err := proxy.client.Do(testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+metricsAddress+"/readyz", nil)))
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	harness.WaitUntil(t, "the proxy is ready", isReady)
	if cluster.Nodes[0].Kill(); isReady() {
		t.Error("the proxy is ready without a node")
	}
}
