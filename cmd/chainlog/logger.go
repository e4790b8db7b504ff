package main

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// newLogger returns the logger of a server command. It writes to standard error, in JSON with --json.
func (app *application) newLogger() *slog.Logger {
	app.startLogQueue()
	return app.newLevelLogger(slog.LevelInfo)
}

// startLogQueue keeps a blocked or closed standard error from delaying or ending a server command.
func (app *application) startLogQueue() {
	if queue, isQueue := app.stderr.(*logQueue); isQueue {
		// Unlike signal.Ignore, this does not pass to child processes.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
		direct := app.newOutputLogger(queue.output, slog.LevelWarn)
		queue.startQueuing(func(droppedCount int) {
			direct.Warn("dropped log lines while standard error was blocked", "line_count", droppedCount)
		})
	}
}

// getDirectStderr returns standard error without its logQueue.
func (app *application) getDirectStderr() io.Writer {
	if queue, isQueue := app.stderr.(*logQueue); isQueue {
		return queue.output
	}
	return app.stderr
}

func (app *application) newLevelLogger(level slog.Level) *slog.Logger {
	return app.newOutputLogger(app.stderr, level)
}

func (app *application) newOutputLogger(output io.Writer, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if app.isJSON {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
