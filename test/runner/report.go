package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	progressInterval = 30 * time.Second
	rankedJobCount   = 10
	causeLineCount   = 6
)

var (
	failureStartPattern = regexp.MustCompile(`(?m)^ *--- FAIL|^panic: |^fatal error: |^WARNING: DATA RACE`)
	logTailPattern      = regexp.MustCompile(`.*end of the log of.*\n( {8}.*\n)*`)
	// logLinePattern matches the logs of nodes and the steps of fault campaigns.
	logLinePattern = regexp.MustCompile(` level=[A-Z]+ msg=|\.go:\d+: \d\d:\d\d:[\d.]+ |^\s*$`)
)

// newProgressPrinter returns a function that prints each failure at once, and the number of results now and then.
func newProgressPrinter(output io.Writer) func(result) {
	startTime, printTime, resultCount := time.Now(), time.Now(), 0
	return func(r result) {
		resultCount++
		if r.err != nil {
			fmt.Fprintf(output, "[%3.0f s] %s", time.Since(startTime).Seconds(), summarizeFailure(r))
		} else if time.Since(printTime) >= progressInterval {
			fmt.Fprintf(output, "[%3.0f s] %d jobs have finished\n", time.Since(startTime).Seconds(), resultCount)
			printTime = time.Now()
		}
	}
}

// summarizeFailure returns the job's name and the first lines of its failure, or else the last lines of its output.
func summarizeFailure(r result) string {
	lines := slices.DeleteFunc(strings.Split(logTailPattern.ReplaceAllString(r.output, ""), "\n"), logLinePattern.MatchString)
	startIndex := slices.IndexFunc(lines, failureStartPattern.MatchString)
	if startIndex < 0 {
		startIndex = max(0, len(lines)-causeLineCount)
	}
	summary := fmt.Appendf(nil, "FAIL %s: %v\n", r.name, r.err)
	for _, line := range lines[startIndex:min(len(lines), startIndex+causeLineCount)] {
		summary = fmt.Appendf(summary, "    %.400s\n", strings.TrimSpace(line))
	}
	return string(summary)
}

// printReport returns an error if a job failed or no test ran. The summaries of the failures come last,
// because their full output is long, and a CI system may keep only the end.
func printReport(output io.Writer, results []result, wallTime time.Duration) error {
	var summaries []string
	var cpuTime time.Duration
	passedTestCount := 0
	for _, r := range results {
		cpuTime += r.cpuTime
		if r.err != nil {
			fmt.Fprintf(output, "\n== Output of %s\n%s", r.name, r.output)
			summaries = append(summaries, summarizeFailure(r))
		} else if r.isTest() {
			passedTestCount++
		}
	}
	printRanking(output, "wall time", results, func(r result) time.Duration { return r.wallTime })
	printRanking(output, "CPU time", results, func(r result) time.Duration { return r.cpuTime })
	fmt.Fprintf(output, "\n%s%d tests passed in %.0f s, with %.0f s of CPU time\n",
		strings.Join(summaries, ""), passedTestCount, wallTime.Seconds(), cpuTime.Seconds())
	switch {
	case len(summaries) > 0:
		return fmt.Errorf("%d of %d jobs failed", len(summaries), len(results))
	case passedTestCount == 0:
		return errors.New("no test matches the arguments")
	}
	return nil
}

func printRanking(output io.Writer, title string, results []result, getTime func(result) time.Duration) {
	fmt.Fprintf(output, "\n== Jobs with the most %s\nwall s  CPU s\n", title)
	ranked := slices.SortedFunc(slices.Values(results), func(a, b result) int { return cmp.Compare(getTime(b), getTime(a)) })
	for _, r := range ranked[:min(len(ranked), rankedJobCount)] {
		fmt.Fprintf(output, "%6.0f %6.0f  %s\n", r.wallTime.Seconds(), r.cpuTime.Seconds(), r.name)
	}
}
