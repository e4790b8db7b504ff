package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/ingest"
)

// resultLine is the JSON form of the result of one entry.
type resultLine struct {
	Outcome   client.Outcome  `json:"outcome"`
	Shard     entry.ShardName `json:"shard"`
	Position  uint64          `json:"position,omitempty"`
	ChainHash entry.Hash      `json:"chain_hash,omitzero"`
	Code      entry.Code      `json:"code,omitempty"`
	Message   string          `json:"message,omitempty"`
	// LastPosition is that of the key's latest event, after a failed condition.
	LastPosition *uint64 `json:"last_position,omitempty"`
}

func newResultLine(shard entry.ShardName, result client.Result) resultLine {
	if result.Err == nil {
		return resultLine{Outcome: client.Saved, Shard: result.Receipt.Shard, Position: result.Receipt.Position, ChainHash: result.Receipt.ChainHash}
	}
	cause := describeError(result.Err)
	line := resultLine{Outcome: result.Outcome, Shard: shard, Code: cause.Code, Message: cause.Message}
	if cause.Code == entry.CodeConditionFailed {
		line.LastPosition = &entry.AsError(result.Err).LastPosition
	}
	return line
}

// String returns the form for people.
func (line resultLine) String() string { return string(line.appendText(nil)) }

// appendText avoids fmt for a receipt, which would take longer than parsing its line of input.
func (line resultLine) appendText(text []byte) []byte {
	if line.Outcome != client.Saved {
		return fmt.Appendf(text, "%s in %s: %s: %s", line.Outcome, line.Shard, line.Code, line.Message)
	}
	text = append(append(text, "saved in "...), line.Shard...)
	text = strconv.AppendUint(append(text, " at position "...), line.Position, 10)
	return hex.AppendEncode(append(text, ", chain hash "...), line.ChainHash[:])
}

// resultTally counts the results of a command that appends several entries, and derives its exit code.
type resultTally struct {
	counts   map[client.Outcome]int
	exitCode int
	// cause is the first failure with exitCode.
	cause error
}

// exitSeverity orders the exit codes of results: an unknown outcome needs the most attention.
var exitSeverity = map[int]int{exitRefused: 1, exitUsage: 2, exitUnknown: 3, exitIntegrity: 4}

func (t *resultTally) add(result client.Result) {
	if t.counts == nil {
		t.counts = make(map[client.Outcome]int)
	}
	t.counts[result.Outcome]++
	if result.Err == nil {
		return
	}
	exitCode := exitRefused
	switch code := entry.GetCode(result.Err); {
	case result.Outcome == client.Unknown:
		exitCode = exitUnknown
	case code == entry.CodeInvalidArgument:
		exitCode = exitUsage
	case code.IsIntegrityFailure():
		exitCode = exitIntegrity
	}
	if exitSeverity[exitCode] > exitSeverity[t.exitCode] {
		t.exitCode, t.cause = exitCode, result.Err
	}
}

// getError returns nil if every entry was saved. advice follows the counts in its message.
func (t *resultTally) getError(advice string) error {
	if t.cause == nil {
		return nil
	}
	return markReported(fmt.Errorf("%w\n%d saved, %d refused, %d unknown. %s",
		t.cause, t.counts[client.Saved], t.counts[client.Refused], t.counts[client.Unknown], advice), t.exitCode)
}

// maxListedNumbers limits the line numbers in append's final message.
const maxListedNumbers = 10

// appendReport prints the results of append.
type appendReport struct {
	keys  keyNormalizer
	app   *application
	shard entry.ShardName
	// unit is what the input's numbers count: "line" or "event".
	unit string
	// atomicNumbers, if set, are the numbers of the parts of the only entry.
	atomicNumbers []int
	bar           *progressbar.ProgressBar
	// receiptDirectory is "" or receives the receipt files. receiptErr is the first failure to write one.
	receiptDirectory string
	receiptErr       error

	text          []byte // the memory of the latest line
	tally         resultTally
	failureCount  int
	failedNumbers []string // the first maxListedNumbers
	lastNumber    int
	// lastSentNumber is the last number that is saved or may be. It ends the first sentFailureCount failures.
	lastSentNumber, sentFailureCount int
	// isInputUnfinished reports that append stopped before the end of its input.
	isInputUnfinished bool
	lastReceiptTime   time.Time
}

// PrintResult implements ingest.Reporter.
func (r *appendReport) PrintResult(number int, result client.Result) {
	numbers := r.atomicNumbers
	if numbers == nil {
		numbers = []int{number}
	}
	for _, number := range numbers {
		r.printLine(number, newResultLine(r.shard, result))
		r.tally.add(result)
		if result.Err != nil {
			if r.failureCount++; r.failureCount <= maxListedNumbers {
				r.failedNumbers = append(r.failedNumbers, fmt.Sprint(number))
			}
		}
		r.lastNumber = number
		if result.Outcome != client.Refused {
			r.lastSentNumber, r.sentFailureCount = number, r.failureCount
		}
	}
	_ = r.bar.Add(1) // A bar that cannot be drawn does not affect the result.
}

func (r *appendReport) printLine(number int, line resultLine) {
	if !r.app.isJSON {
		r.text = strconv.AppendInt(append(append(r.text[:0], r.unit...), ' '), int64(number), 10)
		r.text = append(line.appendText(append(r.text, ": "...)), '\n')
		r.app.writeOutput(r.text)
		return
	}
	numbered := struct {
		resultLine
		Line  int `json:"line,omitempty"`
		Event int `json:"event,omitempty"`
	}{resultLine: line}
	if r.unit == "line" {
		numbered.Line = number
	} else {
		numbered.Event = number
	}
	r.app.printJSON(&numbered)
}

// printQueue prints results in order until queue is closed, or until sending has stopped and the
// rest of the input does not end in time. It stops sending when the shard is unavailable.
func (r *appendReport) printQueue(ctx, sendCtx context.Context, stopSending context.CancelCauseFunc, queue <-chan *pendingResult) error {
	drainCtx, stopDraining := context.WithCancel(ctx)
	defer stopDraining()
	context.AfterFunc(sendCtx, func() { time.AfterFunc(drainTimeout, stopDraining) })

	var outputErr error
	// Output is flushed only before a wait, so a lone result appears at once and a stream is batched.
	flushOutput := func() {
		if outputErr = r.app.flushOutput(); outputErr != nil {
			stopSending(outputErr)
		}
	}
	printPending := func(pending *pendingResult) {
		select {
		case <-pending.done:
		default:
			flushOutput()
			<-pending.done
		}
		r.PrintResult(pending.number, pending.result)
		if pending.receiptErr != nil && r.receiptErr == nil {
			r.receiptErr = fmt.Errorf("%s %d: %w", r.unit, pending.number, pending.receiptErr)
			stopSending(entry.Errorf(entry.CodeCanceled, "not sent, because the receipt of %s %d could not be written", r.unit, pending.number))
		}
		if r.shouldStopAfter(pending.result) {
			stopSending(entry.Errorf(entry.CodeUnavailable, "not sent, because %s did not save %s %d in time; see 'chainlog status'", r.shard, r.unit, pending.number))
		}
	}
	for drainCtx.Err() == nil {
		if len(queue) == 0 {
			flushOutput()
		}
		select {
		case pending, isOpen := <-queue:
			if !isOpen {
				return outputErr
			}
			printPending(pending)
		case <-drainCtx.Done():
		}
	}
	for range len(queue) {
		printPending(<-queue)
	}
	r.isInputUnfinished = true
	if r.tally.cause == nil {
		return fmt.Errorf("%w; the input after %s %d was not sent", context.Cause(sendCtx), r.unit, r.lastNumber)
	}
	return outputErr
}

// shouldStopAfter must get every result. A Writer also refuses entries as overloaded while its shard saves others.
func (r *appendReport) shouldStopAfter(result client.Result) bool {
	if ingest.IsProgress(result) {
		r.lastReceiptTime = time.Now()
	}
	if entry.GetCode(result.Err) == entry.CodeOverloaded && time.Since(r.lastReceiptTime) < r.app.timeout {
		return false
	}
	return isAvailabilityFailure(result)
}

// isAvailabilityFailure reports whether later entries would probably fail in the same way, each
// after its own timeout.
func isAvailabilityFailure(result client.Result) bool {
	switch entry.GetCode(result.Err) {
	case entry.CodeOutcomeUnknown, entry.CodeNoQuorum, entry.CodeNotLeader, entry.CodeNotReady, entry.CodeOverloaded, entry.CodeUnavailable, entry.CodeTimeout:
		return true
	}
	return false
}

// listFailures names the first count failures.
func (r *appendReport) listFailures(count int) string {
	text := fmt.Sprintf("Not confirmed as saved: %s %s", r.unit, strings.Join(r.failedNumbers[:min(count, maxListedNumbers)], ", "))
	if count > maxListedNumbers {
		text += " and more"
	}
	return text
}

// describeOutputFailure returns the command's error if its results could not be printed.
func (r *appendReport) describeOutputFailure(cause error) error {
	summary := fmt.Sprintf("Nothing after %s %d is saved. Up to there, %d are saved.", r.unit, r.lastSentNumber, r.tally.counts[client.Saved])
	if r.sentFailureCount > 0 {
		summary += " " + r.listFailures(r.sentFailureCount) + "."
	}
	exitCode := exitFailure
	if r.tally.counts[client.Unknown] > 0 {
		exitCode = exitUnknown
	}
	return markReported(fmt.Errorf("%w\n%s", cause, summary), exitCode)
}

// finishOutput returns the command's error, which is inputErr if that is set and all output was written.
func (r *appendReport) finishOutput(inputErr error) error {
	r.keys.printSummary(r.app)
	err := cmp.Or(inputErr, r.finish())
	if outputErr := r.app.flushOutput(); outputErr != nil {
		return r.describeOutputFailure(outputErr)
	}
	return err
}

// finish returns the command's error, which says what was and was not saved.
func (r *appendReport) finish() error {
	_ = r.bar.Finish() // A bar that cannot be drawn does not affect the result.
	if r.receiptErr != nil {
		return r.receiptErr
	}
	if len(r.failedNumbers) == 0 {
		return r.tally.getError("")
	}
	advice := r.listFailures(r.failureCount)
	if r.isInputUnfinished {
		advice += fmt.Sprintf(". The input after %s %d was not sent", r.unit, r.lastNumber)
	}
	return r.tally.getError(advice + ".")
}
