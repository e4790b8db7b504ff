// Command promisecheck records what clients of a running cluster see, and checks the records against
// the promises of docs/reference/guarantees.md. Run "record" on any number of machines during the faults,
// "finish" once for each shard afterwards, and "check" on all of their files together.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/test/promises/checker"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

func main() {
	root := &cobra.Command{Use: "promisecheck", Short: "Check a cluster's promises under load and faults", SilenceUsage: true}
	root.AddCommand(newRecordCommand(), newFinishCommand(), &cobra.Command{
		Use:   "check FILE...",
		Short: "Check history files together, print one JSON report for each shard, and fail on any violation",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(_ *cobra.Command, paths []string) error { return checkFiles(paths) },
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func checkFiles(paths []string) error {
	merged := history.History{}
	for _, path := range paths {
		if err := mergeFile(merged, path); errors.Is(err, io.ErrUnexpectedEOF) {
			fmt.Fprintf(os.Stderr, "%s is truncated; checking its complete fragments\n", path)
		} else if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
	}
	violationCount, totals := 0, map[string]int{}
	reports := checker.Check(merged)
	for _, report := range reports {
		for _, violations := range report.Violations {
			violationCount += violations.Count
		}
		for name, count := range report.Counts {
			totals[name] += count
		}
		if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
			return err
		}
	}
	summary := map[string]any{"shard_count": len(reports), "violation_count": violationCount, "counts": totals}
	if err := json.NewEncoder(os.Stdout).Encode(summary); err != nil {
		return err
	}
	if violationCount > 0 {
		return fmt.Errorf("found %d violations", violationCount)
	}
	return nil
}

func mergeFile(merged history.History, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return history.Decode(file, merged.Merge)
}
