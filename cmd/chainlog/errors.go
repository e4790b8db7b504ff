package main

import (
	"context"
	"errors"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Exit codes, from the least to the most severe after exitDone.
const (
	exitDone      = 0
	exitFailure   = 1
	exitUsage     = 2
	exitRefused   = 3
	exitUnknown   = 4
	exitIntegrity = 5
)

// exitError gives err an exit code other than that of its error code.
type exitError struct {
	err      error
	exitCode int
	// isReported means that result lines on standard output already carry the error.
	isReported bool
}

func (e *exitError) Error() string { return e.err.Error() }
func (e *exitError) Unwrap() error { return e.err }

// newUsageError reports an invalid argument, flag or input.
func newUsageError(format string, arguments ...any) error {
	return entry.Errorf(entry.CodeInvalidArgument, format, arguments...)
}

// asUsageError makes the failure to read a user's file exit with exitUsage. It keeps a nil err.
func asUsageError(err error) error {
	if err == nil {
		return nil
	}
	if entry.GetCode(err) == entry.CodeInternal {
		return newUsageError("%s", describeError(err).Message)
	}
	return &exitError{err: err, exitCode: exitUsage}
}

// markReported makes a command that has printed its results, failed ones included, exit with
// exitCode and print err on standard error only. Scripts then see one JSON line per result.
func markReported(err error, exitCode int) error {
	return &exitError{err: err, exitCode: exitCode, isReported: true}
}

// describeError returns the code of err, and its text with the context that wrapping added.
func describeError(err error) *entry.Error {
	code := entry.GetCode(err)
	switch {
	case code != entry.CodeInternal:
	case errors.Is(err, context.DeadlineExceeded):
		code = entry.CodeTimeout
	case errors.Is(err, context.Canceled):
		code = entry.CodeCanceled
	}
	message := strings.ReplaceAll(err.Error(), string(code)+": ", "")
	// A network error says only what failed. Advice follows a semicolon in other messages.
	if cause, _, _ := strings.Cut(message, "\n"); code == entry.CodeUnavailable && !strings.Contains(cause, ";") {
		message = cause + "; check that the servers run and that the configuration has their addresses" + message[len(cause):]
	}
	return &entry.Error{Code: code, Message: message}
}

func getExitCode(err error) int {
	if err == nil {
		return exitDone
	}
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.exitCode
	}
	switch code := entry.GetCode(err); code {
	case entry.CodeInvalidArgument, entry.CodeInvalidConfiguration, entry.CodeUnsupportedVersion:
		return exitUsage
	case entry.CodeOutcomeUnknown:
		return exitUnknown
	case entry.CodeInternal, entry.CodeUnavailable, entry.CodeTimeout, entry.CodeCanceled, entry.CodeClosed:
		return exitFailure
	default:
		if code.IsIntegrityFailure() {
			return exitIntegrity
		}
		return exitRefused
	}
}

// printError writes err to standard error and, with --json, its code and message to standard output.
func (app *application) printError(err error) {
	described := describeError(err)
	if exit, ok := errors.AsType[*exitError](err); !ok || !exit.isReported {
		app.printJSON(described)
		_ = app.flushOutput() // Standard error has the same text.
	}
	app.printNotice("chainlog: %s", described)
}
