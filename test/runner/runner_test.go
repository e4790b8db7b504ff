package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestQueueStartsTheLongestJobsFirstWithinItsCores(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		costs := testutil.Must(parseCosts(`1 1 "build"
1 1 "failing"
30 60 "long"
20 40 "medium"
10 10 "short"
5 50 "oversized"
`))
		listTests := func(string) []job {
			return []job{{name: "oversized"}, {name: "short"}, {name: "medium"}, {name: "long"}}
		}
		var mutex sync.Mutex
		startTime, startSeconds := time.Now(), map[string]float64{}
		q := queue{coreCount: 4, costs: costs, onResult: func(result) {}, executeJob: func(_ context.Context, j job) result {
			mutex.Lock()
			startSeconds[j.name] = time.Since(startTime).Seconds()
			mutex.Unlock()
			time.Sleep(costs[j.name].wallTime)
			if j.name == "failing" {
				return result{job: j, err: errors.New("exit status 1")}
			}
			return result{job: j}
		}}
		results := q.runJobs(t.Context(), []job{{name: "failing", listSuccessors: listTests}, {name: "build", listSuccessors: listTests}})
		expected := map[string]float64{"failing": 0, "build": 0, "long": 1, "medium": 1, "short": 21, "oversized": 31}
		if !maps.Equal(startSeconds, expected) || len(results) != len(expected) {
			t.Errorf("%d jobs started after %v seconds, expected %v", len(results), startSeconds, expected)
		}
	})
}

func TestReportEndsWithTheCauseOfEveryFailure(t *testing.T) {
	var results []result
	for index, script := range []string{
		"true",
		`echo '--- FAIL: TestA'; echo 'a_test.go:1: first cause'; seq 100; exit 1`,
		`seq 100; echo 'second cause' >&2; kill -9 $$`,
	} {
		results = append(results, executeJob(t.Context(), job{name: fmt.Sprint(index), kind: kindUnitTest, argv: []string{"sh", "-c", script}}))
	}
	results = append(results, executeJob(t.Context(), job{name: "missing", argv: []string{"/missing-program"}}))
	var output strings.Builder
	if err := printReport(&output, results, 0); fmt.Sprint(err) != "3 of 4 jobs failed" {
		t.Errorf("printReport returned %v, expected 3 failed jobs", err)
	}
	_, end, _ := strings.Cut(output.String(), "most CPU time")
	for _, expected := range []string{"first cause", "second cause", "/missing-program", "1 tests passed"} {
		if !strings.Contains(end, expected) {
			t.Errorf("the end of the report lacks %q:\n%s", expected, end)
		}
	}
}

func TestRunWithoutTestsFails(t *testing.T) {
	if printReport(io.Discard, []result{{job: job{kind: kindBuild}}}, 0) == nil {
		t.Error("printReport returned nil, expected an error")
	}
}

func TestFormattedCostsParse(t *testing.T) {
	measured := result{job: job{name: `go test -run '^Test"A$'`, kind: kindCommand}, cost: cost{time.Minute, time.Hour}}
	if parsed := testutil.Must(parseCosts(formatCosts([]result{measured}))); parsed[measured.name] != measured.cost {
		t.Errorf("the parsed costs are %v, expected %v", parsed, measured.cost)
	}
}
