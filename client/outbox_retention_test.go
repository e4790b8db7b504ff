package client_test

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOutboxForgetsOnlyIDsThatAreUnusedByBothClocks(t *testing.T) {
	const day, retention = 24 * time.Hour, 30 * 24 * time.Hour
	f := newFixture(t, 1)
	startTime := time.Now()
	f.Log.AdvanceClock(startTime.Sub(time.UnixMicro(f.Log.GetClock())))
	runOnDay := func(dayCount time.Duration, run func(*testing.T)) {
		testutil.RunBubble(t, func(t *testing.T) {
			time.Sleep(time.Until(startTime.Add(dayCount * day).Round(0)))
			run(t)
		})
	}
	outbox := openOutbox(t, t.TempDir())
	pruneUnused := func(t *testing.T) { testutil.RequireNoError(t, outbox.PruneUnused(retention)) }
	enqueuePayloads(t, outbox, "repeated", "unused")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	runOnDay(400, pruneUnused)
	f.requireUploaded(outbox, "repeated", "unused")

	runOnDay(20, func(t *testing.T) { enqueuePayloads(t, outbox, "repeated") })
	f.Log.AdvanceClock(40 * day)
	enqueuePayloads(t, outbox, "latest")
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	runOnDay(40, pruneUnused)
	f.requireReceipt(testutil.Must(outbox.GetResult([]byte("repeated"))).Result, "repeated")
	_, err := outbox.GetResult([]byte("unused"))
	testutil.RequireCode(t, err, entry.CodeNotFound)
}

func TestOutboxKeepsTheStartOfARunAsLongAsItsEnd(t *testing.T) {
	const day, retention = 24 * time.Hour, 30 * 24 * time.Hour
	f, startTime, directory := newFixture(t, 1), time.Now(), t.TempDir()
	outbox := openOutbox(t, directory)
	uploadOnDay := func(dayCount time.Duration, payload string) {
		f.Log.AdvanceClock(startTime.Add(dayCount * day).Sub(time.UnixMicro(f.Log.GetClock())))
		enqueuePayloads(t, outbox, payload)
		testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
	}
	pruneOnDay := func(dayCount time.Duration) {
		testutil.RunBubble(t, func(t *testing.T) {
			time.Sleep(time.Until(startTime.Add(dayCount * day).Round(0)))
			testutil.RequireNoError(t, outbox.PruneUnused(retention))
		})
	}
	uploadOnDay(0, "start")
	uploadOnDay(35, "end")
	testutil.RequireNoError(t, outbox.RenewUsed())
	testutil.RequireNoError(t, outbox.Close())

	outbox = openOutbox(t, directory)
	uploadOnDay(60, "other")
	pruneOnDay(60)
	f.requireUploaded(outbox, "start", "end", "other")
	uploadOnDay(70, "last")
	pruneOnDay(70)
	_, err := outbox.GetResult([]byte("start"))
	testutil.RequireCode(t, err, entry.CodeNotFound)
}
