package commands

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const appendTarget = "append?shard=nl/rtm"

// proxyProcess is a running `chainlog proxy`.
type proxyProcess struct {
	*devcluster.Process
	t      testing.TB
	client *http.Client
	token  atomic.Value
}

// proxyAnswer has the members of any first line of a response.
type proxyAnswer struct {
	harness.ResultLine
	LastPosition uint64 `json:"last_position"`
	State        struct{ Holder string }
	Events       []struct{ Key string }
	status       int
}

func startProxy(t testing.TB, cluster *harness.Cluster, flags ...string) *proxyProcess {
	directory, address := t.TempDir(), testutil.Must(cluster.Ports.AllocateAddress())
	p := &proxyProcess{t: t, client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}, Timeout: harness.Timeout}, Process: &devcluster.Process{
		Name: "proxy", Address: address, DataDirectory: directory, LogFile: filepath.Join(directory, "log"),
		Command: append([]string{harness.GetExecutable(t), "proxy", "--config", cluster.ConfigPath, "--listen", address, "--state-directory", directory, "--timeout", "1m"}, flags...),
	}}
	t.Cleanup(func() {
		p.client.CloseIdleConnections()
		if p.Stop(); strings.Contains(p.ReadLogTail(), "goroutine ") {
			t.Errorf("the proxy logged a panic or a data race:\n%s", p.ReadLogTail())
		}
	})
	p.startProcess()
	return p
}

func (p *proxyProcess) startProcess() {
	testutil.RequireNoError(p.t, p.Start(harness.NewContext(p.t)))
	p.token.Store(string(testutil.Must(os.ReadFile(filepath.Join(p.DataDirectory, "token")))))
}

// sendRequest uses POST if there is a body. headers are pairs of name and value.
func (p *proxyProcess) sendRequest(target, body string, headers ...string) (*http.Response, error) {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request := testutil.Must(http.NewRequestWithContext(p.t.Context(), method, "http://"+p.Address+"/v1/"+target, strings.NewReader(body)))
	request.Header.Set("Authorization", fmt.Sprint("Bearer ", p.token.Load()))
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	return p.client.Do(request)
}

// getAnswer returns the status 0 if the transfer fails.
func (p *proxyProcess) getAnswer(target, body string, headers ...string) (answer proxyAnswer) {
	if response, err := p.sendRequest(target, body, headers...); err == nil {
		defer response.Body.Close()
		if json.NewDecoder(response.Body).Decode(&answer) == nil {
			answer.status = response.StatusCode
		}
		_, _ = io.Copy(io.Discard, response.Body) // It only lets the connection be reused.
	}
	return answer
}

func formatEvent(key string) string {
	return fmt.Sprintf("{\n\"key\": %q, \"type\": \"loaded\", \"payload\": {\"holder\": \"Maersk\"}}", key)
}

func TestProxyAppendsOnceThroughKillsOfItselfAndTheLeader(t *testing.T) {
	t.Parallel()
	const keyCount, callerCount = 400, 8
	cluster := harness.StartCluster(t, devcluster.Options{})
	proxy, ctx := startProxy(t, cluster), harness.NewContext(t)
	// Two callers send each request at about the same time.
	var answers [2 * keyCount]proxyAnswer
	var requestCount atomic.Int64
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for index := requestCount.Add(1) - 1; index < 2*keyCount; index = requestCount.Add(1) - 1 {
				for key := fmt.Sprint("key-", index/2); answers[index].status != http.StatusOK && answers[index].Outcome != client.Refused && ctx.Err() == nil; {
					answers[index] = proxy.getAnswer(appendTarget, formatEvent(key), "Idempotency-Key", key)
				}
			}
		})
	}
	for round := int64(1); round <= 6; round++ {
		harness.WaitUntil(t, "further requests", func() bool { return requestCount.Load() >= 100*round })
		if round == 3 {
			cluster.MustFindLeader("nl/rtm").Kill()
		}
		proxy.Kill()
		proxy.startProcess()
	}
	callers.Wait()
	records := map[string][]harness.Record{}
	for _, record := range cluster.ReadLog("nl/rtm") {
		for _, event := range record.Events {
			records[event.Key] = append(records[event.Key], record)
		}
	}
	for index, answer := range answers {
		if saved := records[fmt.Sprint("key-", index/2)]; len(saved) != 1 || saved[0].Position != answer.Position || saved[0].ChainHash != answer.ChainHash {
			t.Fatalf("request %d got %+v, and the log has %+v", index, answer, saved)
		}
	}
}

func TestProxyFinishesAnUnknownAppendAfterAnOutage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	proxy := startProxy(t, cluster, "--timeout", "2s")
	harness.WaitUntil(t, "a receipt", func() bool {
		return proxy.getAnswer(appendTarget, formatEvent("before"), "Idempotency-Key", "1").Outcome == client.Saved
	})
	cluster.Nodes[0].Kill()
	cluster.Nodes[1].Kill()
	if answer := proxy.getAnswer(appendTarget, formatEvent("during"), "Idempotency-Key", "2"); answer.Outcome != client.Unknown || answer.status != http.StatusServiceUnavailable {
		t.Fatalf("without a majority the answer is %+v, expected an unknown outcome", answer)
	}
	proxy.Kill()
	cluster.MustStart(cluster.Nodes[:2]...)
	proxy.startProcess()
	harness.WaitUntil(t, "the upload of the queued entry", func() bool { return proxy.getAnswer("history?shard=nl/rtm&key=during", "").Position != 0 })
}

func TestProxyRefusesInvalidRequestsAndSavesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	proxy, event := startProxy(t, cluster), formatEvent("box")
	saved := proxy.getAnswer(appendTarget, "["+event+","+formatEvent("lid")+"]", "Idempotency-Key", "used")
	for name, test := range map[string]struct {
		target, body string
		headers      []string
		status       int
	}{
		"no token":             {appendTarget, event, []string{"Authorization", ""}, 401},
		"read without a token": {"read?shard=nl/rtm", "", []string{"Authorization", "Bearer other"}, 401},
		"web page":             {appendTarget, event, []string{"Origin", "null"}, 403},
		"reused key":           {appendTarget, event, []string{"Idempotency-Key", "used"}, 409},
		"empty key":            {appendTarget, event, []string{"Idempotency-Key", ""}, 400},
		"long key":             {appendTarget, event, []string{"Idempotency-Key", strings.Repeat("k", 201)}, 400},
		"two documents":        {appendTarget, event + event, nil, 400},
		"empty array":          {appendTarget, "[]", nil, 400},
		"invalid second event": {appendTarget, "[" + event + ",1]", nil, 400},
		"too many events":      {appendTarget, "[" + strings.Repeat(event+",", entry.MaxEvents) + event + "]", nil, 413},
		"large body":           {appendTarget, event + strings.Repeat(" ", 2<<20), nil, 413},
		"unknown shard":        {"append?shard=nl/ams", event, nil, 404},
		"append by GET":        {appendTarget, "", nil, 404},
		"misspelled parameter": {"read?shard=nl/rtm&minposition=9", "", nil, 400},
		"negative position":    {"subscribe?shard=nl/rtm&from=-1", "", nil, 400},
		"missing parameter":    {"get?shard=nl/rtm", "", nil, 400},
	} {
		if answer := proxy.getAnswer(test.target, test.body, test.headers...); answer.status != test.status || answer.Code == "" {
			t.Errorf("%s: the answer is %+v, expected status %d and a code", name, answer, test.status)
		}
	}
	if log := cluster.ReadLog("nl/rtm"); uint64(len(log)) != saved.Position || len(log[len(log)-1].Events) != 2 {
		t.Errorf("the log is %+v, expected it to end with two events at position %d", log, saved.Position)
	}
	if mode := testutil.Must(os.Stat(filepath.Join(proxy.DataDirectory, "token"))).Mode(); mode != 0o600 {
		t.Errorf("the token has mode %s", mode)
	}
	cluster.Run("", "proxy", "--listen", ":0", "--state-directory", t.TempDir()).RequireExitCode(t, 2)
	cluster.Run("", "proxy", "--listen", "127.0.0.1:0", "--state-directory", proxy.DataDirectory).RequireExitCode(t, 2)
}

func TestProxySubscriptionFollowsTheGrantOfItsKey(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	signer, keyPath := entry.GenerateSigner(), filepath.Join(t.TempDir(), "broker.key")
	testutil.RequireNoError(t, client.SaveKey(keyPath, signer))
	proxy := startProxy(t, cluster, "--key-file", keyPath)
	for _, answer := range []proxyAnswer{proxy.getAnswer("subscribe?shard=nl/rtm", ""), proxy.getAnswer(appendTarget, formatEvent("box"))} {
		if answer.status != http.StatusForbidden {
			t.Fatalf("without a grant the answer is %+v", answer)
		}
	}
	grant := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun("", "grant", "nl/rtm", "--public-key", signer.GetPublicKey().String(), "--subject", "broker", "--allow", "append,read"))
	response, err := proxy.sendRequest(fmt.Sprint("subscribe?shard=NLRTM&from=", grant.Position+1), "")
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	lines := json.NewDecoder(response.Body)
	var line proxyAnswer
	for range 3 {
		var receipt proxyAnswer
		// A Writer repeats a refusal for a moment before it asks for its grants again.
		harness.WaitUntil(t, "the writer has its grant", func() bool {
			receipt = proxy.getAnswer(appendTarget, formatEvent("box"))
			return receipt.Code != entry.CodeUnknownGrant
		})
		if err := lines.Decode(&line); err != nil || line.Position != receipt.Position || line.ChainHash != receipt.ChainHash {
			t.Fatalf("the subscription sent %+v (%v), expected %+v", line, err, receipt)
		}
	}
	cluster.MustRun("", "revoke", "nl/rtm", "--public-key", signer.GetPublicKey().String())
	for err == nil {
		err = lines.Decode(&line)
	}
	if line.Code != entry.CodePermissionDenied || !strings.Contains(err.Error(), "unexpected EOF") {
		t.Errorf("the subscription ended with %+v and %v, expected %s and a broken transfer", line, err, entry.CodePermissionDenied)
	}
}

func TestProxySavesOneOfTheRequestsWithOneCondition(t *testing.T) {
	t.Parallel()
	proxy := startProxy(t, harness.StartCluster(t, devcluster.Options{}))
	formatBody := func(lastPosition uint64) string {
		return fmt.Sprintf(`[{"key":"box","type":"customs_release","if_last_position":%d},{"key":"other","type":"scanned"}]`, lastPosition)
	}
	lastPosition := uint64(0)
	for round := range 6 {
		// Round 0 has no idempotency keys, round 1 only such requests, and the others both kinds.
		sendRequest := func(caller int) proxyAnswer {
			if round == 0 || round > 1 && caller%2 == 0 {
				return proxy.getAnswer(appendTarget, formatBody(lastPosition))
			}
			return proxy.getAnswer(appendTarget, formatBody(lastPosition), "Idempotency-Key", fmt.Sprint(round, "-", caller))
		}
		var answers [8]proxyAnswer
		var callers sync.WaitGroup
		for caller := range answers {
			callers.Go(func() { answers[caller] = sendRequest(caller) })
		}
		callers.Wait()
		winner := max(0, slices.IndexFunc(answers[:], func(answer proxyAnswer) bool { return answer.Outcome == client.Saved }))
		position := answers[winner].Position
		for caller, answer := range answers {
			if round == 1 {
				answer = sendRequest(caller)
			}
			if caller == winner && (position == 0 || answer.Position != position) ||
				caller != winner && (answer.status != http.StatusPreconditionFailed || answer.LastPosition != position) {
				t.Fatalf("round %d: caller %d got %+v, and caller %d position %d", round, caller, answer, winner, position)
			}
		}
		lastPosition = position
	}
	if answer := proxy.getAnswer(appendTarget, formatBody(lastPosition), "Idempotency-Key", "1-0"); answer.status != http.StatusConflict {
		t.Errorf("an idempotency key with another condition got %+v", answer)
	}
	if answer := proxy.getAnswer(appendTarget, `[{"key":"a","type":"t"},{"key":"b","type":"t","if_last_position":0}]`); answer.status != http.StatusBadRequest {
		t.Errorf("a condition on the second event got %+v", answer)
	}
}

func TestProxyExamplesRun(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ViewCount: 1})
	proxy := startProxy(t, cluster)
	for tool, file := range map[string]string{"python3": "broker.py", "java": "Broker.java"} {
		t.Run(tool, func(t *testing.T) {
			// The java command compiles a source file only if it is part of a JDK.
			requireTools(t, tool, strings.Replace(tool, "java", "javac", 1))
			runExample := func() ([]byte, error) {
				return exec.CommandContext(harness.NewContext(t), tool, filepath.Join(harness.GetModuleRoot(), "examples/proxy", file), proxy.DataDirectory).Output()
			}
			output, err := runExample()
			if err != nil {
				t.Fatalf("%s: %#v", file, err)
			}
			lines := harness.DecodeLines[proxyAnswer](t, harness.Result{Stdout: string(output)})
			if len(lines) != 4 || lines[0].Outcome != client.Saved || lines[1].State.Holder != "Maersk" || lines[2].Outcome != client.Saved || lines[3].ChainHash != lines[0].ChainHash {
				t.Errorf("%s printed:\n%s", file, output)
			}
			hold := fmt.Sprintf(`{"key":%q,"type":"customs_hold"}`, map[string]string{"python3": "CSQU3054383", "java": "MSKU9070323"}[tool])
			position := proxy.getAnswer(appendTarget, hold).Position
			// The example's min_position is that of its first run, so wait until the view has the hold.
			proxy.getAnswer(fmt.Sprint("get?shard=nl/rtm&key=box&min_position=", position), "")
			if output, err := runExample(); err == nil || strings.Count(string(output), "\n") != 2 {
				t.Errorf("%s returned %v for a shipment on hold, expected a failure after the row:\n%s", file, err, output)
			}
		})
	}
	// The view has not reached this position.
	if answer := startProxy(t, cluster, "--timeout", "2s").getAnswer("get?shard=nl/rtm&key=box&min_position=1000", ""); answer.status != http.StatusServiceUnavailable {
		t.Errorf("a read beyond the head got %+v", answer)
	}
}

func BenchmarkProxyAppend(b *testing.B) {
	cluster := harness.StartCluster(b, devcluster.Options{})
	proxy, writer := startProxy(b, cluster), cluster.Client.NewWriter("nl/rtm", client.WriterOptions{})
	defer writer.Close()
	var keyCount atomic.Int64
	appendEvent := func(path string) bool {
		key := fmt.Sprint("key-", keyCount.Add(1))
		switch path {
		case "go":
			_, err := writer.Append(b.Context(), entry.Event{Key: []byte(key), Type: "loaded", Payload: []byte(`{"holder": "Maersk"}`)})
			return err == nil
		case "proxy":
			return proxy.getAnswer(appendTarget, formatEvent(key)).Outcome == client.Saved
		}
		return proxy.getAnswer(appendTarget, formatEvent(key), "Idempotency-Key", key).Outcome == client.Saved
	}
	for _, callerCount := range []int{1, 256} {
		for _, path := range []string{"go", "proxy", "idempotent"} {
			b.Run(fmt.Sprintf("callers=%d/%s", callerCount, path), func(b *testing.B) {
				var startedCount atomic.Int64
				var callers sync.WaitGroup
				for range callerCount {
					callers.Go(func() {
						for startedCount.Add(1) <= int64(b.N) {
							if !appendEvent(path) {
								b.Error("an append failed")
							}
						}
					})
				}
				callers.Wait()
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "appends/s")
			})
		}
	}
}
