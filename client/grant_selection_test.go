package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// appendType returns the saved entry of one event of eventType.
func (f *fixture) appendType(writer *client.Writer, eventType string) *entry.Entry {
	f.t.Helper()
	receipt, err := writer.Append(f.t.Context(), entry.Event{Type: eventType, Key: []byte("container")})
	testutil.RequireNoError(f.t, err)
	return testutil.Must(entry.Decode(f.Log.GetRecord(receipt.Position).Data))
}

func TestWriterReturnsToTheOldestGrantThatAllowsAnEntry(t *testing.T) {
	f := newFixture(t, 1)
	narrow := f.Log.Admin.Delegate(entry.Grant{Subject: "gate", Permissions: entry.PermissionAppend, TypePrefixes: []string{"gate_"}})
	wide := f.Log.AddWriter("gate", entry.PermissionAppend)
	writer := f.NewClient(narrow.Signers[0]).NewWriter(shard, client.WriterOptions{})
	defer writer.Close()
	for sequence := uint64(1); sequence <= 3; sequence++ {
		hold, gate := f.appendType(writer, "hold"), f.appendType(writer, "gate_out")
		requireEqual(t, "grants", fmt.Sprint(hold.Grant, gate.Grant), fmt.Sprint(wide.Grant, narrow.Grant))
		requireEqual(t, "sequence numbers", fmt.Sprint(hold.Sequence, gate.Sequence), fmt.Sprint(sequence, sequence))
	}
}

func TestWriterFindsAGrantThatWasRenewedJustAfterItsSessionOpened(t *testing.T) {
	f := newFixture(t, 1)
	writer := f.newWriter(client.WriterOptions{})
	f.appendType(writer, "scan")
	renewed := f.Log.AddWriter("scanner", entry.PermissionAppend)
	f.Log.Admin.Revoke(f.scanner)
	requireEqual(t, "grant", f.appendType(writer, "scan").Grant, renewed.Grant)
}

func TestWriterChangesToALaterRenewalBeforeItsGrantExpires(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		time.Sleep(time.Until(time.UnixMicro(logtest.NewLog(t).GetClock())))
		f, expiry := newClusterFixture(t, fakecluster.StartInVirtualTime(t, 1)), time.Now().Add(2*time.Minute)
		expiring := f.Log.Admin.Delegate(entry.Grant{Subject: "gate", Permissions: entry.PermissionAppend, ExpiresAt: expiry.UnixMicro()})
		writer := f.NewClient(expiring.Signers[0]).NewWriter(shard, client.WriterOptions{})
		defer writer.Close()
		requireEqual(t, "grant", f.appendType(writer, "scan").Grant, expiring.Grant)
		renewal := f.Log.AddWriter("gate", entry.PermissionAppend)
		requireEqual(t, "grant", f.appendType(writer, "scan").Grant, expiring.Grant)
		time.Sleep(90 * time.Second)
		requireEqual(t, "grant", f.appendType(writer, "scan").Grant, renewal.Grant)
	})
}

func TestWriterWaitsForItsIssuerAfterItsGrantIsPruned(t *testing.T) {
	f := newFixture(t, 1)
	broker := f.Log.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 1})
	writer := f.newWriter(client.WriterOptions{})
	f.appendType(writer, "scan")
	forged := newGrant("scanner")
	forged.Subject = "forged"
	broker.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &forged})
	f.Log.Admin.Revoke(f.scanner)
	f.Log.AppendCheckpoint()
	renewed := f.Log.AddWriter("scanner", entry.PermissionAppend)
	requireEqual(t, "grant", f.appendType(writer, "scan").Grant, renewed.Grant)
}

func TestRotationAwayAndBackSavesNoRefusedEntryAndStopsNoWriter(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		writer, signer := f.newWriter(client.WriterOptions{}), f.scanner.Signers[0]
		f.requireSaved(writer, "first")
		delayed := make(chan []byte, 1)
		f.interceptAppends(func(_ *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
			select {
			case delayed <- append([]byte(nil), data...):
				return newUnknownResult()
			default:
				return handle(data)
			}
		})
		f.Log.Admin.Rotate(f.scanner, logtest.NewSigner("other"))
		result := appendAll(t, writer, "delayed")[0]
		f.Nodes[0].SetBehavior(fakecluster.Behavior{})
		f.Log.Admin.Rotate(f.scanner, signer)
		f.Commit(f.Log, <-delayed)
		f.requirePayloads("first", "delayed")
		requireEqual(t, "outcome", result.Outcome, client.Unknown)
		testutil.WaitUntil(t, "the Writer uses the returned grant", func() bool { return appendAll(t, writer, "last")[0].Outcome == client.Saved })
		f.requirePayloads("first", "delayed", "last")
	})
}

func TestConfirmationOfWrongKeySendsNoContent(t *testing.T) {
	f := newFixture(t, 1)
	writer := f.newWriter(client.WriterOptions{})
	f.requireSaved(writer, "first")
	copies := make(chan bool, 16)
	f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		if hasPayload(decoded, "refused") {
			copies <- true
		}
		return handle(data)
	})
	f.Log.Admin.Rotate(f.scanner, logtest.NewSigner("other"))
	// A stalled connection can cause a second attempt, and with it an unknown outcome.
	if result := appendAll(t, writer, "refused")[0]; result.Outcome != client.Unknown {
		testutil.RequireCode(t, result.Err, entry.CodeWrongKey)
		requireEqual(t, "copies of the refused entry", len(copies), 1)
	}
}

func TestConfirmationDoesNotResendAnEntryThatIsReportedAsRefused(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		writer := f.newWriter(client.WriterOptions{})
		f.requireSaved(writer, "first")
		// The entry expires after its refusal, while its successor's attempt delays the confirmation.
		// On a slow machine its outcome is unknown instead.
		var result client.Result
		var hasRefused atomic.Bool
		isReported := make(chan struct{})
		f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
			if hasPayload(decoded, "expired") && !hasRefused.Swap(true) {
				if err := writer.AppendAsync(t.Context(), []entry.Event{newEvent("successor")}, func(client.Result) {}); err == nil {
					time.Sleep(10 * time.Millisecond)
				}
				return fakecluster.NewRefusal(entry.Errorf(entry.CodeSequenceGap, "injected"))
			}
			<-isReported
			return handle(data)
		})
		testutil.RequireNoError(t, writer.AppendAsync(deadlineContext{t.Context(), time.Now().Add(60 * time.Millisecond)}, []entry.Event{newEvent("expired")}, func(reported client.Result) {
			result = reported
			close(isReported)
		}))
		<-isReported
		f.requireSaved(writer, "last")
		if result.Outcome == client.Refused && slices.Contains(listPayloads(t, f.Log), "expired") {
			t.Fatalf("the log has the entry that was refused with %v", result.Err)
		}
	})
}

// deadlineContext gives an entry a deadline without ending, so that AppendAsync always queues it.
type deadlineContext struct {
	context.Context
	deadline time.Time
}

func (c deadlineContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestRotationBackSavesNoUnknownEntryAfterALaterOne(t *testing.T) {
	f := newFixture(t, 1)
	writer, signer := f.newWriter(client.WriterOptions{}), f.scanner.Signers[0]
	f.Log.AddWriter("scanner", entry.PermissionAppend)
	f.requireSaved(writer, "first")
	var delayed atomic.Pointer[[]byte]
	f.interceptAppends(func(_ *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		if delayed.CompareAndSwap(nil, new(slices.Clone(data))) {
			return newUnknownResult()
		}
		return handle(data)
	})
	f.Log.TrackKeys() // A replica appends this before the shard's first rotation.
	f.Log.Admin.Rotate(f.scanner, logtest.NewSigner("other"))
	requireEqual(t, "outcome", appendAll(t, writer, "delayed")[0].Outcome, client.Unknown)
	f.requireSaved(writer, "later")
	rotation := f.Commit(f.Log, f.Log.Admin.Sign(entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: f.scanner.Grant, PublicKey: signer.GetPublicKey()}}))
	requireEqual(t, "outcome of the delayed entry", f.Commit(f.Log, *delayed.Load()).Outcome, api.Outcome_OUTCOME_REFUSED)
	requireEqual(t, "code of the rotation back", entry.Code(rotation.GetError().GetCode()), entry.CodeInvalidKey)
}

func TestFillerThatConfirmsWrongKeyInvalidatesDelayedSuccessors(t *testing.T) {
	f := newFixture(t, 1)
	writer := f.newWriter(client.WriterOptions{})
	f.requireSaved(writer, "first")
	var successor atomic.Pointer[entry.Entry]
	f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		next := entry.Entry{Kind: entry.KindEvents, Grant: decoded.Grant, Stream: decoded.Stream, Sequence: decoded.Sequence + 1, Session: decoded.Session, Continues: true}
		next.Sign(f.Log.ID, f.scanner.Signers[0])
		// The grant is rotated away for the first attempt, and back before the confirmation.
		if successor.CompareAndSwap(nil, &next) {
			return fakecluster.NewRefusal(entry.Errorf(entry.CodeWrongKey, "injected"))
		}
		result := handle(data)
		if len(decoded.Events) == 0 && handle(successor.Load().Encode()).Outcome == api.Outcome_OUTCOME_SAVED {
			t.Error("the shard saved a delayed successor, which the Writer would sign again")
		}
		return result
	})
	f.requireSaved(writer, "second")
	f.requirePayloads("first", "second")
}
