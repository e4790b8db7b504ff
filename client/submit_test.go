package client_test

import (
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSubmitSavesNoEntryOfAnotherStreamAfterARefusal(t *testing.T) {
	f := newFixture(t, 1)
	reader := f.Log.AddWriter("reader", entry.PermissionRead)
	content := entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{newEvent("payload")}}
	results := f.client.SubmitNew(t.Context(), shard, reader.Sign(content), f.scanner.Sign(content))
	testutil.RequireCode(t, results[0].Err, entry.CodePermissionDenied)
	requireEqual(t, "second outcome", results[1].Outcome, client.Refused)
	f.requirePayloads()
}

func TestOutboxDrainsOverALinkThatNeedsLongerThanTheTimeout(t *testing.T) {
	testutil.SkipIfShort(t)
	const bytesPerSecond, backlogBytes = 64_000, 750_000
	for name, entryCount := range map[string]int{"many entries": 750, "one entry": 1} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
				f.interceptAppends(func(_ *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
					time.Sleep(time.Duration(len(data)) * time.Second / bytesPerSecond)
					return handle(data)
				})
				f.client.SetTimeout(client.DefaultTimeout)
				outbox, entries := openOutbox(t, t.TempDir()), []client.OutboxEntry{}
				for _, id := range makePayloads("id", entryCount) {
					entries = append(entries, client.OutboxEntry{ID: []byte(id), Events: []entry.Event{newEvent(strings.Repeat("x", backlogBytes/entryCount))}})
				}
				testutil.RequireNoError(t, outbox.Enqueue(entries...))
				testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
				requireEqual(t, "number of events in the log", len(listPayloads(t, f.Log)), entryCount)
			})
		})
	}
}

func TestSubmitWithoutAVerdictDoesNotRefuseSavedBytes(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, behavior := range map[string]fakecluster.Behavior{
		"no node": {IsDown: true},
		"no majority": {InterceptAppend: func([]byte, appendHandler) *api.AppendResult {
			return fakecluster.NewRefusal(&entry.Error{Code: entry.CodeNoQuorum, RetryAfter: time.Hour})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
				data := f.scanner.Sign(entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{newEvent("once")}})
				f.requireReceipt(f.client.Submit(t.Context(), shard, data)[0], "once")
				f.SetBehavior(behavior)
				requireEqual(t, "outcome", f.client.Submit(withTimeout(t, shortTimeout), shard, data)[0].Outcome, client.Unknown)
				requireEqual(t, "outcome without an attempt", f.client.Submit(withTimeout(t, 0), shard, data)[0].Outcome, client.Unknown)
			})
		})
	}
}

func TestSubmittedEntryWithADelayedCopyIsNotRefusedForARotatedKey(t *testing.T) {
	for _, code := range []entry.Code{entry.CodeWrongKey, entry.CodeThresholdNotMet} {
		t.Run(string(code), func(t *testing.T) {
			f := newFixture(t, 1)
			var isDelayed atomic.Bool
			f.interceptAppends(func(*entry.Entry, []byte, appendHandler) *api.AppendResult {
				if isDelayed.Swap(true) {
					return fakecluster.NewRefusal(&entry.Error{Code: code})
				}
				return newUnknownResult()
			})
			data := f.scanner.Sign(entry.Entry{Kind: entry.KindEvents})
			requireEqual(t, "outcome with a delayed copy", f.client.Submit(t.Context(), shard, data)[0].Outcome, client.Unknown)
			requireEqual(t, "outcome of a second call", f.client.Submit(t.Context(), shard, data)[0].Outcome, client.Unknown)
			testutil.RequireCode(t, f.client.SubmitNew(t.Context(), shard, f.scanner.Sign(entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{newEvent("other")}}))[0].Err, code)
			requireEqual(t, "outcome in another Client", f.NewClient(f.scanner.Signers[0]).Submit(t.Context(), shard, data)[0].Outcome, client.Unknown)
		})
	}
}

func TestProposalIsRefusedAfterAFinalVerdict(t *testing.T) {
	f := newFixture(t, 1)
	grant := entry.Entry{Kind: entry.KindGrant, NewGrant: new(newGrant("a"))}
	proposal := client.Proposal{Entries: testutil.Must(f.client.Prepare(t.Context(), shard, grant, grant, grant))}
	proposal.Sign(f.Country.RootSigners[0])
	for code, expected := range map[entry.Code]client.Outcome{entry.CodeSequenceConflict: client.Refused, entry.CodeLimitExceeded: client.Unknown} {
		f.interceptAppends(func(*entry.Entry, []byte, appendHandler) *api.AppendResult {
			return fakecluster.NewRefusal(&entry.Error{Code: code})
		})
		for _, result := range f.client.SubmitProposal(t.Context(), &proposal) {
			requireEqual(t, "outcome after "+string(code), result.Outcome, expected)
		}
	}
}

func TestCopyOfAProposalFileIsNotRefusedWhileItsOriginalCanBeSaved(t *testing.T) {
	f := newFixture(t, 1)
	proposal := client.Proposal{Entries: testutil.Must(f.client.Prepare(t.Context(), shard, entry.Entry{Kind: entry.KindGrant, NewGrant: new(newGrant("a"))}))}
	proposal.Sign(f.Country.RootSigners[0])
	originalPath, copyPath := filepath.Join(t.TempDir(), "original.json"), filepath.Join(t.TempDir(), "copy.json")
	testutil.RequireNoError(t, errors.Join(client.SaveProposal(originalPath, &proposal), client.SaveProposal(copyPath, &proposal)))
	var attemptCount atomic.Int32
	f.interceptAppends(func(*entry.Entry, []byte, appendHandler) *api.AppendResult {
		if attemptCount.Add(1) == 1 {
			return newUnknownResult()
		}
		return fakecluster.NewRefusal(&entry.Error{Code: entry.CodeLimitExceeded})
	})
	submitFile := func(path string) client.Outcome {
		return f.NewClient(f.scanner.Signers[0]).SubmitProposalFile(t.Context(), path, testutil.Must(client.LoadProposal(path)))[0].Outcome
	}
	requireEqual(t, "outcome of the original", submitFile(originalPath), client.Unknown)
	requireEqual(t, "outcome of the copy", submitFile(copyPath), client.Unknown)
}
