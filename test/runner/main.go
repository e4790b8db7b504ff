// Command runner runs the tests of the given packages, by default all, faster than `go test` does.
//
// `go test` waits for each package's slowest test and knows nothing of a test's cost. The runner builds
// every binary once, and runs each test in its own process from one queue: the longest first, and as
// many at once as the cores allow. It reports all failures at the end. See journal/decisions/test-runner.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"syscall"
	"time"
)

type options struct {
	usesRaceDetector bool
	updatesCosts     bool
	coreCount        float64
	// runPattern and skipPattern are nil unless their flags are set.
	runPattern, skipPattern *regexp.Regexp
	commands                []string
	packagePatterns         []string
}

func parseOptions() options {
	var o options
	flag.BoolVar(&o.usesRaceDetector, "race", false, "build the tests and chainlog with the race detector")
	flag.BoolVar(&o.updatesCosts, "update-costs", false, "write the measured costs to "+costsPath)
	flag.Float64Var(&o.coreCount, "cores", float64(runtime.GOMAXPROCS(0)), "limit on the sum of the running jobs' estimated cores")
	flag.Func("run", "run only the top-level tests that match `regexp`", func(value string) (err error) {
		o.runPattern, err = regexp.Compile(value)
		return err
	})
	flag.Func("skip", "omit the top-level tests that match `regexp`", func(value string) (err error) {
		o.skipPattern, err = regexp.Compile(value)
		return err
	})
	flag.Func("command", "also queue this shell `command`; may be repeated", func(value string) error {
		o.commands = append(o.commands, value)
		return nil
	})
	flag.Parse()
	if o.packagePatterns = flag.Args(); flag.NArg() == 0 {
		o.packagePatterns = []string{"./..."}
	}
	return o
}

func main() {
	if err := runTests(parseOptions()); err != nil {
		fmt.Println("FAIL:", err)
		os.Exit(1)
	}
}

func runTests(o options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	startTime := time.Now()
	costs, err := parseCosts(encodedCosts)
	if err != nil {
		return err
	}
	buildDirectory, err := os.MkdirTemp("", "chainlog-build-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(buildDirectory) //nolint:errcheck // A leftover temporary file harms no test.
	jobs, err := planner{o, buildDirectory}.listInitialJobs(ctx)
	if err != nil {
		return err
	}
	gauge := pressureGauge{path: pressurePath}
	q := queue{coreCount: o.coreCount, costs: costs, executeJob: executeJob, onResult: newProgressPrinter(os.Stdout), isSaturated: gauge.isSaturated}
	results := q.runJobs(ctx, jobs)
	err = errors.Join(ctx.Err(), printReport(os.Stdout, results, time.Since(startTime)))
	if o.updatesCosts && ctx.Err() == nil {
		err = errors.Join(err, os.WriteFile(costsPath, []byte(formatCosts(results)), 0o644))
	}
	return err
}
