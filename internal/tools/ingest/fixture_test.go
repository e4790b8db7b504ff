package ingest

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// fixture runs append with one outbox. Its writer may append the types that start with "scan".
type fixture struct {
	t       *testing.T
	cluster *fakecluster.Cluster
	// reader lacks the permission to append, so its lines stay queued.
	writer, reader *client.Client
	options        Options
	firstPosition  uint64
	payloadBytes   int
}

func newFixture(t *testing.T) *fixture { return newClusterFixture(t, fakecluster.Start(t, 1)) }

func newClusterFixture(t *testing.T, cluster *fakecluster.Cluster) *fixture {
	writer := cluster.Log.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend, TypePrefixes: []string{"scan"}})
	reader := cluster.Log.AddWriter("reader", entry.PermissionRead)
	return &fixture{
		t: t, cluster: cluster, writer: cluster.NewClient(writer.Signers[0]), reader: cluster.NewClient(reader.Signers[0]),
		options: Options{Shard: "nl/rtm", OutboxDirectory: t.TempDir(), RefusesUnauthorized: true}, firstPosition: cluster.Log.GetPosition() + 1,
	}
}

// parseLines takes lines of the form [ID=]TYPE[/KEY], separated by spaces.
func (f *fixture) parseLines(lines string) (inputs []Entry) {
	for index, line := range strings.Fields(lines) {
		input := Entry{Number: index + 1}
		if id, rest, hasID := strings.Cut(line, "="); hasID {
			input.ID, line = id, rest
		}
		eventType, key, _ := strings.Cut(line, "/")
		input.Events = []entry.Event{{Type: eventType, Key: []byte("box" + key), Payload: make([]byte, f.payloadBytes)}}
		inputs = append(inputs, input)
	}
	return inputs
}

// runResult implements Reporter.
type runResult struct {
	run        *Run
	results    []client.Result
	hasFailure bool
}

func (r *runResult) PrintResult(_ int, result client.Result) { r.PrintQueuedResult(result) }
func (r *runResult) PrintQueuedResult(result client.Result) {
	r.results, r.hasFailure = append(r.results, result), r.hasFailure || result.Err != nil
}
func (r *runResult) AddFailure(client.Result)  { r.hasFailure = true }
func (*runResult) PrintNotice(string, ...any)  {}
func (*runResult) FlushOutput() error          { return nil }
func (*runResult) NormalizeKeys([]entry.Event) {}

func (r *runResult) isAmbiguous() bool { return r.run.StopReason == StoppedAtAmbiguousEntry }

// runLines returns the error with which the command would end.
func (f *fixture) runLines(logClient *client.Client, assumption Assumption, lines string) (_ *runResult, err error) {
	options, result := f.options, &runResult{}
	options.Assumption = assumption
	if result.run, err = OpenRun(f.t.Context(), logClient, options, result); err != nil {
		return result, err
	}
	err = result.run.AppendInput(f.t.Context(), slices.Values(f.parseLines(lines)))
	result.hasFailure = result.hasFailure || err != nil
	return result, cmp.Or(result.run.Close(!result.hasFailure), err)
}

func (f *fixture) appendLines(logClient *client.Client, assumption Assumption, lines string) *runResult {
	result, err := f.runLines(logClient, assumption, lines)
	if _, isAmbiguous := errors.AsType[ambiguityError](err); !isAmbiguous && entry.GetCode(err) != entry.CodeOutcomeUnknown {
		testutil.RequireNoError(f.t, err)
	}
	if source, isFile := f.options.Source.(io.Closer); isFile {
		f.options.Source = nil
		testutil.RequireNoError(f.t, source.Close())
	}
	return result
}

// requireAmbiguity runs the writer without an assumption.
func (f *fixture) requireAmbiguity(isExpected bool, lines string) {
	f.t.Helper()
	if result := f.appendLines(f.writer, AssumeNothing, lines); result.isAmbiguous() != isExpected {
		f.t.Fatalf("input %q: ambiguous is %t, expected %t; results: %v", lines, !isExpected, isExpected, result.results)
	}
}

// restoreShard keeps only the first event.
func (f *fixture) restoreShard() {
	f.cluster.Log = f.cluster.Log.Fork(f.firstPosition)
	f.cluster.SetBehavior(fakecluster.Behavior{Log: f.cluster.Log})
}

// readLog returns the events in the form of parseLines.
func (f *fixture) readLog() (lines []string) {
	for position := f.firstPosition; position <= f.cluster.Log.GetPosition(); position++ {
		for _, event := range testutil.Must(entry.Decode(f.cluster.Log.GetRecord(position).Data)).Events {
			lines = append(lines, strings.TrimSuffix(event.Type+"/"+strings.TrimPrefix(string(event.Key), "box"), "/"))
		}
	}
	return lines
}

func (f *fixture) requireLog(expected string) {
	f.t.Helper()
	if actual := f.readLog(); !slices.Equal(actual, strings.Fields(expected)) {
		f.t.Fatalf("the log has %q, expected %q", actual, expected)
	}
}
