package commands

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

type legalHoldLine struct {
	Case              string
	Keys              []string
	UnconfirmedShards []string `json:"unconfirmed_shards"`
	Receipts          []harness.ResultLine
}

func appendPacking(cluster *harness.Cluster, shard, parent string, children ...string) {
	cluster.MustRun(fmt.Sprintf(`{"type":"EPCISDocument","epcisBody":{"eventList":[{"type":"AggregationEvent","eventTime":"2026-01-01T00:00:00Z","eventTimeZoneOffset":"+00:00",
		"action":"ADD","parentID":%q,"childEPCs":["%s"]}]}}`, parent, strings.Join(children, `","`)), "append", shard, "--format", "epcis")
}

// requireFailure runs a command that must exit with exitCode, and print each of texts.
func requireFailure(t *testing.T, result harness.Result, exitCode int, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if !strings.Contains(result.RequireExitCode(t, exitCode).Stdout, text) {
			t.Errorf("expected %q: %s", text, result)
		}
	}
}

func TestLegalHoldGuideRefusesTheFirstErasure(t *testing.T) {
	t.Parallel()
	if output := runGuideExamples(t, "legal-holds"); !strings.Contains(output, "exit code 3") || !strings.Contains(output, `case "2027-0142" holds 1 keys`) {
		t.Errorf("the example printed:\n%s", output)
	}
}

func TestLegalHoldCoversContentsContainersAndNewPorts(t *testing.T) {
	t.Parallel()
	c := &brokerCluster{harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1, ViewCount: 1}), t}
	c.MustRun("", "grant", "nl", "--public-key", c.getPublicKey("counsel"), "--subject", "counsel", "--allow", "read,legal-hold")
	c.MustRun("", "grant", "nl", "--public-key", c.getPublicKey("eraser"), "--subject", "eraser", "--allow", "append,read,erase")
	c.issueGrant("admin", "b", "b")
	appendPacking(c.Cluster, "nl", "urn:x:pallet", "urn:x:box", "urn:epc:id:sscc:9521234.1000000001")
	c.MustRun("", "shard", "create", "nl/rtm")
	appendPacking(c.Cluster, "nl/rtm", "urn:x:container", "urn:x:pallet", "urn:x:neighbor")
	appendPacking(c.Cluster, "nl/rtm", "urn:x:box", "urn:x:item")
	requireFailure(t, c.runAs("eraser", "", "legal-hold", "place", "nl", "urn:x:pallet", "--case", "7"), 3, "permission_denied", "legal-hold")
	placed := harness.DecodeLine[legalHoldLine](t, c.mustRunAs("counsel", "legal-hold", "place", "nl", "urn:x:pallet", "--case", "7"))
	expected := []string{"https://id.gs1.org/00/195212340000000010", "urn:x:box", "urn:x:container", "urn:x:item", "urn:x:pallet"}
	if !slices.Equal(placed.Keys, expected) || len(placed.Receipts) != 2 {
		t.Errorf("the hold is %+v, expected the keys %v in two shards", placed, expected)
	}
	if repeated := harness.DecodeLine[legalHoldLine](t, c.mustRunAs("counsel", "legal-hold", "place", "nl/*", "urn:x:pallet", "--case", "7")); len(repeated.Receipts) != 0 {
		t.Errorf("the repeated command appended %+v", repeated.Receipts)
	}
	c.requireRefusal("eraser", "legal-hold", "release", "nl", "--case", "7")
	c.requireRefusal("b", "legal-hold", "list", "nl")
	c.MustRun("", "revoke", "nl/*", "--public-key", c.getPublicKey("counsel"))
	c.MustRun("", "checkpoint", "nl/*")
	c.Nodes[0].Kill()
	c.MustStart(c.Nodes[0])

	c.MustRun("", "shard", "create", "nl/ams")
	position := c.appendAs("admin", "nl/ams", "scanned")
	c.MustRun(`{"key":"urn:x:item","type":"scanned"}`, "append", "nl/ams")
	for shard, key := range map[string]string{"nl": "urn:epc:id:sscc:9521234.1000000001", "nl/rtm": "urn:x:item", "nl/ams": "urn:x:item"} {
		requireFailure(t, c.runAs("eraser", "", "erase", shard, "--key", key), 3, `"legal_hold"`, `case \"7\" covers the key`)
	}
	requireFailure(t, c.runAs("eraser", "", "erase", "nl/rtm", "--key", "urn:x:neighbor", "--key", "urn:x:item"), 3, `\"urn:x:item\" is held`)
	c.mustRunAs("eraser", "erase", "nl/ams", "--position", fmt.Sprint(position))
	c.mustRunAs("eraser", "erase", "nl/rtm", "--key", "urn:x:neighbor")
	if listed := harness.DecodeLine[legalHoldLine](t, c.MustRun("", "legal-hold", "list", "nl", "--case", "7")); !slices.Equal(listed.Keys, expected) || len(listed.UnconfirmedShards) != 0 {
		t.Errorf("the hold is %+v, expected the keys %v in every shard", listed, expected)
	}
	if status := c.MustRun("", "status").Stdout; strings.Contains(status, "legal_hold") {
		t.Errorf("expected no problem of legal holds: %s", status)
	}
	// A view that starts from a checkpoint has the holds in its verifier.
	c.Views[0].Stop()
	testutil.RequireNoError(t, c.Views[0].Wipe())
	c.MustStart(c.Views[0])
	c.MustRun("", "legal-hold", "release", "nl", "--case", "7")
	c.mustRunAs("eraser", "erase", "nl/*", "--key", "urn:x:item")
	if output := c.MustRun("", "get", "nl/*", "urn:x:pallet").Stdout; !strings.Contains(output, "urn:x:container") {
		t.Errorf("the view answered %s", output)
	}
	c.MustRun("", "audit", "nl/ams")
}

func TestLegalHoldFollowsLinksAndPackingsOfSeveralEntries(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	// The list exceeds an entry, so the parent's event keeps only its first element.
	children := make([]string, 1200)
	for index := range children {
		children[index] = fmt.Sprintf("urn:x:%0900d", index)
	}
	appendPacking(cluster, "nl/rtm", "urn:x:bulk", children...)
	appendPacking(cluster, "nl/rtm", "urn:x:other", "urn:x:unrelated")
	cluster.MustRun(`{"key":"urn:x:ship","type":"arrived"}`, "append", "nl/rtm")
	link := entry.NewEvent(entry.LinkType, []byte("urn:x:bulk"), []byte(`{"original":[2,0],"packing":{"action":"add","parent":"urn:x:ship"}}`))
	testutil.RequireNoError(t, cluster.Client.AppendEntries(t.Context(), "nl/rtm", entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{link}})[0].Err)
	placed := harness.DecodeLine[legalHoldLine](t, cluster.MustRun("", "legal-hold", "place", "nl", "urn:x:bulk", "--case", "7"))
	if !slices.Equal(placed.Keys, append(children, "urn:x:bulk", "urn:x:ship")) {
		t.Errorf("the hold has %d keys, expected the %d children, their parent and its ship", len(placed.Keys), len(children))
	}
}

func TestLegalHoldCommandsRefuseBadInput(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1, FeatureLevel: entry.FeatureLevelProvedFacts})
	cluster.MustRun(`{"key":"box","type":"scanned"}`, "append", "nl/rtm")
	requireFailure(t, cluster.Run("", "legal-hold", "place", "nl", "box", "--case", "7"), 2, "upgrade finalize")
	cluster.MustRun("", "upgrade", "finalize", "nl")
	for text, arguments := range map[string][]string{
		"every shard of a country": {"place", "nl/rtm", "box", "--case", "7"}, "--case is": {"place", "nl", "box"},
		"surrounding space": {"release", "nl", "--case", "7 "}, "KEY has 0 bytes": {"place", "nl", "", "--case", "7"},
	} {
		requireFailure(t, cluster.Run("", append([]string{"legal-hold"}, arguments...)...), 2, text)
	}
	requireFailure(t, cluster.Run("", "legal-hold", "place", "nl", "box", "bxo", "--case", "7"), 3, "not_found", "bxo")
	requireFailure(t, cluster.Run("", "legal-hold", "release", "nl", "--case", "7"), 3, "not_found")
	// In an upgraded country, only the root keys have the permission.
	requireFailure(t, cluster.Run("", "legal-hold", "place", "nl", "box", "--case", "7"), 3, "permission_denied")
}

func TestProxyPlacesListsAndReleasesLegalHolds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	proxy := startProxy(t, cluster)
	proxy.getAnswer(appendTarget, formatEvent("box"))
	for _, request := range []struct {
		target, body string
		status       int
	}{
		{"place?country=nl&case=7&key=box", `{"case":"8"}`, http.StatusBadRequest}, {"place?country=nl&key=box", " ", http.StatusBadRequest},
		{"place?country=nl&case=7&key=box", " ", http.StatusOK}, {"list?country=nl&case=7", "", http.StatusOK},
		{"release?country=nl&case=7", "", http.StatusNotFound}, {"release?country=nl&case=7", " ", http.StatusOK}, {"list?country=nl&case=7", "", http.StatusNotFound},
	} {
		if answer := proxy.getAnswer("legal-hold/"+request.target, request.body); answer.status != request.status {
			t.Errorf("%+v got %+v", request, answer)
		}
	}
}

func TestErasureOfAHeldKeyAppendsNoLinkAndFailsItsDryRun(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
	const event = `{"key":%q,"type":"loaded","payload":{"holder":"carrier"}}`
	position := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(fmt.Sprintf(event, "box"), "append", "nl")).Position
	cluster.MustRun(fmt.Sprintf(event, "other"), "append", "nl")
	cluster.MustRun("", "legal-hold", "place", "nl", "box", "--case", "7")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(fmt.Sprintf(event, "box"), "append", "nl/rtm")
	for _, arguments := range [][]string{
		{"nl", "--position", fmt.Sprint(position)}, {"nl/*", "--key", "other", "--key", "box", "--keep-links"},
		{"nl/rtm", "--key", "box", "--port-only", "--dry-run"}, {"nl", "--key", "box", "--prepare", filepath.Join(t.TempDir(), "proposal.json")},
	} {
		requireFailure(t, cluster.Run("", append([]string{"erase"}, arguments...)...), 3, `"legal_hold"`, `erase \"box\"`, `case \"7\"`)
	}
	if output := cluster.MustRun("", "read", "nl/*").Stdout; strings.Contains(output, entry.LinkType) {
		t.Errorf("a refused erasure has appended a link: %s", output)
	}
	cluster.MustRun("", "erase", "nl", "--key", "other", "--dry-run")
	cluster.MustRun("", "erase", "nl", "--key", "other", "--keep-links")
}

// Any writer can give a key more contents than a shard can hold.
func TestNamedOnlyLegalHoldOmitsContentsAndContainers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	appendPacking(cluster, "nl/rtm", "urn:x:box", "urn:x:item")
	appendPacking(cluster, "nl/rtm", "urn:x:pallet", "urn:x:box")
	placed := harness.DecodeLine[legalHoldLine](t, cluster.MustRun("", "legal-hold", "place", "nl", "urn:x:box", "--case", "7", "--named-only"))
	if !slices.Equal(placed.Keys, []string{"urn:x:box"}) {
		t.Errorf("the hold has the keys %v, expected only the named one", placed.Keys)
	}
	requireFailure(t, cluster.Run("", "erase", "nl/rtm", "--key", "urn:x:box"), 3, `"legal_hold"`)
	requireFailure(t, cluster.Run("", "legal-hold", "place", "nl", "urn:x:bxo", "--case", "7", "--named-only"), 3, "not_found")
	if answer := startProxy(t, cluster).getAnswer("legal-hold/place?country=nl&case=8&key=urn:x:item&named_only=true", " "); answer.status != http.StatusOK {
		t.Errorf("the proxy answered %+v", answer)
	}
	cluster.MustRun("", "erase", "nl/rtm", "--key", "urn:x:pallet")
}
