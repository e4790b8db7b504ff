package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// statusTimeout bounds one round of queries, so that a country that is down delays the others little.
	statusTimeout      = 6 * time.Second
	statusWaitTimeout  = 24 * time.Hour
	statusPollInterval = 200 * time.Millisecond
)

func newStatusCommand(app *application) *cobra.Command {
	var isCheck, isWaiting bool
	command := &cobra.Command{
		Use:   "status [SHARD]",
		Short: "Show each shard's leader, position and replicas, and what is wrong",
		Long: `Asks every node for its state, and prints each shard's leader, position, chain hash and replicas, then
each problem with what to do about it. The figures are the nodes' own, and are not verified.`,
		Example: `  chainlog status
  chainlog status 'nl/*' --check`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			getStatuses := app.getStatuses
			if isWaiting {
				getStatuses = app.waitUntilHealthy
			}
			statuses, err := getStatuses(command.Context(), arguments)
			if err != nil {
				return err
			}
			if problemCount := app.printStatuses(statuses); isCheck && problemCount > 0 || isWaiting && findAwaitedProblem(statuses) != "" {
				return markReported(entry.Errorf(entry.CodeNotReady, "status found %d problems", problemCount), exitFailure)
			}
			return nil
		},
	}
	command.Flags().BoolVar(&isCheck, "check", false, "exit with 1 if there is a problem")
	command.Flags().BoolVar(&isWaiting, "wait", false, "wait until there is no problem but no_usable_snapshot, relays_unreachable, log_time_ahead, legal_hold_unconfirmed, store_not_owned, store_replaced, and store_omitted with its archive_stalled, for at most --timeout (default 24h)")
	return command
}

// findAwaitedProblem describes the first problem that --wait waits for, or returns "". A missing
// snapshot, an unreachable relay, a log time that can be months ahead, or a store that a rehearsal only reads or that is being added or replaced, is no reason to delay the restart of the next node.
func findAwaitedProblem(statuses []operator.ShardStatus) string {
	for _, status := range statuses {
		ignoredCodes := []string{"no_usable_snapshot", "relays_unreachable", "log_time_ahead", "store_not_owned", "store_omitted", "store_replaced", operator.ProblemLegalHoldUnconfirmed}
		// No majority can read an object back until the next nodes have restarted with the added store.
		if slices.ContainsFunc(status.Problems, func(problem operator.Problem) bool { return problem.Code == "store_omitted" }) {
			ignoredCodes = append(ignoredCodes, "archive_stalled")
		}
		for _, problem := range status.Problems {
			if !slices.Contains(ignoredCodes, problem.Code) {
				return fmt.Sprintf("%s (%s)", status.Shard, problem.Code)
			}
		}
		if status.IsCopyingSnapshots() {
			return fmt.Sprintf("%s (copying snapshots)", status.Shard)
		}
	}
	return ""
}

// waitUntilHealthy returns the first statuses without a problem, or else the last ones.
func (app *application) waitUntilHealthy(ctx context.Context, arguments []string) ([]operator.ShardStatus, error) {
	waitCtx, cancel := app.withLongTimeout(ctx, statusWaitTimeout)
	defer cancel()
	notifyWait := app.newWaitNotifier()
	for {
		statuses, err := app.getStatuses(ctx, arguments)
		if problem := findAwaitedProblem(statuses); problem != "" {
			notifyWait(problem)
		} else if getExitCode(err) == exitFailure {
			notifyWait("any node to answer")
		} else {
			return statuses, err
		}
		if !wait.Sleep(waitCtx, statusPollInterval) {
			return statuses, err
		}
	}
}

func (app *application) getStatuses(ctx context.Context, arguments []string) ([]operator.ShardStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, min(app.timeout, statusTimeout))
	defer cancel()
	logClient, err := app.openClient()
	if err != nil {
		return nil, err
	}
	if len(arguments) == 1 {
		if country, isWildcard := parseWildcard(arguments[0]); isWildcard {
			return operator.GetCountryStatus(ctx, logClient, country)
		}
		shard, err := entry.ParseShardName(arguments[0])
		if err != nil {
			return nil, err
		}
		status, err := operator.GetShardStatus(ctx, logClient, shard)
		if entry.GetCode(err) == entry.CodeUnknownShard {
			// Only a majority of the registry confirms that.
			if _, err = logClient.GetShardID(ctx, shard); err == nil {
				status, err = operator.GetShardStatus(ctx, logClient, shard)
			}
		}
		return []operator.ShardStatus{status}, err
	}
	countries := logClient.ListCountries()
	statuses, errs := make([][]operator.ShardStatus, len(countries)), make([]error, len(countries))
	var group sync.WaitGroup
	for index, country := range countries {
		group.Go(func() {
			if statuses[index], errs[index] = operator.GetCountryStatus(ctx, logClient, country); errs[index] != nil {
				statuses[index] = []operator.ShardStatus{newUnavailableStatus(country, errs[index])}
			}
		})
	}
	group.Wait()
	if len(errs) > 0 && !slices.Contains(errs, nil) {
		return nil, errs[0]
	}
	return slices.Concat(statuses...), nil
}

// newUnavailableStatus stands for all shards of a country whose registry cannot be read.
func newUnavailableStatus(country string, err error) operator.ShardStatus {
	cause := describeError(err)
	return operator.ShardStatus{Shard: entry.GetRegistryName(country), Replicas: []operator.ReplicaStatus{}, Problems: []operator.Problem{{
		Code: string(cause.Code), Message: cause.Message, Remedy: fmt.Sprintf("start the nodes of %s, or correct its seeds in the configuration", country),
	}}}
}

// printStatuses returns the number of distinct problems.
func (app *application) printStatuses(statuses []operator.ShardStatus) int {
	rows := [][]string{{"SHARD", "LEADER", "POSITION", "CHAIN HASH", "REPLICAS"}}
	var problems []operator.Problem
	for _, status := range statuses {
		app.printJSON(status)
		if status.Shard.IsRegistry() && status.Leader == "" {
			app.printNotice("warning: %s has no leader, so %s/* may have shards that no reachable node knows", status.Shard, status.Shard.GetCountry())
		}
		var replicas []string
		for _, replica := range status.Replicas {
			text := replica.Name + " " + replica.State
			if replica.Lag > 0 {
				text += fmt.Sprintf(" (lag %d)", replica.Lag)
			}
			replicas = append(replicas, text)
		}
		rows = append(rows, []string{string(status.Shard), cmp.Or(status.Leader, "-"), fmt.Sprint(status.Position), status.ChainHash.String()[:16], strings.Join(replicas, ", ")})
		for _, problem := range status.Problems {
			if !slices.Contains(problems, problem) {
				problems = append(problems, problem)
			}
		}
	}
	app.printTable(rows)
	for _, problem := range problems {
		app.printText("\n%s: %s\n  What to do: %s", problem.Code, problem.Message, problem.Remedy)
	}
	for _, status := range statuses {
		if status.Overload != nil {
			app.printOverload(status)
		}
		if status.Upgrade != nil {
			app.printFeatureLevel(*status.Upgrade, maxClientsInStatus)
		}
	}
	app.printShardsWithoutHoldRule(statuses)
	return len(problems)
}

func (app *application) printShardsWithoutHoldRule(statuses []operator.ShardStatus) {
	var names []string
	for _, status := range statuses {
		if status.LacksHoldRule {
			names = append(names, string(status.Shard))
		}
	}
	if len(names) > 0 {
		app.printText("\nWithout the hold rule, so that any grant with append can release a hold: %s\n  What to do: run 'chainlog hold enforce'", strings.Join(names, ", "))
	}
}

func (app *application) printOverload(status operator.ShardStatus) {
	const maxGrantCount = 5
	app.printText("\n%s is overloaded: backlogs wait at %s. Its largest users:", status.Shard, strings.Join(status.Overload.Nodes, ", "))
	for _, load := range status.Overload.Grants[:min(len(status.Overload.Grants), maxGrantCount)] {
		app.printText("  grant %d %q: %d events/s", load.Grant, load.Subject, load.EventsPerSecond)
	}
}
