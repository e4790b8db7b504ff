package commands

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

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

// secret is in every type, payload and subject that the broker "b" must not learn.
const secret = "secret"

// brokerCluster has the competing brokers "a" and "b". Keys have names; the operator's is "admin".
type brokerCluster struct {
	*harness.Cluster
	t *testing.T
}

func startBrokerCluster(t *testing.T, options devcluster.Options) *brokerCluster {
	t.Parallel()
	c := &brokerCluster{harness.StartCluster(t, options), t}
	c.issueGrant("admin", "a", secret)
	c.issueGrant("admin", "b", "b")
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

func (c *brokerCluster) getPublicKey(name string) string {
	return c.getSigner(name).GetPublicKey().String()
}

func (c *brokerCluster) runAs(name, stdin string, arguments ...string) harness.Result {
	return c.Run(stdin, append(arguments, "--key-file", c.getKeyPath(name))...)
}

func (c *brokerCluster) mustRunAs(name string, arguments ...string) harness.Result {
	c.t.Helper()
	return c.runAs(name, "", arguments...).RequireExitCode(c.t, 0)
}

// issueGrant returns the grant's position in the last shard.
func (c *brokerCluster) issueGrant(issuer, holder, subject string, flags ...string) string {
	c.t.Helper()
	permissions := "append,read-own"
	if issuer == "admin" {
		permissions += ",grant"
	}
	arguments := append([]string{"grant", "nl/*", "--public-key", c.getPublicKey(holder), "--subject", subject, "--allow", permissions}, flags...)
	lines := harness.DecodeLines[harness.ResultLine](c.t, c.mustRunAs(issuer, arguments...))
	return fmt.Sprint(lines[len(lines)-1].Position)
}

// appendAs appends an event of the key "box".
func (c *brokerCluster) appendAs(name, shard, eventType string, flags ...string) uint64 {
	c.t.Helper()
	line := fmt.Sprintf(`{"key":"box","type":%q,"payload":{"holder":"%[1]s"}}`, eventType)
	return harness.DecodeLine[harness.ResultLine](c.t, c.runAs(name, line, append([]string{"append", shard}, flags...)...).RequireExitCode(c.t, 0)).Position
}

// requireEventTypes checks the own history of the key "box", and the own entries of shards.
func (c *brokerCluster) requireEventTypes(name, shards string, expected ...string) {
	c.t.Helper()
	for _, arguments := range [][]string{{"history", shards, "box", "--own"}, {"read", shards, "--own"}} {
		if types := findGroups(`"type":"([^"]*)"`, c.mustRunAs(name, arguments...).Stdout); !slices.Equal(types, expected) {
			c.t.Errorf("%v as %s printed the types %v, expected %v", arguments, name, types, expected)
		}
	}
}

func (c *brokerCluster) requireRefusal(name string, arguments ...string) {
	c.t.Helper()
	if result := c.runAs(name, "", arguments...).RequireExitCode(c.t, 3); !strings.Contains(result.Stdout, "permission_denied") || strings.Contains(result.Stdout+result.Stderr, secret) {
		c.t.Errorf("expected permission_denied: %s", result)
	}
}

// runGuideExamples runs the examples of a guide in a new cluster of one node, and returns what they printed.
func runGuideExamples(t *testing.T, name string) string {
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	setup := fmt.Sprintf("```sh\nexport CHAINLOG_CONFIG=%q\n```", cluster.ConfigPath)
	return startDocumentShell(t, t.TempDir()).runExamples(setup + readProjectFile(t, "docs/guides/"+name+".md"))
}

func TestBrokerGuideShowsOnlyTheDeclaration(t *testing.T) {
	t.Parallel()
	if output := runGuideExamples(t, "brokers"); strings.Count(output, `{"value":1200}`) != 2 || strings.Contains(output, "undervalued") {
		t.Errorf("the example printed:\n%s", output)
	}
}

func TestOwnEntriesSurviveChangesOfAuthority(t *testing.T) {
	c := startBrokerCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
	first := c.issueGrant("admin", "c", "c", "--expires", "8d")
	if scanner := c.issueGrant("c", "scanner", "gate"); c.issueGrant("c", "scanner", "gate") != scanner {
		t.Error("the broker's repeated command issued a second grant")
	}
	c.appendAs("c", "nl", "first")
	c.appendAs("a", "nl", secret)
	c.appendAs("scanner", "nl", "scanned")
	c.requireEventTypes("scanner", "nl", "scanned")
	c.mustRunAs("c", "rotate", "nl/*", "--public-key", c.getPublicKey("scanner"), "--new-public-key", c.getPublicKey("replacement"))
	c.requireRefusal("scanner", "read", "nl", "--own")
	c.requireEventTypes("replacement", "nl", "scanned")
	// A competitor neither finds nor ends the scanner's grant.
	c.runAs("b", "", "revoke", "nl/*", "--public-key", c.getPublicKey("replacement"))
	c.appendAs("replacement", "nl", "rescanned")
	c.mustRunAs("c", "revoke", "nl/*", "--public-key", c.getPublicKey("replacement"))
	c.requireRefusal("replacement", "history", "nl", "box", "--own")

	c.issueGrant("admin", "c", "c", "--expires", "9d")
	c.MustRun("", "revoke", "nl", "--grant", first)
	c.mustRunAs("c", "rotate", "nl/*", "--new-public-key", c.getPublicKey("rotated"))
	c.MustRun("", "checkpoint", "nl")
	c.Nodes[0].Stop()
	c.MustStart(c.Nodes[0])
	c.appendAs("rotated", "nl", "renewed")
	c.requireEventTypes("rotated", "nl", "first", "scanned", "rescanned", "renewed")
	c.requireRefusal("c", "history", "nl", "box", "--own")

	c.MustRun("", "shard", "create", "nl/rtm")
	c.appendAs("a", "nl/rtm", secret)
	c.appendAs("rotated", "nl/rtm", "inherited")
	c.requireEventTypes("rotated", "nl/*", "first", "scanned", "rescanned", "renewed", "inherited")
	c.requireEventTypes("b", "nl/*")
	if output := c.mustRunAs("rotated", "read", "nl/rtm", "--own").Stdout; !strings.Contains(output, `"subject":"c","issuers":[{"grant":`) {
		t.Errorf("the inherited grant's entry lacks its signer: %s", output)
	}
}

func TestCompetitorAddsNothingToTheOwnEntriesOfAPinnedKey(t *testing.T) {
	c := startBrokerCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
	first := c.issueGrant("admin", "c", "c", "--expires", "8d")
	c.mustRunAs("c", "accept", "nl/*", "--issuer", c.getPublicKey("admin"), "--subject", "c")
	c.appendAs("c", "nl", "first")
	c.issueGrant("b", "impostor", "c")
	c.appendAs("impostor", "nl", "forged")
	c.mustRunAs("b", "rotate", "nl", "--public-key", c.getPublicKey("impostor"), "--new-public-key", c.getPublicKey("c"))
	c.requireEventTypes("c", "nl", "first")

	renewal := c.issueGrant("admin", "c", "c", "--expires", "9d")
	c.MustRun("", "revoke", "nl", "--grant", first)
	c.MustRun("", "shard", "create", "nl/rtm")
	c.appendAs("c", "nl/rtm", "inherited")
	c.requireEventTypes("c", "nl/*", "first", "inherited")
	// Only the competitor's grant remains.
	c.MustRun("", "revoke", "nl", "--grant", renewal)
	c.requireRefusal("c", "read", "nl", "--own")
}

func TestBrokerWritesAndReadsWithOnlyReadOwn(t *testing.T) {
	c := startBrokerCluster(t, devcluster.Options{})
	receipts, cursorPath, outbox := t.TempDir(), filepath.Join(t.TempDir(), "cursor"), filepath.Join(t.TempDir(), "outbox")
	c.appendAs("b", "nl/rtm", "first", "--receipt-directory", receipts)
	c.mustRunAs("b", "verify", testutil.Must(filepath.Glob(filepath.Join(receipts, "*")))[0], "--trust", c.TrustPath)
	foreign := c.appendAs("a", "nl/rtm", secret)
	refused := c.runAs("b", `{"key":"box","type":"late","if_last_position":0}`, "append", "nl/rtm", "--outbox-directory", outbox).RequireExitCode(t, 3)
	if !strings.Contains(refused.Stdout, fmt.Sprint(`"last_position":`, foreign)) || strings.Contains(refused.Stdout+refused.Stderr, secret) {
		t.Errorf("expected only the position %d: %s", foreign, refused)
	}
	c.mustRunAs("b", "read", "nl/rtm", "--own", "--cursor-file", cursorPath)
	splitTime := time.Now().UTC().Format(time.RFC3339Nano)
	c.runAs("b", fmt.Sprintf(`{"key":"box","type":"second","if_last_position":%d}`, foreign), "append", "nl/rtm", "--outbox-directory", outbox).RequireExitCode(t, 0)
	for expected, flags := range map[string][]string{
		"second": {"--cursor-file", cursorPath}, "first": {"--until", splitTime}, "second,": {"--since", splitTime},
		"": {"--until", "2001-01-01"}, "first,": {"--types", "fi"}, ",": {"--from", "1000"},
	} {
		output := c.mustRunAs("b", append([]string{"read", "nl/rtm", "--own"}, flags...)...).Stdout
		if actual := strings.Join(findGroups(`"type":"([^"]*)"`, output), ","); actual != strings.TrimSuffix(expected, ",") {
			t.Errorf("%v printed the types %q, expected %q", flags, actual, expected)
		}
	}
	for _, position := range []uint64{foreign, 1000} {
		c.runAs("b", "", "read", "nl/rtm", "--own", "--after", client.Cursor{Position: position}.String()).RequireExitCode(t, 5)
	}

	c.MustRun("", "erase", "nl/rtm", "--key", "box")
	c.Nodes[0].Kill()
	c.requireEventTypes("b", "nl/rtm", "first", "second")
	if output := c.mustRunAs("b", "read", "nl/rtm", "--own").Stdout; strings.Contains(output, "holder") || strings.Count(output, "erased_by") != 2 || strings.Contains(output, "tombstone") {
		t.Errorf("expected two stubs and no tombstone: %s", output)
	}
}

func TestOwnFollowerOfACountryJoinsANewPort(t *testing.T) {
	c := startBrokerCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
	c.appendAs("b", "nl", "first")
	follower := exec.CommandContext(harness.NewContext(t), harness.GetExecutable(t), "read", "nl/*", "--own", "--follow", "--config", c.ConfigPath, "--key-file", c.getKeyPath("b"))
	lines := bufio.NewScanner(testutil.Must(follower.StdoutPipe()))
	testutil.RequireNoError(t, follower.Start())
	t.Cleanup(func() { _ = follower.Wait() }) // The end of the test's context kills it.
	lines.Scan()
	c.MustRun("", "shard", "create", "nl/rtm")
	c.appendAs("a", "nl/rtm", secret)
	c.appendAs("b", "nl/rtm", "second")
	if lines.Scan(); !strings.HasPrefix(lines.Text(), "nl/rtm ") || !strings.Contains(lines.Text(), "second") {
		t.Errorf("the follower printed %q, expected the broker's event in the new port", lines.Text())
	}
}

func TestReadOwnNeedsFeatureLevel5(t *testing.T) {
	t.Parallel()
	c := &brokerCluster{harness.StartCluster(t, devcluster.Options{ReplicaCount: 1, FeatureLevel: entry.FeatureLevelProvedFacts}), t}
	if result := c.Run("", "grant", "nl/rtm", "--public-key", c.getPublicKey("a"), "--subject", "a", "--allow", "append,read-own"); result.ExitCode == 0 || !strings.Contains(result.Stdout, "upgrade finalize") {
		t.Errorf("expected a refusal that names the remedy: %s", result)
	}
	c.MustRun("", "upgrade", "finalize", "nl")
	c.issueGrant("admin", "a", "a")
	c.appendAs("a", "nl/rtm", "released")
	c.requireEventTypes("a", "nl/rtm", "released")
}

func TestCompetitorReadsNothingOnAnyPath(t *testing.T) {
	c := startBrokerCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/ams", "nl/rtm"}, ReplicaCount: 1, ViewCount: 1})
	c.appendAs("b", "nl/rtm", "own")
	position := c.appendAs("a", "nl/rtm", secret)
	c.MustRun("", "checkpoint", "nl/rtm")
	c.requireEventTypes("b", "nl/rtm", "own")
	path := filepath.Join(t.TempDir(), "output")
	for _, arguments := range [][]string{
		{"read", "nl/rtm"}, {"history", "nl/rtm", "box"}, {"get", "nl/rtm", "box"}, {"holdings", "nl/rtm", secret[:3]}, {"digest", "nl/rtm"},
		{"grants", "nl/rtm"}, {"checkpoints", "nl/rtm"}, {"snapshots", "nl/rtm"}, {"audit", "nl/rtm", "--key", "box"}, {"export", "nl/rtm", path},
		{"prove", "nl/rtm", fmt.Sprint(position), "--output", path}, {"prove", "nl/rtm", "--key", "box", "--output", path},
	} {
		c.requireRefusal("b", arguments...)
	}
	if result := c.runAs("b", "", "status"); strings.Contains(result.Stdout, secret) || !strings.Contains(result.Stdout, "nl/rtm") {
		t.Errorf("expected a status without subjects: %s", result)
	}
	relay := &devcluster.Process{Name: "relay", Address: testutil.Must(c.Ports.AllocateAddress()), LogFile: filepath.Join(t.TempDir(), "log")}
	relay.Command = []string{harness.GetExecutable(t), "relay", "nl/*", "--listen", relay.Address, "--config", c.ConfigPath}
	t.Cleanup(relay.Kill)
	c.MustStart(relay)
	for _, process := range []*devcluster.Process{c.Nodes[0], c.Views[0], relay} {
		target := transport.Target{Address: process.Address, Unauthenticated: true}
		c.checkEveryMethod(target, position)
		for _, request := range []*api.TailRequest{{}, {ReceivesStripes: true}, {JoinsTrees: true}, {TreeId: 1}} {
			request.Shard, request.FromPosition = "nl/rtm", 1
			conn := testutil.Must(transport.Dial(t.Context(), transporttest.NewCertificate(t, c.getSigner("b")), target, transport.ProtocolTail))
			context.AfterFunc(harness.NewContext(t), func() { conn.Close() })
			testutil.RequireNoError(t, conn.WriteMessage(transport.FrameTailRequest, request))
			testutil.RequireCode(t, conn.ReadMessage(transport.FrameTailStatus, &api.TailStatus{}), entry.CodePermissionDenied)
		}
	}
	c.checkEveryRecord(position)
}

// checkEveryRecord requests each record as b, which gets only its event, its grant, and the genesis that is its issuer's grant.
func (c *brokerCluster) checkEveryRecord(foreignPosition uint64) {
	target := transport.Target{Address: c.Nodes[0].Address, Unauthenticated: true}
	reads := transport.NewReadClient(transporttest.NewHTTPClient(c.t, c.getSigner("b"), target), target.GetURL())
	var served []uint64
	refusals := map[string]bool{}
	for position := uint64(1); position <= foreignPosition+1; position++ {
		if _, err := transport.Call(c.t.Context(), reads.GetRecords, &api.GetRecordsRequest{Shard: "nl/rtm", Positions: []uint64{1, position}}); err == nil {
			served = append(served, position)
		} else {
			refusals[err.Error()] = true
		}
	}
	own := harness.DecodeLine[struct{ Position, Grant uint64 }](c.t, c.mustRunAs("b", "read", "nl/rtm", "--own"))
	if expected := []uint64{1, own.Grant, own.Position}; !slices.Equal(served, expected) || len(refusals) != 1 {
		c.t.Errorf("the node served the records %v, and refused with %v; expected %v, and one refusal for all others", served, refusals, expected)
	}
}

// checkEveryMethod calls each method of each service as b, for the key "box" and another writer's record at position.
// A new method fails here unless it refuses b, or is listed as one that answers it.
func (c *brokerCluster) checkEveryMethod(target transport.Target, position uint64) {
	// These methods are public, or answer only about the caller.
	answering := strings.Fields(`GetHead GetPositions GetConsistencyProof GetLeafProof GetLeader GetStatus GetViewStatus
		CompareChainHash Append ResolveCondition FindOwnPositions GetWriterState`)
	ctx, query := harness.NewContext(c.t), map[string]any{"shard": "nl/rtm", "min_position": position}
	keyHash, publicKey := entry.HashKey(testutil.Must(c.Client.GetShardID(ctx, "nl/rtm")), []byte("box")), c.getSigner("a").GetPublicKey()
	message := testutil.Must(json.Marshal(map[string]any{
		"shard": "nl/rtm", "query": query, "queries": []any{query, map[string]any{"shard": "nl/ams"}},
		"key": "Ym94", "party": "a", "public_key": publicKey[:], "allow_descendants_only": true,
		"include_unaccepted": true, "key_hash": keyHash[:], "positions": []uint64{position}, "position": position, "from_position": position, "to_position": position,
		"manifest_hash": make([]byte, 32), "chunk_hash": make([]byte, 32), "keys": []string{base64.StdEncoding.EncodeToString([]byte("box"))},
	}))
	httpClient := transporttest.NewHTTPClient(c.t, c.getSigner("b"), target)
	refusalCount := 0
	checkMethod := func(method protoreflect.MethodDescriptor) {
		url := fmt.Sprintf("%s/%s/%s", target.GetURL(), method.Parent().FullName(), method.Name())
		request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(message)))
		request.Header.Set("Content-Type", "application/json")
		response, err := httpClient.Do(request)
		testutil.RequireNoError(c.t, err)
		defer response.Body.Close()
		body := string(testutil.Must(io.ReadAll(response.Body)))
		switch {
		case strings.Contains(body, secret), strings.Contains(body, `"records"`), strings.Contains(body, `"grants"`), method.Name() == "FindOwnPositions" && strings.Contains(body, `"positions"`):
			c.t.Errorf("%s revealed %s", url, body)
		case response.StatusCode == http.StatusForbidden, response.StatusCode == http.StatusUnauthorized:
			refusalCount++
		case strings.Contains(body, "is not implemented"), strings.HasPrefix(body, "404 page"):
		case method.Name() == "PlanRecovery" && response.StatusCode == http.StatusBadRequest: // It takes no shard field.
		case method.Name() == "StoreRecords" && body == "{}": // The node has no object store.
		case !slices.Contains(answering, string(method.Name())):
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

// listProxyRoutes returns the path of each route in the sources of the proxy command, without its prefix.
func listProxyRoutes(t *testing.T) (routes []string) {
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(harness.GetModuleRoot(), "cmd/chainlog/*.go"))) {
		if !strings.HasSuffix(path, "_test.go") {
			routes = append(routes, findGroups(`"/v1/([a-z/_-]+)"`, readProjectFile(t, "cmd/chainlog/"+filepath.Base(path)))...)
		}
	}
	return routes
}

func TestProxyWithReadOwnServesOnlyOwnEntries(t *testing.T) {
	c := startBrokerCluster(t, devcluster.Options{ReplicaCount: 1, ViewCount: 1})
	proxy := startProxy(t, c.Cluster, "--key-file", c.getKeyPath("b"))
	subscription, err := proxy.sendRequest("subscribe?shard=nl/rtm&own=true", "")
	testutil.RequireNoError(t, err)
	defer subscription.Body.Close()
	c.appendAs("a", "nl/rtm", secret)
	receipt := proxy.getAnswer(appendTarget, formatEvent("box"))
	c.appendAs("a", "nl/rtm", secret)
	readBody := func(target, body string) (int, string) {
		response, err := proxy.sendRequest(target, body)
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode, string(testutil.Must(io.ReadAll(response.Body)))
	}
	for _, target := range []string{"history?key=box", "read?from=1"} {
		if _, body := readBody(fmt.Sprintf("%s&shard=nl/rtm&own=true&min_position=%d", target, receipt.Position), ""); !strings.Contains(body, "Maersk") || strings.Contains(body, secret) {
			t.Errorf("%s answered %s", target, body)
		}
	}
	// Each route must refuse b, with one of these parameters and methods. Only append takes its request.
	for _, route := range slices.DeleteFunc(listProxyRoutes(t), func(route string) bool { return route == "append" }) {
		isRefused := false
		for _, parameters := range []string{"shard=nl/rtm", "shard=nl/rtm&key=box", "shard=nl/rtm&party=a", "country=nl&case=1", "country=nl&case=1&key=box"} {
			for _, requestBody := range []string{"", " "} {
				status, body := readBody(route+"?"+parameters, requestBody)
				if isRefused = isRefused || status == http.StatusForbidden; status == http.StatusOK || strings.Contains(body, secret) {
					t.Errorf("%s with %q answered %d: %s", route, parameters, status, body)
				}
			}
		}
		if !isRefused {
			t.Errorf("no request to %s reached a check of the permission; add its parameters to this test", route)
		}
	}

	// More entries than one list and one response hold.
	const eventCount = 1100
	c.runAs("b", harness.FormatEvents("crate", eventCount), "append", "nl/rtm").RequireExitCode(t, 0)
	lines := bufio.NewScanner(subscription.Body)
	for _, expected := range strings.SplitAfterN(c.mustRunAs("b", "read", "nl/rtm", "--own").Stdout, "\n", eventCount+1)[:eventCount+1] {
		if !lines.Scan() || lines.Text()+"\n" != expected || strings.Contains(expected, secret) {
			t.Fatalf("the subscription has %q, expected %q", lines.Text(), expected)
		}
	}
	c.MustRun("", "revoke", "nl/*", "--public-key", c.getPublicKey("b"))
	if lines.Scan(); !strings.Contains(lines.Text(), string(entry.CodePermissionDenied)) {
		t.Errorf("after the revocation the subscription has %q", lines.Text())
	}
}
