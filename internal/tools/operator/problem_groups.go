package operator

import (
	"cmp"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	problemNodeUnreachable = "node_unreachable"
	problemUnderReplicated = "under_replicated"
)

// consequenceCodes lists the problems that usually follow from another one, the most urgent first.
var consequenceCodes = []string{string(entry.CodeNoQuorum), "staleness_exceeded", string(entry.CodeNotReady), "not_voting", problemUnderReplicated}

// ProblemGroup holds the distinct messages of the problems that have one code and one remedy.
type ProblemGroup struct {
	Code, Remedy string
	Messages     []string
}

// ConcernsUnreachableNodes reports whether each message names a node that does not answer.
func (g ProblemGroup) ConcernsUnreachableNodes() bool { return g.Code == problemNodeUnreachable }

// getRank orders unreachable nodes first, then other causes, then consequenceCodes.
func (g ProblemGroup) getRank() int {
	if g.ConcernsUnreachableNodes() {
		return -2
	}
	return slices.Index(consequenceCodes, g.Code)
}

// GroupProblems returns the problems of statuses, causes before consequences. The messages of a group are in the order of SortByUrgency.
func GroupProblems(statuses []ShardStatus) (groups []ProblemGroup) {
	isListed := make(map[Problem]bool)
	for _, status := range SortByUrgency(statuses) {
		for _, problem := range status.Problems {
			if isListed[problem] {
				continue
			}
			isListed[problem] = true
			index := slices.IndexFunc(groups, func(group ProblemGroup) bool { return group.Code == problem.Code && group.Remedy == problem.Remedy })
			if index < 0 {
				index, groups = len(groups), append(groups, ProblemGroup{Code: problem.Code, Remedy: problem.Remedy})
			}
			groups[index].Messages = append(groups[index].Messages, problem.Message)
		}
	}
	slices.SortStableFunc(groups, func(a, b ProblemGroup) int { return cmp.Compare(a.getRank(), b.getRank()) })
	return groups
}

// SortByUrgency returns a sorted copy of statuses: shards without a leader first, then by the fewest copies of a range, then by the most problems.
func SortByUrgency(statuses []ShardStatus) []ShardStatus {
	return slices.SortedStableFunc(slices.Values(statuses), func(a, b ShardStatus) int {
		return cmp.Or(cmp.Compare(min(len(a.Leader), 1), min(len(b.Leader), 1)), cmp.Compare(a.getMinCopyCount(), b.getMinCopyCount()), cmp.Compare(len(b.Problems), len(a.Problems)))
	})
}

// getMinCopyCount returns the fewest copies of an under-replicated range, or math.MaxInt if there is none.
func (s *ShardStatus) getMinCopyCount() int {
	count := math.MaxInt
	for _, copies := range s.UnderReplicated {
		count = min(count, len(copies.Nodes))
	}
	return count
}
