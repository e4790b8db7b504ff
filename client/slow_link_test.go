package client_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// newSlowLinkFixture returns one node behind a link of 100 kB/s, and the positions of events that do not compress.
func newSlowLinkFixture(t *testing.T, recordCount, payloadBytes int) (f *fixture, positions []uint64) {
	testutil.SkipIfShort(t)
	f = newFixture(t, 1)
	for range recordCount {
		payload := make([]byte, payloadBytes)
		testutil.Must(rand.Read(payload))
		positions = append(positions, f.Log.Admin.AppendEvent("scan", "key", string(payload)))
	}
	node := f.Country.GetRegistry().ListNodes()[0]
	node.Address = testutil.StartSlowLink(t, node.Address, 100_000)
	f.Country.Configure(entry.PutNode{Node: node})
	return f, positions
}

func TestRecordsArriveOverALinkThatNeedsLongerThanTheTimeout(t *testing.T) {
	f, positions := newSlowLinkFixture(t, 100, 10_000)
	f.client.SetTimeout(4 * time.Second)
	records, err := f.client.GetRecords(t.Context(), shard, positions...)
	testutil.RequireNoError(t, err)
	requireEqual(t, "number of records", len(records), len(positions))
	f.SetBehavior(fakecluster.Behavior{IsPaused: true})
	_, err = f.client.GetRecords(t.Context(), shard, positions...)
	testutil.RequireCode(t, err, entry.CodeTimeout)
}

func TestConsumerGetsAPageThatTakesSecondsToArrive(t *testing.T) {
	f, _ := newSlowLinkFixture(t, 1, 300_000)
	consumer, _ := f.newConsumer(client.ConsumerOptions{})
	requireRecords(t, consumer, f.Log, 1)
}

func TestGetVerifierWaitsForAPageThatNeedsLongerThanTheTimeout(t *testing.T) {
	f, positions := newSlowLinkFixture(t, 1, 500_000)
	f.client.SetTimeout(4 * time.Second)
	state, err := f.client.GetVerifier(t.Context(), shard)
	testutil.RequireNoError(t, err)
	requireEqual(t, "position", state.GetPosition(), positions[0])
}
