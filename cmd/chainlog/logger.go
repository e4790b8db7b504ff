package main

import "log/slog"

// newLogger returns the logger of a server command. It writes to standard error, in JSON with --json.
func (app *application) newLogger() *slog.Logger { return app.newLevelLogger(slog.LevelInfo) }

func (app *application) newLevelLogger(level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if app.isJSON {
		return slog.New(slog.NewJSONHandler(app.stderr, options))
	}
	return slog.New(slog.NewTextHandler(app.stderr, options))
}
