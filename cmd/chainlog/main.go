// Command chainlog runs, uses, operates and audits a sharded, tamper-evident commit log.
package main

import (
	"bufio"
	"context"
	"io"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels ctx. Restoring the default action lets a second one end the process.
	context.AfterFunc(ctx, stop)
	stderr := &logQueue{output: os.Stderr}
	log.SetOutput(responseLogFilter{stderr}) // It is that of slog.Default.
	// The runtime does not read a container's memory limit. The call fails on a system without cgroups.
	_, _ = memlimit.Set()
	exitCode := runCommandLine(ctx, os.Args[1:], os.Stdin, os.Stdout, stderr)
	stderr.flushLines()
	os.Exit(exitCode)
}

// runCommandLine executes one command and returns its exit code.
func runCommandLine(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	stdoutQueue := &logQueue{output: stdout}
	defer stdoutQueue.flushLines()
	app := &application{stdin: stdin, stdout: bufio.NewWriterSize(stdoutQueue, outputBufferBytes), stdoutQueue: stdoutQueue, stderr: stderr, isOutputTerminal: isTerminal(stdout)}
	defer app.closeClient()

	root := newRootCommand(app)
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	if err != nil && !app.hasStarted {
		// Cobra failed before the command's RunE, so the arguments or flags are invalid.
		err = newUsageError("%v; see '%s --help'", err, command.CommandPath())
		app.isJSON = app.isJSON || hasJSONFlag(arguments)
	}
	if flushErr := app.flushOutput(); err == nil {
		err = flushErr
	}
	if err != nil {
		app.printError(err)
	}
	return getExitCode(err)
}
