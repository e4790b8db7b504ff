package commands

import (
	"net/http"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestProxyPlacesAndReleasesAHold(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	proxy := startProxy(t, cluster)
	cluster.MustRun(`{"key":"pallet","type":"packing","payload":{"type":"AggregationEvent","action":"ADD","eventTime":"2026-01-01T00:00:00Z","parentID":"MSKU9070323","childEPCs":["pallet"]}}`, "append", "nl/rtm")
	const query, postBody = "?shard=nl/rtm&key=msku9070323&name=vet", " "
	for _, step := range []struct {
		target, body string
		code         entry.Code
	}{
		{"hold/place" + query, "", entry.CodeNotFound}, // A GET changes nothing.
		{"hold/release" + query, postBody, entry.CodeNotFound},
		{"hold/place?shard=nl/rtn&key=box", postBody, entry.CodeUnknownShard},
		{"hold/place" + query + "&names=tax", postBody, entry.CodeInvalidArgument},
		{"hold/place" + query + "&reason=%22a%22%20%26%20b", postBody, ""},
		{"hold/release?shard=nl/rtm&key=MSKU9070323", `{"name":"vet"}`, entry.CodeInvalidArgument},
		{"hold/place?shard=nl/rtm&key=MSKU9070323", "name=vet", entry.CodeInvalidArgument},
		{"hold/release?shard=nl/rtm&key=pallet&name=vet&inherited_from=MSKU9070323", postBody, ""},
		{"hold/release?shard=nl/rtm&key=pallet&name=vet&inherited_from=MSKU9070323", postBody, entry.CodeNotFound},
		{"hold/release" + query + "&inherited_from=", postBody, entry.CodeInvalidArgument},
		{"hold/release" + query, postBody, ""},
		{"hold/release" + query, postBody, entry.CodeNotFound},
	} {
		if answer := proxy.getAnswer(step.target, step.body); answer.Code != step.code || (answer.status == http.StatusOK) != (step.code == "") {
			t.Fatalf("%s has status %d and code %q, expected %q", step.target, answer.status, answer.Code, step.code)
		}
	}
	records := cluster.ReadLog("nl/rtm")
	hold, release := records[len(records)-3].Events[0], records[len(records)-1].Events[0]
	if hold.Key != "MSKU9070323" || hold.Type != "customs_hold.vet" || string(hold.Payload) != `{"port":"nl/rtm","reason":"\"a\" \u0026 b"}` || release.Type != "customs_release.vet" {
		t.Errorf("the log ends with %s and %s, expected the hold and its release", hold.Payload, release.Type)
	}
}
