package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/tools/ingest"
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
	format           string
	isAtomic         bool
	outboxDirectory  string
	receiptDirectory string
	// refusesUnauthorized applies to the entries that earlier runs have queued.
	refusesUnauthorized                         bool
	assumesRepeat, assumesNew, skipsLostEntries bool
}

func newAppendCommand(app *application) *cobra.Command {
	var options appendOptions
	command := &cobra.Command{
		Use:   "append SHARD [FILE]",
		Short: "Sign and append events",
		Long: `Reads JSON lines {"key": ..., "type": ..., "payload": ...} from FILE or standard input, and appends
one entry for each. The payload is any JSON value, and is signed exactly as written. A key that is a
GS1 identifier, as an EPC URN or a Digital Link, is stored as its Digital Link on id.gs1.org.

It prints one result a line, in input order: saved, with the position and chain hash; refused, which
is not in the log and never will be; or unknown, which may be. A refused or invalid line does not stop
the others. It stops when the shard has not answered for --timeout.

A line with "if_last_position": N is saved only if its key's latest event is at position N, or with 0
if the key has none. Otherwise it is refused with the code condition_failed and the actual position.

With --outbox-directory, events are stored there first, also without a network, and each is uploaded
once. Give each line an "id", which alone identifies it there for 30 days. Without one, an input that
begins like an earlier one repeats it if it is the same FILE, untouched. Otherwise append stops with
exit code 2, and needs --assume-repeat, as for a retry or a grown file, or --assume-new. It also stops
at an invalid line. Without input it uploads the queue.
An earlier run's event that no live grant allows stays queued, with all later ones.

With --receipt-directory, each saved entry is written there with its proof, which 'chainlog verify'
checks without a network. That needs no read permission.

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
	flags.StringVar(&options.format, "format", formatJSONLines, "input `FORMAT`: jsonl, or epcis for an EPCIS document in JSON or XML")
	flags.BoolVar(&options.isAtomic, "atomic", false, "append all events as one entry, or none")
	flags.StringVar(&options.outboxDirectory, "outbox-directory", "", "queue the events durably in `DIRECTORY`, so that running the command again appends nothing twice")
	flags.BoolVar(&options.refusesUnauthorized, "refuse-unauthorized", false, "take the events that no live grant allows out of the outbox's queue")
	flags.BoolVar(&options.assumesRepeat, "assume-repeat", false, "lines that equal those of an earlier input in the outbox are the same events")
	flags.BoolVar(&options.assumesNew, "assume-new", false, "lines without an id are new events, even if the outbox has equal ones")
	flags.BoolVar(&options.skipsLostEntries, "skip-lost", false, "upload queued lines although a restore has lost earlier lines of their input")
	command.MarkFlagsMutuallyExclusive("assume-repeat", "assume-new")
	flags.StringVar(&options.receiptDirectory, "receipt-directory", "", "write each saved entry with its proof to a file in `DIRECTORY`")
	return command
}

func (app *application) runAppend(ctx context.Context, shard entry.ShardName, source io.Reader, options appendOptions) error {
	logClient, err := app.openClient()
	if err != nil {
		return err
	}
	inputs := slices.Values([]ingest.Entry{})
	report := appendReport{app: app, shard: shard, unit: "line", receiptDirectory: options.receiptDirectory}
	switch options.format {
	case formatJSONLines:
		inputs = ingest.ReadJSONLines(source)
	case formatEPCIS:
		reader := bufio.NewReader(source)
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) && options.outboxDirectory != "" {
			break
		}
		readDocument := epcis.ReadDocument
		if _, err := os.Stat(client.GetOutboxPath(options.outboxDirectory, shard)); options.outboxDirectory != "" && err == nil {
			readDocument = epcis.ReadUncheckedDocument
		}
		document, err := readDocument(reader)
		if err != nil {
			return newUsageError("%v; nothing was saved", err)
		}
		inputs, report.unit = ingest.MapEPCISDocument(document), "event"
	default:
		return newUsageError("--format is %q; expected %s or %s", options.format, formatJSONLines, formatEPCIS)
	}
	if options.isAtomic {
		merged, numbers := ingest.MergeEntries(inputs)
		report.atomicNumbers = numbers
		inputs = slices.Values([]ingest.Entry{merged}[:min(len(numbers), 1)])
	}
	if options.isAtomic && report.atomicNumbers == nil && options.outboxDirectory == "" {
		return nil
	}
	if options.receiptDirectory != "" {
		if err := createReceiptDirectory(options.receiptDirectory); err != nil {
			return newUsageError("--receipt-directory: %v; nothing was saved", err)
		}
	}
	// A closed pipe must not end the process before it has said what it saved.
	signal.Ignore(syscall.SIGPIPE)
	report.bar = app.newResultProgressBar(-1, "appending")
	if options.outboxDirectory != "" {
		return appendThroughOutbox(ctx, logClient, options, source, inputs, &report)
	}
	return report.finishOutput(streamEntries(ctx, logClient, inputs, &report))
}

// pendingResult is an entry's slot in the output order.
type pendingResult struct {
	number int
	result client.Result // valid once done is closed
	// receiptErr is the failure to write the receipt file.
	receiptErr error
	done       chan struct{}
}

func (p *pendingResult) complete(result client.Result) {
	p.result = result
	close(p.done)
}

// streamEntries appends inputs as they arrive, and reports every entry that it sends.
func streamEntries(ctx context.Context, logClient *client.Client, inputs iter.Seq[ingest.Entry], report *appendReport) error {
	sendCtx, stopSending := context.WithCancelCause(ctx)
	defer stopSending(nil)
	writer := logClient.NewWriter(report.shard, client.WriterOptions{MaxPendingEntries: maxPendingEntries, KeepProofs: report.receiptDirectory != ""})
	// The registry's failure says more than the Writer's timeout would. A port without a shard is the Writer's to route.
	_, err := logClient.GetShardID(ctx, report.shard)
	if err == nil || entry.GetCode(err) == entry.CodeUnknownShard {
		err = writer.Connect(ctx)
	}
	if err != nil {
		stopSending(err) // Every line is then refused with this cause.
	}
	defer writer.Close()

	receipts, window := newReceiptWriter(report.receiptDirectory), ingest.NewSendWindow(report.app.timeout)
	queue, isAbandoned := make(chan *pendingResult, maxUnprintedResults), make(chan struct{})
	defer close(isAbandoned)
	// This goroutine can block on its input for ever, so nothing waits for it. It queues a result
	// before it sends the entry: once sendCtx has ended, the queue holds all that was sent.
	go func() {
		defer close(queue)
		for input := range inputs {
			pending := &pendingResult{number: input.Number, done: make(chan struct{})}
			select {
			case queue <- pending:
			case <-isAbandoned:
				return
			}
			if input.ID != "" {
				input.Err = newUsageError(`"id" needs --outbox-directory, without which it cannot prevent a duplicate`)
			}
			callback := pending.complete
			if input.Err = cmp.Or(input.Err, input.CheckErr); input.Err == nil {
				report.keys.normalizeKeys(input.Events)
				if callback = window.AdmitEntry(input.Events, receipts.wrapCallback(pending)); input.IfLastPosition == nil {
					input.Err = writer.AppendAsync(sendCtx, input.Events, callback)
				} else {
					input.Err = writer.AppendIfAsync(sendCtx, *input.IfLastPosition, input.Events, callback)
				}
			}
			if input.Err != nil {
				callback(client.Result{Outcome: client.Refused, Err: input.Err})
			}
		}
	}()
	return report.printQueue(ctx, sendCtx, stopSending, queue)
}
