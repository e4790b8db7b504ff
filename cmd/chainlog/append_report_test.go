package main

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOverloadStopsAppendOnlyAfterATimeoutWithoutAReceipt(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		report := appendReport{app: &application{timeout: defaultTimeout}}
		overloaded := client.Result{Outcome: client.Refused, Err: entry.Errorf(entry.CodeOverloaded, "queued too long")}
		if report.shouldStopAfter(client.Result{Outcome: client.Saved}) || report.shouldStopAfter(overloaded) {
			t.Fatal("append stops while the shard is saving lines")
		}
		if time.Sleep(defaultTimeout); !report.shouldStopAfter(overloaded) {
			t.Fatalf("append continues after %s without a receipt", defaultTimeout)
		}
	})
}

func TestFailedConditionCountsAsProgress(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		report := appendReport{app: &application{timeout: defaultTimeout}}
		failed := client.Result{Outcome: client.Refused, Err: entry.Errorf(entry.CodeConditionFailed, "the key has a later event")}
		if report.shouldStopAfter(failed) || report.shouldStopAfter(client.Result{Outcome: client.Refused, Err: entry.Errorf(entry.CodeOverloaded, "queued too long")}) {
			t.Error("append stops while the shard is deciding conditions")
		}
	})
}
