package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/ingest"
)

func appendThroughOutbox(ctx context.Context, logClient *client.Client, options appendOptions, source io.Reader, inputs iter.Seq[ingest.Entry], report *appendReport) error {
	runOptions := ingest.Options{
		Shard: report.shard, OutboxDirectory: options.outboxDirectory, ReceiptDirectory: options.receiptDirectory, Source: source,
		RefusesUnauthorized: options.refusesUnauthorized, SkipsLostEntries: options.skipsLostEntries,
	}
	if options.assumesRepeat {
		runOptions.Assumption = ingest.AssumeRepeat
	} else if options.assumesNew {
		runOptions.Assumption = ingest.AssumeNew
	}
	run, err := ingest.OpenRun(ctx, logClient, runOptions, outboxReport{report})
	if err != nil {
		return report.finishOutput(err)
	}
	switch err = run.AppendInput(ctx, inputs); run.StopReason {
	case ingest.StoppedAtAmbiguousEntry:
		// The exit code of the queued lines would say that an upload finishes the input.
		err = markReported(fmt.Errorf("%w\nThe input from %s %d on was not queued", err, report.unit, report.getStoppedNumber()), exitUsage)
	case ingest.StoppedByContext:
		err = markReported(err, exitUnknown)
	case ingest.StoppedAtInvalidEntry:
	}
	report.isInputUnfinished = run.StopReason != 0
	if err = report.finishOutput(err); run.StopReason == ingest.StoppedAtInvalidEntry {
		// Either exit code would say that every line has a result, or that an upload finishes the input.
		if exitCode := getExitCode(err); exitCode == exitRefused || exitCode == exitUnknown {
			err = markReported(err, exitUsage)
		}
	}
	return errors.Join(err, run.Close(err == nil))
}

// getStoppedNumber returns the first number of the last entry that has a result.
func (r *appendReport) getStoppedNumber() int {
	if r.atomicNumbers != nil {
		return r.atomicNumbers[0]
	}
	return r.lastNumber
}

// outboxReport implements ingest.Reporter.
type outboxReport struct{ *appendReport }

func (r outboxReport) PrintQueuedResult(result client.Result) {
	r.app.printResultLine(r.shard, result, &r.tally)
}

func (r outboxReport) AddFailure(result client.Result) { r.tally.add(result) }

func (r outboxReport) PrintNotice(format string, arguments ...any) {
	r.app.printNotice(format, arguments...)
}

func (r outboxReport) FlushOutput() error { return r.app.flushOutput() }

func (r outboxReport) NormalizeKeys(events []entry.Event) { r.keys.normalizeKeys(events) }
