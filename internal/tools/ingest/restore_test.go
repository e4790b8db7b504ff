package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const largePayloadBytes = 512 << 10

// requireOrderAfterRestore saves all of lineCount lines but the last, which it queues. A restore then keeps only the first.
// It appends the first rerunCounts lines, one run for each, and compares the log with the input.
// Each run that has an element in refusedKeys starts with a refused line for that key.
func requireOrderAfterRestore(t *testing.T, refusedKeys []string, lineCount, payloadBytes int, rerunCounts ...int) {
	t.Helper()
	f := newFixture(t)
	f.payloadBytes = payloadBytes
	formatLines := func(count int) string {
		var lines strings.Builder
		for index := range count {
			fmt.Fprint(&lines, " scan/", index)
		}
		return lines.String()
	}
	appendLines := func(logClient *client.Client, count int) {
		var refused string
		if len(refusedKeys) != 0 {
			refused, refusedKeys = "hold/"+refusedKeys[0], refusedKeys[1:]
		}
		f.appendLines(logClient, AssumeRepeat, refused+formatLines(count))
	}
	appendLines(f.writer, lineCount-1)
	appendLines(f.reader, lineCount)
	f.restoreShard()
	for _, count := range rerunCounts {
		appendLines(f.writer, count)
	}
	f.requireLog(formatLines(lineCount))
}

func TestOutboxAppendsLostLinesBeforeQueuedOnes(t *testing.T) {
	t.Parallel()
	requireOrderAfterRestore(t, nil, 4, 1, 4)
	requireOrderAfterRestore(t, []string{"box", "box", "box"}, 4, 1, 4)
	requireOrderAfterRestore(t, nil, 4, 1, 3)
}

func TestOutboxAppendsLostLinesOfSeveralBatchesBeforeQueuedOnes(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t)
	const lineCount = maxOutboxBatchBytes/largePayloadBytes + 2
	for _, refusedKeys := range [][]string{nil, {"box", "box", "box"}} {
		requireOrderAfterRestore(t, refusedKeys, lineCount, largePayloadBytes, lineCount)
	}
}

func TestOutboxKeepsOrderIfAnEmptyInputFollowsARestore(t *testing.T) {
	t.Parallel()
	requireOrderAfterRestore(t, nil, 4, 1, 0, 4)
}

func TestOutboxKeepsOrderIfARefusedLineIsCorrectedAfterARestore(t *testing.T) {
	t.Parallel()
	requireOrderAfterRestore(t, []string{"box", "box", "crate"}, 4, 1, 4)
}

func TestOutboxAcceptsAnInputWithADeletedRefusedLineAfterARestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.requireAmbiguity(false, "scan1 refused scan2")
	f.appendLines(f.writer, AssumeRepeat, "scan1 scan2")
	f.appendLines(f.reader, AssumeRepeat, "scan1 scan2 scan3")
	f.restoreShard()
	f.appendLines(f.writer, AssumeRepeat, "scan1")
	f.appendLines(f.writer, AssumeRepeat, "scan1 scan2 scan3 scan4")
	f.requireLog("scan1 scan2 scan3 scan4")
}

func TestOutboxKeepsOrderIfTheFirstBatchAfterARestoreIsRefused(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t)
	f, refused := newFixture(t), strings.Repeat("refused ", maxOutboxBatchBytes/largePayloadBytes)
	f.payloadBytes = largePayloadBytes
	f.appendLines(f.writer, AssumeNothing, refused+"scan/kept scan/lost")
	f.appendLines(f.reader, AssumeRepeat, refused+"scan/kept scan/lost scan/queued")
	f.restoreShard()
	f.appendLines(f.writer, AssumeRepeat, refused+"scan/kept scan/lost scan/queued")
	f.requireLog("scan/kept scan/lost scan/queued")
}

func TestQueuedLinesWaitForLostOnesUntilThoseAreSkipped(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendLines(f.writer, AssumeNothing, "1=scan1 2=scan2")
	f.appendLines(f.reader, AssumeNothing, "3=scan3")
	f.restoreShard()
	if !f.appendLines(f.writer, AssumeNothing, "").hasFailure {
		t.Error("a run that left the queue waiting has succeeded")
	}
	f.requireLog("scan1")
	f.options.SkipsLostEntries = true
	f.appendLines(f.writer, AssumeNothing, "")
	f.requireLog("scan1 scan3")
}

func TestIDOfALostLineIsRefusedForOtherContent(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendLines(f.writer, AssumeNothing, "1=scan_kept 2=scan_lost")
	f.restoreShard()
	f.appendLines(f.writer, AssumeNothing, "")
	if !f.appendLines(f.writer, AssumeNothing, "2=scan_other").hasFailure {
		t.Error("other content under the ID of a lost line has succeeded")
	}
	f.appendLines(f.writer, AssumeNothing, "2=scan_lost")
	f.requireLog("scan_kept scan_lost")
}
