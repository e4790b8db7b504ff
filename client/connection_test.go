package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestWriterKeepsAReplicaThatAnswersPingsDuringAnElection(t *testing.T) {
	f := newFixture(t, 3)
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
}

func TestWriterKeepsASlowReplicaThatAnswersBeforeAnyHandshake(t *testing.T) {
	f := newFixture(t, 3)
	writer := f.newWriter(client.WriterOptions{})
	testutil.RequireNoError(t, writer.Connect(t.Context()))
	f.SetBehavior(fakecluster.Behavior{IsPaused: true, HoldsHandshakes: true})
	time.AfterFunc(shortTimeout, func() { f.SetBehavior(fakecluster.Behavior{HoldsHandshakes: true}) })
	f.requireSaved(writer, "delayed")
	f.requireSaved(writer, "next")
	f.requirePayloads("delayed", "next")
}
