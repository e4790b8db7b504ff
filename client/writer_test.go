package client_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

type appendHandler = func([]byte) *api.AppendResult

func (f *fixture) newWriter(options client.WriterOptions) *client.Writer {
	writer := f.client.NewWriter(shard, options)
	f.t.Cleanup(writer.Close)
	return writer
}

// interceptAppends passes the leader's entries to intercept, decoded and one at a time.
func (f *fixture) interceptAppends(intercept func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult) {
	var mutex sync.Mutex
	f.Nodes[0].SetBehavior(fakecluster.Behavior{InterceptAppend: func(data []byte, handle appendHandler) *api.AppendResult {
		mutex.Lock()
		defer mutex.Unlock()
		decoded, err := entry.Decode(data)
		if err != nil {
			f.t.Error(err)
			return nil
		}
		return intercept(decoded, data, handle)
	}})
}

func hasPayload(decoded *entry.Entry, payload string) bool {
	return len(decoded.Events) > 0 && string(decoded.Events[0].Payload) == payload
}

func newUnknownResult() *api.AppendResult {
	return &api.AppendResult{Outcome: api.Outcome_OUTCOME_UNKNOWN, Error: transport.EncodeError(entry.Errorf(entry.CodeNotLeader, "leadership was lost"))}
}

// appendAll pipelines payloads and returns their results in the order of the callbacks.
func appendAll(t *testing.T, writer *client.Writer, payloads ...string) []client.Result {
	var results []client.Result
	for _, payload := range payloads {
		if err := writer.AppendAsync(t.Context(), []entry.Event{newEvent(payload)}, func(result client.Result) { results = append(results, result) }); err != nil {
			t.Error(err)
		}
	}
	if err := writer.Flush(t.Context()); err != nil {
		t.Error(err)
	}
	return results
}

// requireSaved appends payloads and checks each receipt.
func (f *fixture) requireSaved(writer *client.Writer, payloads ...string) {
	f.t.Helper()
	results := appendAll(f.t, writer, payloads...)
	requireEqual(f.t, "result count", len(results), len(payloads))
	for i, result := range results {
		f.requireReceipt(result, payloads[i])
	}
}

func TestPipelinedAppendsAreSavedOnceInCallOrder(t *testing.T) {
	f := newFixture(t, 3)
	payloads := makePayloads("p", 500)
	f.requireSaved(f.newWriter(client.WriterOptions{MaxPendingEntries: 100}), payloads...)
	f.requirePayloads(payloads...)
}

func TestWriterCopiesEventsAndSaltsEachCopy(t *testing.T) {
	f := newFixture(t, 1)
	writer, events := f.newWriter(client.WriterOptions{}), []entry.Event{newEvent("a")}
	for _, payload := range "ab" {
		events[0].Payload[0] = byte(payload)
		testutil.RequireNoError(t, writer.AppendAsync(t.Context(), events, func(client.Result) {}))
	}
	testutil.RequireNoError(t, writer.Flush(t.Context()))
	f.requirePayloads("a", "b")
	history, err := f.client.GetHistory(t.Context(), shard, events[0].Key)
	testutil.RequireNoError(t, err)
	if first, second := history[0].Entry.Events[0].Salt, history[1].Entry.Events[0].Salt; first == second || first == [16]byte{} {
		t.Fatalf("salts are %x and %x, expected distinct random values", first, second)
	}
}

func TestWriterFollowsTheLeader(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, behavior := range map[string]fakecluster.Behavior{"deposed": {}, "killed": {IsDown: true}, "paused": {IsPaused: true}} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
				// The leader fails after it has saved an entry and before it has answered.
				f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
					result := handle(data)
					if !hasPayload(decoded, "p20") {
						return result
					}
					f.Nodes[0].SetBehavior(behavior)
					f.SetLeader(f.Nodes[1])
					return nil
				})
				payloads := makePayloads("p", 60)
				f.requireSaved(f.newWriter(client.WriterOptions{MaxPendingEntries: 8}), payloads...)
				f.requirePayloads(payloads...)
			})
		})
	}
}

func TestRetryAfterGapIsSavedOnce(t *testing.T) {
	f := newFixture(t, 1)
	// The first copies of both entries are delayed. The retry of the second meets a gap, and then
	// both first copies arrive.
	var delayed [][]byte
	attemptCount := 0
	f.interceptAppends(func(_ *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		switch attemptCount++; {
		case len(delayed) < 2 && attemptCount > 0:
			if !slices.ContainsFunc(delayed, func(other []byte) bool { return string(other) == string(data) }) {
				delayed = append(delayed, data)
			}
			if len(delayed) == 2 {
				attemptCount = -100
			}
			return newUnknownResult()
		case attemptCount == -99:
			return fakecluster.NewRefusal(entry.Errorf(entry.CodeOverloaded, "queue is full"))
		case attemptCount == -98:
			result := handle(data)
			if code := result.GetError().GetCode(); code != string(entry.CodeSequenceGap) {
				t.Errorf("the retry of the second entry has code %q, expected a gap", code)
			}
			handle(delayed[0])
			handle(delayed[1])
			return result
		}
		return handle(data)
	})
	f.requireSaved(f.newWriter(client.WriterOptions{}), "fifth", "sixth")
	f.requirePayloads("fifth", "sixth")
}

func TestUnansweredEntryIsUnknownAndNeverSavedAfterItsSuccessor(t *testing.T) {
	for _, isSaved := range []bool{false, true} {
		t.Run(fmt.Sprint("isSaved=", isSaved), func(t *testing.T) {
			f := newFixture(t, 1)
			writer := f.newWriter(client.WriterOptions{})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			delayed := make(chan []byte, 1)
			f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
				if !hasPayload(decoded, "lost") {
					return handle(data)
				}
				if ctx.Err() == nil {
					if delayed <- data; isSaved {
						handle(data)
					}
					cancel()
				}
				return newUnknownResult()
			})
			_, err := writer.Append(ctx, newEvent("lost"))
			requireEqual(t, "outcome", client.GetOutcome(err), client.Unknown)
			f.requireSaved(writer, "next")
			f.Commit(f.Log, <-delayed)
			if isSaved {
				f.requirePayloads("lost", "next")
			} else {
				f.requirePayloads("next")
			}
		})
	}
}

func TestShardWithoutLeaderRefusesAndThenResumes(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		writer := f.newWriter(client.WriterOptions{})
		f.requireSaved(writer, "before")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var attemptCount atomic.Int32
		f.interceptAppends(func(*entry.Entry, []byte, appendHandler) *api.AppendResult {
			attemptCount.Add(1)
			return fakecluster.NewRefusal(&entry.Error{Code: entry.CodeNoQuorum, RetryAfter: time.Hour})
		})
		_, err := writer.Append(withTimeout(t, 3*shortTimeout), newEvent("refused"))
		testutil.RequireCode(t, err, entry.CodeNoQuorum)
		requireEqual(t, "attempt count", attemptCount.Load(), 1)

		f.SetLeader(f.Nodes[1])
		position := f.Log.GetPosition()
		receipt, err := f.newWriter(client.WriterOptions{}).Append(ctx, newEvent("after"))
		testutil.RequireNoError(t, err)
		requireEqual(t, "position", receipt.Position, position+1)
		f.requirePayloads("before", "after")
	})
}

func TestRefusedSequenceNumberIsFilledForItsSuccessors(t *testing.T) {
	f := newFixture(t, 1)
	hasSeenSuccessor := false
	f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		hasSeenSuccessor = hasSeenSuccessor || hasPayload(decoded, "last")
		switch {
		case !hasPayload(decoded, "bad"):
			return handle(data)
		case hasSeenSuccessor:
			return fakecluster.NewRefusal(entry.Errorf(entry.CodeTypeNotAllowed, "refused by the test"))
		}
		return fakecluster.NewRefusal(entry.Errorf(entry.CodeOverloaded, "waiting for the successor"))
	})
	results := appendAll(t, f.newWriter(client.WriterOptions{}), "first", "bad", "last")
	f.requireReceipt(results[0], "first")
	testutil.RequireCode(t, results[1].Err, entry.CodeTypeNotAllowed)
	requireEqual(t, "outcome", results[1].Outcome, client.Refused)
	f.requireReceipt(results[2], "last")
	requireEqual(t, "position after the filler", results[2].Receipt.Position, results[0].Receipt.Position+2)
	f.requirePayloads("first", "last")
}

func TestInvalidEntriesAreRefusedInOrderAndTakeNoPosition(t *testing.T) {
	f := newFixture(t, 1)
	limited := f.Log.Admin.Delegate(entry.Grant{Subject: "limited", Permissions: entry.PermissionAppend, TypePrefixes: []string{"scan"}})
	writer := f.NewClient(limited.Signers[0]).NewWriter(shard, client.WriterOptions{})
	defer writer.Close()
	position := f.Log.GetPosition()
	var codes []entry.Code
	for _, event := range []entry.Event{
		newEvent("first"), {Type: "hold", Key: []byte("k")}, {Type: "scan"}, newEvent(strings.Repeat("x", entry.MaxEntryBytes)),
		{Type: "scan", ErasedBy: 3}, newEvent("last"),
	} {
		testutil.RequireNoError(t, writer.AppendAsync(t.Context(), []entry.Event{event}, func(result client.Result) { codes = append(codes, entry.GetCode(result.Err)) }))
	}
	testutil.RequireNoError(t, writer.Flush(t.Context()))
	expected := []entry.Code{"", entry.CodeTypeNotAllowed, entry.CodeMalformedEntry, entry.CodeEntryTooLarge, entry.CodeNotSubmittable, ""}
	requireEqual(t, "codes", fmt.Sprint(codes), fmt.Sprint(expected))
	requireEqual(t, "position", f.Log.GetPosition(), position+2)
}

func TestWriterSurvivesAnotherProcessOnItsStream(t *testing.T) {
	f := newFixture(t, 1)
	isTaken := map[string]bool{}
	f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		for _, payload := range []string{"p0", "p7"} {
			if hasPayload(decoded, payload) && !isTaken[payload] {
				otherWriter := f.Log.NewWriter(decoded.Grant, f.scanner.Signers...)
				otherWriter.Stream = decoded.Stream
				isTaken[payload] = handle(otherWriter.Sign(entry.Entry{Kind: entry.KindEvents, Sequence: decoded.Sequence})).GetError() == nil
			}
		}
		return handle(data)
	})
	payloads := makePayloads("p", 30)
	f.requireSaved(f.newWriter(client.WriterOptions{}), payloads...)
	f.requirePayloads(payloads...)
}

func TestManyWritersShareOneKey(t *testing.T) {
	f := newFixture(t, 1)
	var writers sync.WaitGroup
	for i := range 40 {
		writer := f.newWriter(client.WriterOptions{})
		writers.Go(func() {
			for _, result := range appendAll(t, writer, makePayloads(fmt.Sprintf("w%d-", i), 10)...) {
				if result.Err != nil {
					t.Error(result.Err)
				}
			}
		})
	}
	writers.Wait()
	payloads := listPayloads(t, f.Log)
	for i := range 40 {
		prefix := fmt.Sprintf("w%d-", i)
		own := slices.DeleteFunc(slices.Clone(payloads), func(payload string) bool { return !strings.HasPrefix(payload, prefix) })
		requireEqual(t, "payloads", fmt.Sprint(own), fmt.Sprint(makePayloads(prefix, 10)))
	}
}

func TestWriterContinuesUnderANewGrant(t *testing.T) {
	testutil.SkipIfShort(t)
	f := newFixture(t, 1)
	writer := f.newWriter(client.WriterOptions{})
	f.requireSaved(writer, "old")
	f.Log.Admin.Revoke(f.scanner)
	_, err := writer.Append(t.Context(), newEvent("revoked"))
	testutil.RequireCode(t, err, entry.CodeGrantRevoked)

	f.Log.AddWriter("scanner", entry.PermissionAppend)
	testutil.WaitUntil(t, "the writer finds the new grant", func() bool {
		_, err := writer.Append(t.Context(), newEvent("new"))
		return err == nil
	})
	f.requirePayloads("old", "new")
}

func TestPipelinedEntriesMoveToTheRenewedGrant(t *testing.T) {
	f := newFixture(t, 1)
	expiring := f.Log.Admin.Delegate(entry.Grant{Subject: "renewed", Permissions: entry.PermissionAppend, ExpiresAt: f.Log.GetClock() + 10_000})
	f.Log.AddWriter("renewed", entry.PermissionAppend)
	writer := f.NewClient(expiring.Signers[0]).NewWriter(shard, client.WriterOptions{})
	defer writer.Close()
	payloads := makePayloads("p", 40)
	f.requireSaved(writer, payloads...)
	f.requirePayloads(payloads...)
}

func TestWriterWaitsForTheOverloadHint(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		const hint = 150 * time.Millisecond
		var refusalTime time.Time
		f.interceptAppends(func(_ *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
			if refusalTime.IsZero() {
				refusalTime = time.Now()
				return fakecluster.NewRefusal(&entry.Error{Code: entry.CodeOverloaded, RetryAfter: hint})
			}
			if elapsed := time.Since(refusalTime); elapsed < hint {
				t.Errorf("the retry came after %s, expected at least %s", elapsed, hint)
			}
			return handle(data)
		})
		f.requireSaved(f.newWriter(client.WriterOptions{}), "p")
	})
}

func TestFullBufferBlocksAndCloseReportsPendingEntries(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		var receivedCount atomic.Int32
		f.interceptAppends(func(*entry.Entry, []byte, appendHandler) *api.AppendResult {
			receivedCount.Add(1)
			return nil
		})
		writer := f.newWriter(client.WriterOptions{MaxPendingEntries: 2})
		var outcomes []client.Outcome
		record := func(result client.Result) { outcomes = append(outcomes, result.Outcome) }
		for range 2 {
			testutil.RequireNoError(t, writer.AppendAsync(t.Context(), nil, record))
		}
		testutil.RequireCode(t, writer.AppendAsync(withTimeout(t, 50*time.Millisecond), nil, record), entry.CodeTimeout)
		testutil.WaitUntil(t, "the leader has both entries", func() bool { return receivedCount.Load() >= 2 })
		writer.Close()
		requireEqual(t, "outcomes", fmt.Sprint(outcomes), "[unknown unknown]")
		_, err := writer.Append(t.Context())
		testutil.RequireCode(t, err, entry.CodeClosed)
	})
}

func TestEntriesGoOnlyToRegisteredNodes(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		unregistered := f.StartUnregisteredNode("unregistered")
		unregistered.SetBehavior(fakecluster.Behavior{InterceptAppend: func([]byte, appendHandler) *api.AppendResult {
			t.Error("an unregistered node received an entry")
			return nil
		}})
		f.SetLeader(unregistered)
		// The registered nodes refuse each attempt, but the timeout may interrupt one and leave its outcome unknown.
		_, err := f.newWriter(client.WriterOptions{Timeout: shortTimeout}).Append(t.Context(), newEvent("secret"))
		requireEqual(t, "is saved", client.GetOutcome(err) == client.Saved, false)
		// With a RetryAfter beyond the timeout, no attempt is in flight when it ends.
		f.interceptAppends(func(*entry.Entry, []byte, appendHandler) *api.AppendResult {
			return fakecluster.NewRefusal(&entry.Error{Code: entry.CodeNoQuorum, RetryAfter: time.Hour})
		})
		_, err = f.newWriter(client.WriterOptions{Timeout: shortTimeout}).Append(t.Context(), newEvent("secret"))
		requireEqual(t, "outcome", client.GetOutcome(err), client.Refused)
		f.requirePayloads()

		// A hint's address is ignored even with a registered name.
		f.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			if response, ok := message.(*api.GetLeaderResponse); ok {
				response.Leader.Address = unregistered.Target.Address
			}
		}})
		f.SetLeader(f.Nodes[2])
		f.requireSaved(f.newWriter(client.WriterOptions{}), "secret")
	})
}

func TestWriterLeavesAFalseLeaderWithAHugeTerm(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			if response, ok := message.(*api.GetLeaderResponse); ok {
				response.Leader = &api.LeaderHint{Node: f.Nodes[2].Name, Term: 1 << 60}
			}
		}})
		writer := f.newWriter(client.WriterOptions{})
		testutil.RequireNoError(t, writer.Connect(t.Context()))
		f.SetBehavior(fakecluster.Behavior{})
		f.requireSaved(writer, "p")
	})
}

func TestWriterNamesTheCauseOfARefusal(t *testing.T) {
	f := newFixture(t, 1)
	reader := f.Log.AddWriter("reader", entry.PermissionRead).Signers[0]
	for _, test := range []struct {
		signer   *entry.Signer
		shard    entry.ShardName
		expected entry.Code
	}{
		{logtest.NewSigner("unauthorized"), shard, entry.CodeUnknownGrant},
		{reader, shard, entry.CodePermissionDenied},
		{reader, "nl/ams", entry.CodeUnknownShard},
		{reader, "de/ham", entry.CodeUnknownCountry},
		{reader, "NLRTM", entry.CodeInvalidArgument},
	} {
		derived, err := f.client.WithKey(test.signer)
		testutil.RequireNoError(t, err)
		writer := derived.NewWriter(test.shard, client.WriterOptions{})
		_, err = writer.Append(t.Context(), newEvent("p"))
		testutil.RequireCode(t, err, test.expected)
		writer.Close()
		derived.Close()
	}
	f.requirePayloads()
}

func TestOverloadIsTheCauseOfATimeoutAfterAFillerLostItsNumber(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		writer := f.newWriter(client.WriterOptions{})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
			if hasPayload(decoded, "next") {
				return fakecluster.NewRefusal(&entry.Error{Code: entry.CodeOverloaded, RetryAfter: time.Hour})
			}
			result := handle(data)
			if hasPayload(decoded, "lost") {
				cancel()
				return newUnknownResult()
			}
			return result
		})
		_, err := writer.Append(ctx, newEvent("lost"))
		testutil.RequireCode(t, err, entry.CodeOutcomeUnknown)
		_, err = writer.Append(withTimeout(t, 3*shortTimeout), newEvent("next"))
		testutil.RequireCode(t, err, entry.CodeOverloaded)
		f.requirePayloads("lost")
	})
}

func TestWriterAndOutboxThatReachOnlyAFollowerSave(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.Nodes[0].SetBehavior(fakecluster.Behavior{IsDown: true})
		f.Nodes[1].SetBehavior(fakecluster.Behavior{IsPaused: true})
		f.Nodes[2].SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			if response, ok := message.(*api.AppendResponse); ok {
				response.MoveTo = f.Nodes[0].Name
			}
		}})
		writer, outbox := f.newWriter(client.WriterOptions{}), openOutbox(t, t.TempDir())
		f.requireSaved(writer, "first")
		f.requireSaved(writer, "second")
		enqueuePayloads(t, outbox, "uploaded")
		testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
		f.requirePayloads("first", "second", "uploaded")
	})
}
