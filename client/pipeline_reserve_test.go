package client

import (
	"errors"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// A replica below its reserve admits a filler without the continues flag, or after it has received the exempt entry that follows it.
func TestPipelineSendsAnExemptEntryAfterAFillerThatGetsOverloaded(t *testing.T) {
	for _, content := range []entry.Entry{{Kind: entry.KindTombstone}, {Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: 2}}} {
		t.Run(content.Kind.String(), func(t *testing.T) {
			p, now := pipeline{window: window{size: restartWindow}}, time.Now()
			p.startSession(newSession(entry.Hash{}, HeldGrant{Position: 1, Grant: entry.Grant{Permissions: entry.AllPermissions}}))
			p.firstSequence++ // The session has saved an entry.
			// refuseNextBatch returns false if the pipeline sends content, or needs the sender for another action.
			refuseNextBatch := func() bool {
				batch := p.takeBatch(now, nil, maxBatchEntries, maxBatchBytes)
				if p.getNextAction() != actionWait || len(batch) != 1 || batch[0].Kind != entry.KindEvents {
					return false
				}
				if !batch[0].Continues {
					return p.handleResult(now, batch[0].Sequence, Result{Outcome: Saved})
				}
				p.handleResult(now, batch[0].Sequence, Result{Outcome: Refused, Err: entry.Errorf(entry.CodeOverloaded, "the disk is full")})
				return p.recoverFromFailure() != nil
			}
			p.push(&pendingEntry{content: entry.Entry{Kind: entry.KindEvents}, queueTime: now, deadline: now.Add(time.Minute)})
			p.takeBatch(now, nil, maxBatchEntries, maxBatchBytes)
			p.handleDisconnect(entry.Errorf(entry.CodeUnavailable, "no answer"))
			if p.recoverFromFailure() == nil || !refuseNextBatch() {
				t.Fatal("the pipeline did not resend the unanswered event")
			}
			now = now.Add(time.Minute)
			p.abandonExpired(now, &entry.Error{Code: entry.CodeTimeout})
			p.takeCompleted()
			p.push(&pendingEntry{content: entry.Entry{Kind: entry.KindEvents}, queueTime: now, deadline: now.Add(time.Minute)})
			for range 2 {
				if !refuseNextBatch() || len(p.numbered) != 1 {
					t.Fatal("the filler has used the reserve for an event")
				}
			}
			p.abandon(p.waiting[0], &entry.Error{Code: entry.CodeTimeout})

			p.push(&pendingEntry{content: content, queueTime: now, deadline: now.Add(time.Minute)})
			err := errors.New("the pipeline sends only the filler")
			for range 10 {
				if !refuseNextBatch() {
					err = nil
				}
			}
			testutil.RequireNoError(t, err)
		})
	}
}
