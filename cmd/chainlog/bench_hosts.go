package main

import (
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/tools/bench"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

func newBenchPlanCommand(app *application) *cobra.Command {
	var options bench.LocalOptions
	var onlyCountries []string
	command := &cobra.Command{
		Use:   "plan TOPOLOGY DIRECTORY",
		Short: "Create a cluster's files and a load plan for several machines",
		Long: `Create a cluster's files and a load plan for several machines.

Copy DIRECTORY to every host, start each printed node there with 'chainlog serve', run
'chainlog bench host' on every host, and merge their results with
'chainlog bench report'. docs/benchmark.md has the format of TOPOLOGY.`,
		Example: `  chainlog bench plan hosts.json run --shard-count 200 --rate 250000 --writers 20000 --views 3000`,
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := app.completeWorkload(command.Flags(), &options); err != nil {
				return err
			}
			var topology bench.Topology
			if err := provision.ReadTopologyFile(arguments[0], &topology); err != nil {
				return asUsageError(err)
			}
			nodes, err := bench.CreatePlan(arguments[1], topology, bench.PlanOptions{
				Workload: options.Workload, ShardCount: options.ShardCount, ReplicaCount: options.ReplicaCount,
				OnlyCountries: onlyCountries, ProfileDirectory: options.ProfileDirectory,
			})
			for _, node := range nodes {
				app.printResult(node, "%s %s %s", node.Host, node.Name, node.Directory)
			}
			return err
		},
	}
	addWorkloadFlags(command.Flags(), &options)
	command.Flags().StringSliceVar(&onlyCountries, "only-countries", nil, "keep only the share of these `COUNTRIES`, such as nl,pl")
	return command
}

func newBenchHostCommand(app *application) *cobra.Command {
	var startText, cacheDirectory, outputDirectory string
	command := &cobra.Command{
		Use:     "host DIRECTORY HOST",
		Short:   "Run one machine's writers and views of a plan, and measure its usage",
		Example: `  chainlog bench host run app-17 --start-time 2027-01-06T12:00:00Z --output-directory results`,
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			startTime, err := time.Parse(time.RFC3339, startText)
			if err != nil {
				return newUsageError("--start-time is %q; expected a time such as 2027-01-06T12:00:00Z", startText)
			}
			launcher, err := app.newBenchLauncher()
			if err = errors.Join(err, os.MkdirAll(outputDirectory, 0o755)); err != nil {
				return err
			}
			launcher.PlanDirectory, launcher.CacheDirectory, launcher.OutputDirectory = arguments[0], cacheDirectory, outputDirectory
			workerCount, err := bench.RunHost(command.Context(), launcher, arguments[1], startTime)
			if err == nil {
				app.printResult(map[string]int{"worker_count": workerCount}, "%d workers wrote their results to %s", workerCount, outputDirectory)
			}
			return err
		},
	}
	command.Flags().StringVar(&startText, "start-time", "", "RFC 3339 `TIME` at which the load starts, the same on every host; leave time to connect")
	command.Flags().StringVar(&cacheDirectory, "cache-directory", os.TempDir(), "`DIRECTORY` for the views' chunk caches")
	command.Flags().StringVar(&outputDirectory, "output-directory", ".", "`DIRECTORY` for the result files")
	return command
}

func newBenchReportCommand(app *application) *cobra.Command {
	var hasTimeline bool
	options := bench.ReportOptions{Fault: bench.Fault{IsLowerBound: true}}
	command := &cobra.Command{
		Use:     "report DIRECTORY RESULT_DIRECTORY...",
		Short:   "Merge the result files of a plan's hosts, and show where the time went",
		Example: `  chainlog bench report run results --timeline`,
		Args:    cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			plan, err := bench.LoadPlan(arguments[0])
			if err != nil {
				return err
			}
			if options.Fault.Time < 0 || options.Fault.Time >= plan.Duration {
				return newUsageError("--fault-after is %s; expected a time within the measured %s", options.Fault.Time, plan.Duration)
			}
			report, err := bench.BuildReport(plan, options, arguments[1:]...)
			if err != nil {
				return err
			}
			return app.printBenchReport(report, hasTimeline)
		},
	}
	command.Flags().DurationVar(&options.Fault.Time, "fault-after", 0, "report the recovery from a fault that followed the first `DURATION` of the measurement")
	command.Flags().BoolVar(&options.IsPartial, "partial", false, "name the workers without a result, and count their events and views as failed")
	command.Flags().BoolVar(&hasTimeline, "timeline", false, "also print each shard, second and machine")
	return command
}

// newBenchWorkerCommand returns the command that a bench.Launcher runs.
func newBenchWorkerCommand(app *application) *cobra.Command {
	var directory string
	var options bench.WorkerOptions
	command := &cobra.Command{
		Use:    "worker",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := bench.LoadPlan(directory)
			if err != nil {
				return err
			}
			ctx, waitForStartTime := bench.WatchLauncher(command.Context(), app.stdin)
			options.Logger = slog.New(slog.NewTextHandler(app.stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
			options.GetStartTime = func() (time.Time, error) {
				if err := app.printReady(); err != nil {
					return time.Time{}, err
				}
				return waitForStartTime()
			}
			return bench.RunWorker(ctx, plan, options)
		},
	}
	command.Flags().StringVar(&directory, "directory", "", "")
	command.Flags().IntVar(&options.Index, "index", 0, "")
	command.Flags().StringVar(&options.CacheDirectory, "cache-directory", "", "")
	command.Flags().StringVar(&options.OutputDirectory, "output-directory", "", "")
	return command
}
