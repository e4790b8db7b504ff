package main

import (
	"fmt"

	"github.com/ridgeway-exchange/chainlog/client"
)

// erasureLine is a tombstone's result with the keys that it covers.
type erasureLine struct {
	resultLine
	Targets        []client.ErasureMatch  `json:"targets,omitempty"`
	Copies         []client.RemainingCopy `json:"remaining_copies,omitempty"`
	PossibleCopies []client.RemainingCopy `json:"possible_copies,omitempty"`
}

// printErasurePlan prints the matches unless --json is set, and the warnings.
func (app *application) printErasurePlan(plan client.ErasurePlan) {
	shard := plan.Shard
	if plan.SearchErr != nil {
		app.printNotice("warning: the events in %s were not counted, so a mistyped key, an open hold or a copy goes unnoticed: %s", shard, describeError(plan.SearchErr))
	}
	for _, match := range plan.Matches {
		suffix := ""
		if match.ErasedCount > 0 {
			suffix = fmt.Sprintf(", already erased: %d", match.ErasedCount)
		}
		app.printText("%s %q: events matched: %d%s", shard, match.Key, match.EventCount, suffix)
		if match.ChangesPacking {
			app.printNotice("warning: the event of key %q packs or unpacks a container; erasing it can change the contents' holder and customs holds", match.Key)
		}
	}
	for _, hold := range plan.Holds {
		app.printNotice("warning: the erasure will remove %s", hold)
	}
	for _, repeat := range plan.Repeats {
		app.printNotice("The erasure also covers the event of key %q at position %d, index %d, which repeats or withdraws a named one.", repeat.Key, repeat.Position, repeat.Index)
	}
	if linkCount := plan.CountLinks(); linkCount > 0 {
		app.printNotice("The erasure in %s keeps the holders and containers that its events name (links: %d). If those are the personal data, run the command with --no-links.", shard, linkCount)
	}
	for _, remaining := range plan.Copies {
		app.printNotice("warning: key %q keeps a copy of the EPCIS event; erase it with 'chainlog erase %s --position %d --index %d'", remaining.Key, shard, remaining.Position, remaining.Index)
	}
	for _, possible := range plan.PossibleCopies {
		app.printNotice("warning: key %q has either a copy of the EPCIS event or another event with its eventID, at position %d, index %d of %s; compare it with the source document before you erase it",
			possible.Key, possible.Position, possible.Index, shard)
	}
}

// printErasureResults prints one line for each tombstone of plan. The first has the remaining copies.
func (app *application) printErasureResults(plan client.ErasurePlan, results []client.TombstoneResult, tally *resultTally) {
	for _, result := range results {
		line := erasureLine{newResultLine(plan.Shard, result.Result), result.Matches, plan.Copies, plan.PossibleCopies}
		plan.Copies, plan.PossibleCopies = nil, nil
		app.printResult(line, "%s", line.resultLine)
		tally.add(result.Result)
	}
}
