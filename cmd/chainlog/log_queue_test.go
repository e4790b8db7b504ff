package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestBlockedLogKeepsItsFirstLinesAndCountsTheRest(t *testing.T) {
	const lineBytes, extraCount = 1 << 16, 3
	const keptCount = maxQueuedLogBytes/lineBytes + 1
	testutil.RunBubble(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := &logQueue{output: writer}
		queue.startQueuing(func(droppedCount int) { fmt.Fprintln(writer, "dropped", droppedCount) })
		for index := range keptCount + extraCount {
			fmt.Fprintf(queue, "%*d\n", lineBytes-1, index)
		}
		startTime := time.Now()
		if queue.flushLines(); time.Since(startTime) != logFlushTimeout {
			t.Errorf("the flush of a blocked log took %s, expected %s", time.Since(startTime), logFlushTimeout)
		}
		lines := bufio.NewReader(reader)
		requireLine := func(expected string) {
			if line, err := lines.ReadString('\n'); strings.TrimSpace(line) != expected {
				t.Fatalf("the log has %q with error %v, expected %q", strings.TrimSpace(line), err, expected)
			}
		}
		for index := range keptCount {
			requireLine(fmt.Sprint(index))
		}
		requireLine(fmt.Sprint("dropped ", extraCount))
		queue.flushLines()
		fmt.Fprintln(queue, "resumed")
		requireLine("resumed")
	})
}

func TestServerPrintsResultsWithoutWaitingForItsStandardOutput(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := &logQueue{output: writer}
		app := &application{stdout: bufio.NewWriter(queue), stdoutQueue: queue, stderr: io.Discard}
		testutil.RequireNoError(t, app.printReady())
		app.printText("moved")
		testutil.RequireNoError(t, app.flushOutput())
		const expected = "ready\nmoved\n"
		if output := testutil.Must(io.ReadAll(io.LimitReader(reader, int64(len(expected))))); string(output) != expected {
			t.Errorf("the output is %q, expected %q", output, expected)
		}
	})
}
