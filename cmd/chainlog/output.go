package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

const outputBufferBytes = 256 << 10

// printResult writes one result: value as a JSON line with --json, and otherwise the formatted
// text and a newline. Output is buffered until flushOutput, which also reports a write error.
func (app *application) printResult(value any, format string, arguments ...any) {
	if app.isJSON {
		app.printJSON(value)
	} else {
		app.printText(format, arguments...)
	}
}

// printJSON writes value as one line if --json is set.
func (app *application) printJSON(value any) {
	if !app.isJSON {
		return
	}
	app.outputMutex.Lock()
	defer app.outputMutex.Unlock()
	encoder := json.NewEncoder(app.stdout)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil && app.stdout.Flush() == nil {
		// The writer keeps its own error for flushOutput, so this one is a defect in value's type.
		panic(fmt.Sprintf("encode %T as JSON: %v", value, err))
	}
}

// printText writes one formatted line unless --json is set.
func (app *application) printText(format string, arguments ...any) {
	if !app.isJSON {
		app.writeOutput(fmt.Appendf(nil, format+"\n", arguments...))
	}
}

// printTable writes aligned columns unless --json is set. The first row is the header.
func (app *application) printTable(rows [][]string) {
	if app.isJSON {
		return
	}
	app.outputMutex.Lock()
	defer app.outputMutex.Unlock()
	table := tabwriter.NewWriter(app.stdout, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	_ = table.Flush() // flushOutput reports the error.
}

// writeOutput writes lines that the caller has already formatted.
func (app *application) writeOutput(lines []byte) {
	app.outputMutex.Lock()
	defer app.outputMutex.Unlock()
	_, _ = app.stdout.Write(lines) // flushOutput reports the error.
}

// flushOutput writes buffered output. It runs when a command returns; a command that goes on to
// wait calls it first.
func (app *application) flushOutput() error {
	app.outputMutex.Lock()
	defer app.outputMutex.Unlock()
	if err := app.stdout.Flush(); err != nil {
		return fmt.Errorf("write standard output: %w", err)
	}
	return nil
}

// printReady tells a waiting script that a server command serves: the line "ready", or
// {"status":"ready"} with --json. From then on, a blocked or closed standard output neither stops nor ends the server.
func (app *application) printReady() error {
	app.startLogQueue()
	app.stdoutQueue.startQueuing(func(droppedCount int) {
		app.printNotice("warning: dropped %d results while standard output was blocked", droppedCount)
	})
	app.printResult(map[string]string{"status": "ready"}, "ready")
	return app.flushOutput()
}

// printNotice writes one formatted line to standard error, with or without --json.
func (app *application) printNotice(format string, arguments ...any) {
	fmt.Fprintf(app.stderr, format+"\n", arguments...)
}

// newProgressBar returns a bar on standard error that counts to total, or a spinner if total is
// -1. It is invisible with --json and when standard error is not a terminal. Call Finish at the end.
func (app *application) newProgressBar(total int64, description string) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total,
		progressbar.OptionSetVisibility(app.isProgressVisible()),
		progressbar.OptionSetWriter(app.stderr),
		progressbar.OptionSetDescription(description),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionShowCount(),
		progressbar.OptionClearOnFinish(),
	)
}

// newResultProgressBar is newProgressBar for a command that prints results as it goes. When those
// go to the terminal they show the progress themselves, and the bar is invisible.
func (app *application) newResultProgressBar(total int64, description string) *progressbar.ProgressBar {
	if app.isOutputTerminal {
		return progressbar.DefaultSilent(total)
	}
	return app.newProgressBar(total, description)
}

func (app *application) isProgressVisible() bool {
	return !app.isJSON && isTerminal(app.getDirectStderr())
}

func isTerminal(stream io.Writer) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}
