package main

import (
	"cmp"
	"context"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

const (
	formatJSONLines = "jsonl"
	formatEPCIS     = "epcis"

	// maxPendingEntries covers the round trip of a shard at its maximum rate.
	maxPendingEntries = 16384
	// maxUnprintedResults lets the writer fill its window while earlier results are printed.
	maxUnprintedResults = 2 * maxPendingEntries
	// drainTimeout is how long append keeps reading, and refusing, its input after the shard has
	// become unavailable. A file then gets a result for each line, and an endless stream ends.
	drainTimeout = time.Second
)

type appendOptions struct {
	format          string
	isAtomic        bool
	outboxDirectory string
}

func newAppendCommand(app *application) *cobra.Command {
	var options appendOptions
	command := &cobra.Command{
		Use:   "append SHARD [FILE]",
		Short: "Sign and append events",
		Long: `Reads JSON lines {"key": ..., "type": ..., "payload": ...} from FILE or standard input, and appends
one entry for each. The payload is any JSON value, and is signed exactly as written.

It prints one result a line, in input order: saved, with the position and chain hash; refused, which
is not in the log and never will be; or unknown, which may be. A refused or invalid line does not stop
the others. It stops when the shard has not answered for --timeout.

With --outbox-directory, events are stored there first, also without a network, and each is uploaded
once. An input that begins like an earlier one gets that one's receipts for the common lines, so put
a time or an ID in each payload. It stops at an invalid line. Without input it uploads the queue.

It exits with 4 if any outcome is unknown, else with 2 if a line is invalid, else with 3 if one is refused.`,
		Example: `  echo '{"key":"RCXU1234565","type":"loaded","payload":{"vessel":"Maas"}}' | chainlog append nl/rtm
  chainlog append NLRTM scans.jsonl --outbox-directory outbox --key-file scanner.key
  chainlog append nl/rtm shipment.jsonld --format epcis --atomic`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			shard, err := entry.ParseShardName(arguments[0])
			if err != nil {
				return err
			}
			source, err := app.openInput(append(arguments, "")[1])
			if err != nil {
				return err
			}
			defer source.Close()
			return app.runAppend(command.Context(), shard, source, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.format, "format", formatJSONLines, "input `FORMAT`: jsonl, or epcis for an EPCIS 2.0 JSON document")
	flags.BoolVar(&options.isAtomic, "atomic", false, "append all events as one entry, or none")
	flags.StringVar(&options.outboxDirectory, "outbox-directory", "", "queue the events durably in `DIRECTORY`, so that running the command again appends nothing twice")
	return command
}

func (app *application) runAppend(ctx context.Context, shard entry.ShardName, source io.Reader, options appendOptions) error {
	logClient, err := app.openClient()
	if err != nil {
		return err
	}
	var inputs iter.Seq[inputEntry]
	report := appendReport{app: app, shard: shard, unit: "line"}
	switch options.format {
	case formatJSONLines:
		inputs = readJSONLines(source)
	case formatEPCIS:
		document, err := epcis.ReadDocument(source)
		if err != nil {
			return newUsageError("%v; nothing was saved", err)
		}
		inputs, report.unit = mapEPCISDocument(document), "event"
	default:
		return newUsageError("--format is %q; expected %s or %s", options.format, formatJSONLines, formatEPCIS)
	}
	if options.isAtomic {
		events, numbers, err := mergeEntries(inputs)
		if len(numbers) == 0 {
			return nil
		}
		report.atomicNumbers = numbers
		inputs = slices.Values([]inputEntry{{events: events, err: err}})
	}
	report.bar = app.newResultProgressBar(-1, "appending")
	if options.outboxDirectory != "" {
		err = appendThroughOutbox(ctx, logClient, options.outboxDirectory, inputs, &report)
	} else {
		err = streamEntries(ctx, logClient, inputs, &report)
	}
	return cmp.Or(err, report.finish())
}

// pendingResult is an entry's slot in the output order.
type pendingResult struct {
	number int
	result client.Result // valid once done is closed
	done   chan struct{}
}

func (p *pendingResult) complete(result client.Result) {
	p.result = result
	close(p.done)
}

// streamEntries appends inputs as they arrive, and reports every entry that it sends.
func streamEntries(ctx context.Context, logClient *client.Client, inputs iter.Seq[inputEntry], report *appendReport) error {
	sendCtx, stopSending := context.WithCancelCause(ctx)
	defer stopSending(nil)
	writer, err := connectWriter(ctx, logClient, report.shard, report.app.timeout)
	if err != nil {
		stopSending(err) // Every line is then refused with this cause.
	}
	defer writer.Close()

	queue, isAbandoned := make(chan *pendingResult, maxUnprintedResults), make(chan struct{})
	defer close(isAbandoned)
	// This goroutine can block on its input for ever, so nothing waits for it. It queues a result
	// before it sends the entry: once sendCtx has ended, the queue holds all that was sent.
	go func() {
		defer close(queue)
		for input := range inputs {
			pending := &pendingResult{number: input.number, done: make(chan struct{})}
			select {
			case queue <- pending:
			case <-isAbandoned:
				return
			}
			if input.err == nil {
				input.err = writer.AppendAsync(sendCtx, input.events, pending.complete)
			}
			if input.err != nil {
				pending.complete(client.Result{Outcome: client.Refused, Err: input.err})
			}
		}
	}()
	return report.printQueue(ctx, sendCtx, stopSending, queue)
}
