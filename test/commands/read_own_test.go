package commands

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// brokerCluster has the brokers a and b, each with the party of its name. Keys have names; the operator's is "admin".
type brokerCluster struct {
	*harness.Cluster
	t *testing.T
}

func startBrokerCluster(t *testing.T, shards ...entry.ShardName) *brokerCluster {
	t.Parallel()
	c := &brokerCluster{harness.StartCluster(t, devcluster.Options{Shards: shards, ReplicaCount: 1, ViewCount: 1}), t}
	for _, name := range []string{"a", "b"} {
		c.issueGrant("admin", name, name, "--party", name)
	}
	return c
}

func (c *brokerCluster) getKeyPath(name string) string {
	return filepath.Join(filepath.Dir(c.ConfigPath), name+".key")
}

// getSigner generates the key on first use.
func (c *brokerCluster) getSigner(name string) *entry.Signer {
	if _, err := client.LoadKey(c.getKeyPath(name)); err != nil {
		c.MustRun("", "key", "generate", c.getKeyPath(name))
	}
	return testutil.Must(client.LoadKey(c.getKeyPath(name)))
}

func (c *brokerCluster) runAs(name string, arguments ...string) harness.Result {
	return c.Run("", append(arguments, "--key-file", c.getKeyPath(name))...)
}

// issueGrant returns the grant's position in the last shard.
func (c *brokerCluster) issueGrant(issuer, holder, subject string, flags ...string) string {
	c.t.Helper()
	permissions := "append,read-own"
	if issuer == "admin" {
		permissions += ",grant"
	}
	arguments := append([]string{"grant", "nl/*", "--public-key", c.getSigner(holder).GetPublicKey().String(), "--subject", subject, "--allow", permissions}, flags...)
	lines := harness.DecodeLines[harness.ResultLine](c.t, c.runAs(issuer, arguments...).RequireExitCode(c.t, 0))
	return fmt.Sprint(lines[len(lines)-1].Position)
}

func (c *brokerCluster) appendAs(name, shard, key, eventType, payload string) uint64 {
	c.t.Helper()
	line := fmt.Sprintf(`{"key":%q,"type":%q,"payload":%s}`, key, eventType, payload)
	return harness.DecodeLine[harness.ResultLine](c.t, c.MustRun(line, "append", shard, "--key-file", c.getKeyPath(name))).Position
}

// requireOutput runs a command, whose output must match pattern and must not contain "secret".
func (c *brokerCluster) requireOutput(name, pattern string, arguments ...string) {
	c.t.Helper()
	output := c.runAs(name, arguments...).RequireExitCode(c.t, 0).Stdout
	if !regexp.MustCompile(pattern).MatchString(output) || name != "admin" && strings.Contains(output, "secret") {
		c.t.Errorf("%v as %s printed %s, expected a match of %s", arguments, name, output, pattern)
	}
}

// requireEventTypes checks the history of the key "box", and the shard's entries.
func (c *brokerCluster) requireEventTypes(name, shard string, expected ...string) {
	c.t.Helper()
	for _, arguments := range [][]string{{"history", shard, "box"}, {"read", shard}} {
		var types []string
		for _, match := range regexp.MustCompile(`"type":"([^"]*)"`).FindAllStringSubmatch(c.runAs(name, arguments...).RequireExitCode(c.t, 0).Stdout, -1) {
			types = append(types, match[1])
		}
		if !slices.Equal(types, expected) {
			c.t.Errorf("%v as %s printed the types %v, expected %v", arguments, name, types, expected)
		}
	}
}

func (c *brokerCluster) requireRefusal(name string, code entry.Code, arguments ...string) {
	c.t.Helper()
	if result := c.runAs(name, arguments...).RequireExitCode(c.t, 3); !strings.Contains(result.Stdout, string(code)) || strings.Contains(result.Stdout, "secret") {
		c.t.Errorf("expected %s: %s", code, result)
	}
}

func TestBrokerGuideExample(t *testing.T) {
	c := startBrokerCluster(t, "nl/rtm")
	if output := runGuideExample(t, c.Cluster, "brokers.md"); strings.Contains(output, "released_to") || !regexp.MustCompile(`(?s)declared.*holder +maas.*1 listed`).MatchString(output) {
		t.Errorf("the example printed:\n%s", output)
	}
}

func TestPartySeesOnlyWhatItHasReceived(t *testing.T) {
	c := startBrokerCluster(t, "nl")
	c.appendAs("admin", "nl", "box", "moved", `{"holder":"a"}`)
	c.MustRun("", "shard", "create", "nl/rtm")
	c.appendAs("admin", "nl/rtm", "box", "customs_hold.secret", `"secret"`)
	c.appendAs("b", "nl/rtm", "box", "moved", `{"holder":"b"}`)
	c.appendAs("admin", "nl/rtm", "crate", "customs_hold.secret", `"secret"`)
	position := fmt.Sprint(c.appendAs("b", "nl/rtm", "crate", "moved", `{"holder":"b"}`))
	c.requireOutput("admin", `"state":{"holder":"a".*"claims":\[{"holder":"b","party":"b"`, "get", "nl/rtm", "box")
	c.requireOutput("admin", `"keys":\["crate"\]`, "holdings", "nl/rtm", "b")
	c.requireOutput("a", `"state":{"holder":"a","customs_hold":true,"event_count":0}`, "get", "nl/rtm", "box")
	c.requireOutput("a", `"keys":\["box"\]`, "holdings", "nl/*", "a")
	c.requireOutput("a", `"found":false,"state":null}`, "get", "nl/*", "crate")
	c.requireOutput("b", `"state":{"event_count":1,`, "get", "nl/rtm", "box")
	c.requireOutput("b", `"state":{"event_count":1,`, "get", "nl/rtm", "crate", "--min-position", position)
	c.requireOutput("b", `"keys":\[\]`, "holdings", "nl/rtm", "b")
	c.appendAs("a", "nl/rtm", "box", "moved", `{"holder":"b"}`)
	c.requireOutput("a", `"state":{"event_count":1,`, "get", "nl/rtm", "box")
	c.requireOutput("b", `"state":{"holder":"b","customs_hold":true`, "get", "nl/rtm", "box")
	c.appendAs("admin", "nl/rtm", "probe", "moved", `{"holder":"a"}`)
	c.requireOutput("a", `"state":{"holder":"a","customs_hold":false`, "get", "nl/rtm", "probe")
	c.appendAs("a", "nl/rtm", "probe", "packing", `{"type":"AggregationEvent","eventTime":"2200-01-01T00:00:00Z","action":"ADD","parentID":"box","childEPCs":["probe"]}`)
	c.requireOutput("admin", `"state":{"holder":"a","customs_hold":true`, "get", "nl/rtm", "probe")
	c.requireOutput("a", `"state":{"holder":"a","event_count":1`, "get", "nl/rtm", "probe")
	c.MustRun("", "revoke", "nl/*", "--public-key", c.getSigner("b").GetPublicKey().String())
	for _, command := range []string{"get", "history", "holdings"} {
		c.requireRefusal("b", entry.CodePermissionDenied, command, "nl/rtm", "b")
	}
}

func TestOwnEventsSurviveChangesOfAuthority(t *testing.T) {
	c := startBrokerCluster(t, "nl")
	// Before c has a grant, b gives its key one with c's subject, and one from c's issuer.
	imitation := c.issueGrant("b", "c", "c")
	spare := c.issueGrant("admin", "b", "b", "--party", "b", "--expires", "9d")
	c.MustRun("", "rotate", "nl", "--grant", spare, "--new-public-key", c.getSigner("c").GetPublicKey().String())
	first := c.issueGrant("admin", "c", "c", "--party", "c")
	c.MustRun("", "revoke", "nl", "--grant", spare)
	c.runAs("b", "rotate", "nl", "--grant", imitation, "--new-public-key", c.getSigner("imitator").GetPublicKey().String()).RequireExitCode(t, 0)

	c.issueGrant("c", "scanner", "scanner")
	c.requireRefusal("c", entry.CodeGrantTooWide, "grant", "nl", "--public-key", c.getSigner("scanner").GetPublicKey().String(), "--subject", "x", "--allow", "append", "--party", "a")
	c.appendAs("c", "nl", "box", "first", "{}")
	c.appendAs("scanner", "nl", "box", "scanned", "{}")
	c.appendAs("a", "nl", "box", "other", `{"holder":"a"}`)
	c.requireEventTypes("scanner", "nl", "scanned")
	renewal := c.issueGrant("admin", "c", "c", "--party", "c", "--expires", "9d")
	c.MustRun("", "revoke", "nl", "--grant", first)
	c.runAs("c", "rotate", "nl", "--grant", renewal, "--new-public-key", c.getSigner("rotated").GetPublicKey().String()).RequireExitCode(t, 0)
	c.MustRun("", "checkpoint", "nl")
	c.Nodes[0].Stop()
	c.MustStart(c.Nodes[0])
	c.appendAs("rotated", "nl", "box", "renewed", "{}")
	c.requireEventTypes("rotated", "nl", "first", "scanned", "renewed")
	c.requireEventTypes("b", "nl")
	c.requireEventTypes("imitator", "nl")
	c.requireRefusal("c", entry.CodePermissionDenied, "history", "nl", "box")

	c.MustRun("", "shard", "create", "nl/rtm")
	c.appendAs("rotated", "nl/rtm", "box", "inherited", `{"holder":"b"}`)
	c.requireOutput("rotated", `^[^\n]*"party":"c".*"type":"inherited".*\n$`, "read", "nl/rtm")
	c.requireEventTypes("b", "nl/rtm")
	c.requireOutput("admin", `"state":{"holder":"a".*"claims":\[{"holder":"b","party":"c"`, "get", "nl/rtm", "box")
}

func TestPartiesNeedTheSecondFeatureLevel(t *testing.T) {
	t.Parallel()
	c := &brokerCluster{harness.StartCluster(t, devcluster.Options{ReplicaCount: 1, FeatureLevel: entry.FeatureLevelInitial}), t}
	for _, flags := range [][]string{{"--allow", "read-own"}, {"--allow", "append", "--party", "a"}} {
		result := c.Run("", append([]string{"grant", "nl/rtm", "--public-key", c.getSigner("a").GetPublicKey().String(), "--subject", "a"}, flags...)...)
		if !strings.Contains(result.RequireExitCode(t, 2).Stdout, "feature level") {
			t.Errorf("expected a refusal that names the feature level: %s", result)
		}
	}
}

func TestCompetitorReadsNothingOnAnyPath(t *testing.T) {
	c := startBrokerCluster(t, "nl/rtm")
	c.appendAs("admin", "nl/rtm", "box", "moved", `{"holder":"a"}`)
	position := c.appendAs("a", "nl/rtm", "box", "secret", `"secret"`)
	c.MustRun("", "checkpoint", "nl/rtm")
	c.requireEventTypes("b", "nl/rtm")
	for _, arguments := range [][]string{
		{"holdings", "nl/rtm", "a"}, {"grants", "nl/rtm"}, {"checkpoints", "nl/rtm"}, {"snapshots", "nl/rtm"}, {"audit", "nl/rtm", "--key", "box"}, {"export", "nl/rtm", t.TempDir()},
		{"prove", "nl/rtm", fmt.Sprint(position), "--output", filepath.Join(t.TempDir(), "proof")}, {"prove", "nl/rtm", "--key", "box", "--output", filepath.Join(t.TempDir(), "proof")},
	} {
		c.requireRefusal("b", entry.CodePermissionDenied, arguments...)
	}
	relay := &devcluster.Process{Name: "relay", Address: testutil.Must(c.Ports.AllocateAddress()), LogFile: filepath.Join(t.TempDir(), "log")}
	relay.Command = []string{harness.GetExecutable(t), "relay", "nl/*", "--listen", relay.Address, "--config", c.ConfigPath}
	t.Cleanup(relay.Kill)
	c.MustStart(relay)
	for _, process := range []*devcluster.Process{c.Nodes[0], c.Views[0], relay} {
		target := transport.Target{Address: process.Address, Unauthenticated: true}
		c.checkEveryMethod(target, position)
		conn := testutil.Must(transport.Dial(t.Context(), transporttest.NewCertificate(t, c.getSigner("b")), target, transport.ProtocolTail))
		context.AfterFunc(harness.NewContext(t), func() { conn.Close() })
		testutil.RequireNoError(t, conn.WriteMessage(transport.FrameTailRequest, &api.TailRequest{Shard: "nl/rtm", FromPosition: 1}))
		testutil.RequireCode(t, conn.ReadMessage(transport.FrameTailStatus, &api.TailStatus{}), entry.CodePermissionDenied)
	}
}

// checkEveryMethod calls each method of the API as b, for the key "box" and the record at position.
func (c *brokerCluster) checkEveryMethod(target transport.Target, position uint64) {
	// These methods are public, or answer only about the caller.
	answering := strings.Fields(`GetHead GetPositions GetConsistencyProof GetLeafProof GetLeader GetStatus GetViewStatus
		CompareChainHash Append ResolveCondition CheckReadPermission FindOwnRecords GetOwnShipment`)
	ctx, query := harness.NewContext(c.t), map[string]any{"shard": "nl/rtm", "min_position": position}
	keyHash, publicKey := entry.HashKey(testutil.Must(c.Client.GetShardID(ctx, "nl/rtm")), []byte("box")), c.getSigner("a").GetPublicKey()
	httpClient := transport.NewHTTPClient(transporttest.NewCertificate(c.t, c.getSigner("b")), target)
	defer httpClient.CloseIdleConnections()
	refusalCount := 0
	checkMethod := func(method protoreflect.MethodDescriptor) {
		fields := map[string]any{
			"shard": "nl/rtm", "query": query, "queries": []any{query}, "key": "box", "party": "a", "public_key": publicKey[:],
			"key_hash": keyHash[:], "positions": []uint64{position}, "position": position, "to_position": position,
			"manifest_hash": make([]byte, 32), "chunk_hash": make([]byte, 32), "keys": []string{base64.StdEncoding.EncodeToString([]byte("box"))},
		}
		url := fmt.Sprintf("%s/%s/%s", target.GetURL(), method.Parent().FullName(), method.Name())
		contentType, message := "application/json", testutil.Must(json.Marshal(fields))
		if method.IsStreamingServer() {
			// Watch takes either a key or a party. A stream's messages have a flag byte and a length.
			delete(fields, "party")
			message = testutil.Must(json.Marshal(fields))
			contentType, message = "application/connect+json", append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
		}
		request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(message)))
		request.Header.Set("Content-Type", contentType)
		response, err := httpClient.Do(request)
		testutil.RequireNoError(c.t, err)
		defer response.Body.Close()
		body := string(testutil.Must(io.ReadAll(response.Body)))
		switch {
		case response.StatusCode == http.StatusForbidden, response.StatusCode == http.StatusUnauthorized:
			refusalCount++
		case method.IsStreamingServer() && strings.HasPrefix(body[5:], `{"error":{"code":"permission_denied"`):
		case strings.Contains(body, "is not implemented"), strings.HasPrefix(body, "404 page"):
		case method.Name() == "ListExpiredCandidates" && response.StatusCode == http.StatusBadRequest: // It needs two shards.
		case method.Name() == "PlanRecovery" && response.StatusCode == http.StatusBadRequest: // It takes no shard field.
		case !slices.Contains(answering, string(method.Name())), strings.Contains(body, `"records"`), strings.Contains(body, `"holder"`):
			c.t.Errorf("%s answered %d: %s", url, response.StatusCode, body)
		}
	}
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for serviceIndex := range file.Services().Len() {
			for methods, index := file.Services().Get(serviceIndex).Methods(), 0; file.Package() == "chainlog.v1" && index < methods.Len(); index++ {
				checkMethod(methods.Get(index))
			}
		}
	}
	if refusalCount == 0 {
		c.t.Errorf("%s refused no method", target.Address)
	}
}

func TestProxyWithReadOwnServesOnlyOwnEvents(t *testing.T) {
	c := startBrokerCluster(t, "nl/rtm")
	proxy := startProxy(t, c.Cluster, "--key-file", c.getKeyPath("b"))
	subscription, err := proxy.sendRequest("subscribe?shard=nl/rtm", "")
	testutil.RequireNoError(t, err)
	defer subscription.Body.Close()
	c.appendAs("a", "nl/rtm", "box", "secret", `{"holder":"secret"}`)
	receipt := proxy.getAnswer(appendTarget, formatEvent("box"))
	c.appendAs("a", "nl/rtm", "box", "secret", "{}")
	for _, target := range []string{"get?key=box", "history?key=box", "read?from=1"} {
		response, err := proxy.sendRequest(fmt.Sprintf("%s&shard=nl/rtm&min_position=%d", target, receipt.Position), "")
		testutil.RequireNoError(t, err)
		body := string(testutil.Must(io.ReadAll(response.Body)))
		if response.Body.Close(); !strings.Contains(body, "Maersk") || strings.Contains(body, "secret") {
			t.Errorf("%s answered %s", target, body)
		}
	}
	if answer := proxy.getAnswer("holdings?shard=nl/rtm&party=a", ""); answer.status != http.StatusForbidden {
		t.Errorf("the holdings of another party are %+v", answer)
	}
	// More entries than one response holds.
	const eventCount = 1100
	c.MustRun(harness.FormatEvents("crate", eventCount), "append", "nl/rtm", "--key-file", c.getKeyPath("b"))
	lines := bufio.NewScanner(subscription.Body)
	for _, expected := range strings.SplitAfterN(c.runAs("b", "read", "nl/rtm").RequireExitCode(t, 0).Stdout, "\n", eventCount+1)[:eventCount+1] {
		if !lines.Scan() || lines.Text()+"\n" != expected || strings.Contains(expected, "secret") {
			t.Fatalf("the subscription has %q, expected %q", lines.Text(), expected)
		}
	}
	c.MustRun("", "revoke", "nl/*", "--public-key", c.getSigner("b").GetPublicKey().String())
	if lines.Scan(); !strings.Contains(lines.Text(), string(entry.CodePermissionDenied)) {
		t.Errorf("after the revocation the subscription has %q", lines.Text())
	}
}
