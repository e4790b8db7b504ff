package main

import "log/slog"

// newLogger returns the logger of a server command. It writes to standard error, in JSON with --json.
func (app *application) newLogger() *slog.Logger {
	if app.isJSON {
		return slog.New(slog.NewJSONHandler(app.stderr, nil))
	}
	return slog.New(slog.NewTextHandler(app.stderr, nil))
}
