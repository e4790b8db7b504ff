package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestWriterKeepsAReplicaThatAnswersPingsDuringAnElection(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		var attemptCount atomic.Int32
		f.interceptAppends(func(*entry.Entry, []byte, appendHandler) *api.AppendResult {
			attemptCount.Add(1)
			return nil
		})
		writer := f.newWriter(client.WriterOptions{})
		testutil.RequireNoError(t, writer.Connect(t.Context()))
		_, err := writer.Append(withTimeout(t, 3*shortTimeout), newEvent("held"))
		testutil.RequireCode(t, err, entry.CodeOutcomeUnknown)
		// A busy machine may delay one ping. A Writer that ignored the answers would make three attempts.
		if count := attemptCount.Load(); count > 2 {
			t.Fatalf("the entry was sent %d times, expected at most 2", count)
		}
	})
}

func TestWriterKeepsASlowReplicaThatAnswersBeforeAnyHandshake(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		writer := f.newWriter(client.WriterOptions{})
		testutil.RequireNoError(t, writer.Connect(t.Context()))
		f.SetBehavior(fakecluster.Behavior{IsPaused: true, HoldsHandshakes: true})
		time.AfterFunc(shortTimeout, func() { f.SetBehavior(fakecluster.Behavior{HoldsHandshakes: true}) })
		f.requireSaved(writer, "delayed")
		f.requireSaved(writer, "next")
		f.requirePayloads("delayed", "next")
	})
}

func TestWriterDoesNotMoveBackToAReplicaThatHasJustFailed(t *testing.T) {
	runInVirtualTime(t, 2, func(t *testing.T, f *fixture) {
		failing := f.Nodes[1]
		var refusalCount atomic.Int32
		failing.SetBehavior(fakecluster.Behavior{InterceptAppend: func([]byte, appendHandler) *api.AppendResult {
			refusalCount.Add(1)
			return &api.AppendResult{Outcome: api.Outcome_OUTCOME_REFUSED, Error: &api.Error{Code: string(entry.CodeNotReady)}}
		}})
		f.Nodes[0].SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			if response, ok := message.(*api.AppendResponse); ok && len(response.Results) > 0 {
				response.MoveTo = failing.Name
			}
		}})
		writer := f.newWriter(client.WriterOptions{})
		testutil.WaitUntil(t, "the Writer has tried the failing replica", func() bool {
			f.requireSaved(writer, "earlier")
			return refusalCount.Load() > 0
		})
		expectedCount := refusalCount.Load()
		for range 20 {
			f.requireSaved(writer, "later")
			time.Sleep(10 * time.Millisecond)
		}
		requireEqual(t, "number of refusals", refusalCount.Load(), expectedCount)
	})
}
