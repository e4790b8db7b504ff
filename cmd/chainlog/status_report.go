package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

// While there is a problem, status without --all prints at most this many messages of one group, and rows of shards.
const (
	maxProblemMessageCount = 3
	maxShardRowCount       = 6
)

// printStatuses prints the problems and then the shards, and returns the number of distinct problems.
func (app *application) printStatuses(statuses []operator.ShardStatus, printsAll bool) (problemCount int) {
	for _, group := range operator.GroupProblems(statuses) {
		problemCount += len(group.Messages)
		app.printProblemGroup(group, printsAll)
	}
	leaderCount := 0
	for _, status := range statuses {
		app.printJSON(status)
		if status.Leader != "" {
			leaderCount++
		} else if status.Shard.IsRegistry() {
			app.printNotice("warning: %s has no leader, so %s/* may have shards that no reachable node knows", status.Shard, status.Shard.GetCountry())
		}
	}
	if printsAll || problemCount == 0 || len(statuses) <= maxShardRowCount {
		app.printShardTable(statuses)
	} else {
		app.printShardTable(operator.SortByUrgency(statuses)[:maxShardRowCount])
		app.printText("%d of %d shards have a leader. These are the %d most affected; --all lists every shard and problem.", leaderCount, len(statuses), maxShardRowCount)
	}
	for _, status := range statuses {
		if status.Overload != nil {
			app.printOverload(status)
		}
		if status.Upgrade != nil {
			app.printFeatureLevel(*status.Upgrade, maxClientsInStatus)
		}
	}
	return problemCount
}

func (app *application) printProblemGroup(group operator.ProblemGroup, printsAll bool) {
	messages := group.Messages
	if !printsAll && !group.ConcernsUnreachableNodes() {
		messages = messages[:min(len(messages), maxProblemMessageCount)]
	}
	for _, message := range messages {
		app.printText("%s: %s", group.Code, message)
	}
	if omittedCount := len(group.Messages) - len(messages); omittedCount > 0 {
		app.printText("%s: %d more, which --all lists", group.Code, omittedCount)
	}
	app.printText("  What to do: %s\n", group.Remedy)
}

func (app *application) printShardTable(statuses []operator.ShardStatus) {
	rows := [][]string{{"SHARD", "LEADER", "POSITION", "CHAIN HASH", "REPLICAS"}}
	for _, status := range statuses {
		var replicas []string
		for _, replica := range status.Replicas {
			text := replica.Name + " " + replica.State
			if replica.Lag > 0 {
				text += fmt.Sprintf(" (lag %d)", replica.Lag)
			}
			replicas = append(replicas, text)
		}
		rows = append(rows, []string{string(status.Shard), cmp.Or(status.Leader, "-"), fmt.Sprint(status.Position), status.ChainHash.String()[:16], strings.Join(replicas, ", ")})
	}
	app.printTable(rows)
}

func (app *application) printOverload(status operator.ShardStatus) {
	const maxGrantCount = 5
	app.printText("\n%s is overloaded: backlogs wait at %s. Its largest users:", status.Shard, strings.Join(status.Overload.Nodes, ", "))
	for _, load := range status.Overload.Grants[:min(len(status.Overload.Grants), maxGrantCount)] {
		app.printText("  grant %d %q: %d events/s", load.Grant, load.Subject, load.EventsPerSecond)
	}
}
