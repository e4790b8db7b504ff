package main

import (
	"context"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

const (
	// operationTimeout bounds an operation without --timeout. Copying a long history takes hours.
	operationTimeout = 7 * 24 * time.Hour
	// waitNoticeInterval is the time between two notices of what an operation waits for.
	waitNoticeInterval = 2 * time.Second
)

// operation is the body of a command whose first argument names a country or one of its shards.
type operation func(ctx context.Context, countryOperator *operator.Operator, arguments []string) error

// newCountryRunner returns the RunE of an operation whose first argument is a country.
func (app *application) newCountryRunner(run operation) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		shard, err := entry.ParseShardName(arguments[0])
		if err != nil || string(shard) != shard.GetCountry() {
			return newUsageError("%q is not a country; expected two letters, such as nl", arguments[0])
		}
		return app.runOperation(command.Context(), shard.GetCountry(), arguments[1:], run)
	}
}

// newShardRunner returns the RunE of an operation whose first argument is a shard, which it
// stores in shard.
func (app *application) newShardRunner(shard *entry.ShardName, run operation) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) (err error) {
		if *shard, err = entry.ParseShardName(arguments[0]); err != nil {
			return err
		}
		return app.runOperation(command.Context(), shard.GetCountry(), arguments[1:], run)
	}
}

// operationContext ends at an operation's deadline without reporting it. A client applies --timeout only
// to a request whose context reports none.
type operationContext struct{ context.Context }

// Deadline implements context.Context.
func (operationContext) Deadline() (time.Time, bool) { return time.Time{}, false }

func (app *application) runOperation(ctx context.Context, country string, arguments []string, run operation) error {
	logClient, err := app.openClient()
	if err != nil {
		return err
	}
	ctx, cancel := app.withLongTimeout(ctx, operationTimeout)
	defer cancel()
	return run(operationContext{ctx}, &operator.Operator{
		Client: logClient, Country: country, OnWait: app.newWaitNotifier(),
		OnMove: func(move operator.Move) {
			app.printResult(move, "moved %s from %s to %s", move.Shard, move.From, move.To)
			_ = app.flushOutput() // The flush at the end reports the error.
		},
	}, arguments)
}

// newWaitNotifier returns a function, safe for concurrent use, that tells the user what a command
// waits for: once it has run for waitNoticeInterval, and then at most once in each such interval.
func (app *application) newWaitNotifier() func(description string) {
	var mutex sync.Mutex
	nextNoticeTime := time.Now().Add(waitNoticeInterval)
	return func(description string) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Now().After(nextNoticeTime) {
			nextNoticeTime = time.Now().Add(waitNoticeInterval)
			app.printNotice("waiting for %s", description)
		}
	}
}
