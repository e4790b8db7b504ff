package main

import (
	"cmp"
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	costsPath   = "test/runner/costs.txt"
	costsHeader = "# Wall seconds, CPU seconds and name of each costly job. They affect only the schedule. `.ci/run -update-costs` writes them.\n"
	// A unit test is recorded only if its wall time or its CPU time reaches minRecordedTime.
	minRecordedTime = 5 * time.Second
	minLongTestTime = 2 * time.Minute
	// minCores covers the bursts of a job that mostly waits.
	minCores = 0.5
)

//go:embed costs.txt
var encodedCosts string

// cost is what a job and the child processes that it has waited for used.
type cost struct{ wallTime, cpuTime time.Duration }

// defaultCosts apply to jobs without a recorded cost. Builds precede everything, since they add jobs.
// A new cluster test starts early, in case it is long.
var defaultCosts = map[jobKind]cost{
	kindBuild:       {time.Hour, time.Hour},
	kindCommand:     {5 * time.Minute, 10 * time.Minute},
	kindClusterTest: {40 * time.Second, 50 * time.Second},
	kindUnitTest:    {minRecordedTime, minRecordedTime},
}

// costTable holds the recorded costs by job name.
type costTable map[string]cost

func (c costTable) estimateCost(j job) cost { return cmp.Or(c[j.name], defaultCosts[j.kind]) }

func (c costTable) estimateCores(j job) float64 {
	estimate := c.estimateCost(j)
	return max(minCores, estimate.cpuTime.Seconds()/estimate.wallTime.Seconds())
}

// hasLowPriority reports whether j is a short and cheap test. The long ones decide when the run ends, and a costly one
// that lacks processors falls ever further behind its load. A command shares its priority among many processes.
func (c costTable) hasLowPriority(j job) bool {
	estimate := c.estimateCost(j)
	return j.isTest() && max(estimate.wallTime, estimate.cpuTime) < minLongTestTime
}

func parseCosts(encoded string) (costTable, error) {
	costs := costTable{}
	for line := range strings.Lines(encoded) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var wallSeconds, cpuSeconds int
		var name string
		if _, err := fmt.Sscanf(line, "%d %d %q", &wallSeconds, &cpuSeconds, &name); err != nil || wallSeconds <= 0 {
			return nil, fmt.Errorf("%s has the line %q, expected positive wall seconds, CPU seconds and a quoted name", costsPath, line)
		}
		costs[name] = cost{time.Duration(wallSeconds) * time.Second, time.Duration(cpuSeconds) * time.Second}
	}
	return costs, nil
}

func formatCosts(results []result) string {
	encoded := []byte(costsHeader)
	for _, r := range slices.SortedFunc(slices.Values(results), func(a, b result) int { return cmp.Compare(a.name, b.name) }) {
		if r.kind != kindBuild && (r.kind != kindUnitTest || max(r.wallTime, r.cpuTime) >= minRecordedTime) {
			encoded = fmt.Appendf(encoded, "%.0f %.0f %q\n", max(1, r.wallTime.Seconds()), r.cpuTime.Seconds(), r.name)
		}
	}
	return string(encoded)
}
