package client_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// appendBehindSlowLink limits the node to 100 kB/s, and returns the positions of new events that do not compress.
func (f *fixture) appendBehindSlowLink(recordCount, payloadBytes int) (positions []uint64) {
	for range recordCount {
		payload := make([]byte, payloadBytes)
		testutil.Must(rand.Read(payload))
		positions = append(positions, f.Log.Admin.AppendEvent("scan", "key", string(payload)))
	}
	f.Nodes[0].LimitLink(100_000)
	return positions
}

func TestRecordsArriveOverALinkThatNeedsLongerThanTheTimeout(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		positions := f.appendBehindSlowLink(100, 10_000)
		f.client.SetTimeout(4 * time.Second)
		records, err := f.client.GetRecords(t.Context(), shard, positions...)
		testutil.RequireNoError(t, err)
		requireEqual(t, "number of records", len(records), len(positions))
		f.SetBehavior(fakecluster.Behavior{IsPaused: true})
		_, err = f.client.GetRecords(t.Context(), shard, positions...)
		testutil.RequireCode(t, err, entry.CodeTimeout)
	})
}

func TestConsumerGetsAPageThatTakesSecondsToArrive(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		f.appendBehindSlowLink(1, 300_000)
		consumer, _ := f.newConsumer(client.ConsumerOptions{})
		requireRecords(t, consumer, f.Log, 1)
	})
}

func TestConsumerProgressesOverALinkOf40Kilobits(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		f.appendBehindSlowLink(500, 2000)
		f.Nodes[0].LimitLink(5000)
		consumer, _ := f.newConsumer(client.ConsumerOptions{})
		// As `chainlog read` does, this gives up after a timeout without progress.
		for {
			startCount := consumer.GetProgressCount()
			_, err := consumer.Next(withTimeout(t, 10*time.Second))
			if err == nil || consumer.GetProgressCount() == startCount {
				// The error names the last source, unless the timeout comes while a connection waits behind the replaced ones.
				if entry.GetCode(err) == entry.CodeTimeout || err != nil && strings.Contains(err.Error(), "is at position 0") {
					err = errors.New("the consumer has stalled before its first record")
				}
				testutil.ExpectFailure(t, "stalled before its first record", err)
				return
			}
		}
	})
}

func TestConsumerProgressesIfATLSRecordTakesLongerThanTheLagWindow(t *testing.T) {
	for _, kilobitsPerSecond := range []int{40, 64, 128} {
		t.Run(fmt.Sprintf("%d kbit/s", kilobitsPerSecond), func(t *testing.T) {
			runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
				positions := f.appendBehindSlowLink(500, 2000)
				// LimitLink delivers 8 KiB at once, so no byte would arrive within the lag window.
				f.Nodes[0].LimitLink(math.Inf(1))
				f.Nodes[0].LimitNewConnections(kilobitsPerSecond * 1000 / 8)
				consumer, _ := f.newConsumer(client.ConsumerOptions{})
				for position := uint64(0); position < positions[len(positions)-1]; {
					// As `chainlog read` does, this fails after a timeout without progress.
					startCount := consumer.GetProgressCount()
					if batch, err := consumer.Next(withTimeout(t, 10*time.Second)); err == nil {
						position = batch.Records[len(batch.Records)-1].Position
					} else if consumer.GetProgressCount() == startCount {
						t.Fatalf("no progress after position %d: %v", position, err)
					}
				}
			})
		})
	}
}

func TestGetVerifierWaitsForAPageThatNeedsLongerThanTheTimeout(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		positions := f.appendBehindSlowLink(1, 500_000)
		f.client.SetTimeout(4 * time.Second)
		state, err := f.client.GetVerifier(t.Context(), shard)
		testutil.RequireNoError(t, err)
		requireEqual(t, "position", state.GetPosition(), positions[0])
	})
}
