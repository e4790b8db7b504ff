package ingest

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const defaultTimeout = 10 * time.Second

func TestSendWindowFillsASlowLinkWithinTheTimeout(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const entryCount, transferTime, roundTripTime = 30_000, time.Millisecond, 100 * time.Millisecond
		window, events, startTime := NewSendWindow(defaultTimeout), []entry.Event{{Payload: make([]byte, 1000)}}, time.Now()
		var latency time.Duration
		for index, sentTime := 0, startTime; index < entryCount; index++ {
			callback := window.AdmitEntry(events, func(client.Result) {})
			sentTime = time.Now().Add(max(time.Until(sentTime), 0) + transferTime)
			if latency = time.Until(sentTime) + roundTripTime; latency > defaultTimeout/2 {
				t.Fatalf("entry %d has a latency of %s, expected at most half of %s", index, latency, defaultTimeout)
			}
			time.AfterFunc(latency, func() { callback(client.Result{Outcome: client.Saved}) })
		}
		if duration := time.Since(startTime) + latency; duration > entryCount*transferTime+time.Second {
			t.Fatalf("the input took %s, expected the link's %s", duration, entryCount*transferTime)
		}
	})
}

func TestSendWindowDoesNotGrowWhileItIsUnused(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		window := NewSendWindow(defaultTimeout)
		for range 600 {
			window.AdmitEntry([]entry.Event{{Payload: make([]byte, 2000)}}, func(client.Result) {})(client.Result{Outcome: client.Saved})
		}
		if window.sizeBytes != minWindowBytes {
			t.Errorf("sizeBytes is %d, expected %d", window.sizeBytes, minWindowBytes)
		}
	})
}

func TestSendWindowIgnoresThePayloadOfAFailedCondition(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		window := NewSendWindow(defaultTimeout)
		failed := client.Result{Outcome: client.Refused, Err: entry.Errorf(entry.CodeConditionFailed, "the key has a later event")}
		for range 5 {
			window.AdmitEntry([]entry.Event{{Payload: make([]byte, 900_000)}}, func(client.Result) {})(failed)
		}
		if window.sizeBytes == minWindowBytes {
			t.Error("the window did not grow after prompt results")
		}
		for range 600 {
			window.AdmitEntry([]entry.Event{{Payload: make([]byte, 2000)}}, func(client.Result) {})(client.Result{Outcome: client.Saved})
		}
		if window.sizeBytes > 3*minWindowBytes {
			t.Errorf("sizeBytes is %d, expected at most %d", window.sizeBytes, 3*minWindowBytes)
		}
	})
}
