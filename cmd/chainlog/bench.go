package main

import (
	"cmp"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ridgeway-exchange/chainlog/internal/tools/bench"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/view"
)

// addWorkloadFlags declares the flags that `bench` and `bench plan` share.
func addWorkloadFlags(flags *pflag.FlagSet, options *bench.LocalOptions) {
	flags.String("workload", "default", "`NAME` default, or production: EPCIS events, conditions, and split shards that have their rows and are two days old")
	flags.IntVar(&options.ShardCount, "shard-count", 1, "`N` shards, with Zipf-distributed load")
	flags.IntVar(&options.ReplicaCount, "replica-count", provision.DefaultReplicaCount, "`N` replicas of each shard")
	flags.IntVar(&options.Writers, "writers", 200, "`N` writers; those on one connection share its key")
	flags.IntVar(&options.Connections, "connections", 0, "`N` connections, at least one for each shard (default: one for each writer)")
	flags.BoolVar(&options.SharedClient, "shared-client", false, "cheaper than real writers, for maximum rates: each process verifies a head once, and signs with batched nonces")
	flags.IntVar(&options.WritersPerReader, "writers-per-reader", 100, "one writer in `N` reads its own events from a view; 0 for none")
	flags.IntVar(&options.Views, "views", 2, "`N` views over all shards; may be 0")
	flags.IntVar(&options.Rate, "rate", 10000, "`R` events a second, with Poisson arrivals; 0 finds the maximum")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "measured `DURATION`")
	flags.DurationVar(&options.Warmup, "warmup", time.Second, "`DURATION` of load before the measurement")
	flags.IntVar(&options.PayloadBytes, "payload-bytes", 0, "random payloads of `B` bytes (default: about 700 with a long tail, half of them JSON)")
	flags.IntVar(&options.EventsPerEntry, "events-per-entry", 1, "`N` events under each signature")
	flags.IntVar(&options.Keys, "keys", 1000000, "`N` event keys over all shards")
	flags.IntVar(&options.HistoryFactor, "history-factor", 0, "append `N` events to every key, and snapshot them, before the load")
	flags.BoolVar(&options.RestartViews, "restart-views", false, "start all views but two a shard with empty caches, a quarter into the measurement")
	flags.BoolVar(&options.KeepCaches, "keep-caches", false, "with --restart-views: run those views from the start, and restart them with their caches")
	flags.Int64Var(&options.SaveBytesPerSecond, "save-bytes-per-second", view.DefaultSaveBytesPerSecond, "`RATE` at which each running view saves its state")
	flags.BoolVar(&options.FullReplay, "full-replay", false, "make the views ignore snapshots")
	flags.Float64Var(&options.EraseFraction, "erase-fraction", 0, "erase and compact this `FRACTION` of the keys, a quarter into the measurement")
	flags.DurationVar(&options.Retention, "retention", 0, "replace all keys by new ones, and expire rows, after this `DURATION`")
	flags.DurationVar(&options.LogAge, "log-age", 0, "start on shards that were created, with their history, this `DURATION` ago")
	flags.IntVar(&options.SampleRate, "sample-rate", 0, "record the visible latency of at most `R` entries a second and shard")
	flags.IntVar(&options.UploadWriters, "upload-writers", 0, "`N` further writers upload a backlog to the busiest shard, in the second quarter of the measurement")
	flags.BoolVar(&options.Trace, "trace", false, "report each stage's share of the latency, and its p99")
	flags.StringVar(&options.ProfileDirectory, "profile-directory", "", "write each process's CPU profile to `DIRECTORY`")
}

// completeWorkload fills in the defaults that depend on other flags.
func (app *application) completeWorkload(flags *pflag.FlagSet, options *bench.LocalOptions) error {
	name := flags.Lookup("workload").Value.String()
	if options.IsProduction = name == "production"; !options.IsProduction && name != "default" {
		return newUsageError("--workload is %q; expected default or production", name)
	}
	if !flags.Changed("writers") {
		options.Writers = max(options.Writers, options.Connections)
	}
	if options.IsProduction && !flags.Changed("log-age") {
		options.LogAge = bench.ProductionLogAge
	}
	if options.IsProduction && !flags.Changed("history-factor") {
		options.HistoryFactor = 1
	}
	options.Connections, options.Timeout = min(cmp.Or(options.Connections, options.Writers), options.Writers), app.timeout
	return nil
}

func newBenchCommand(app *application) *cobra.Command {
	var options bench.LocalOptions
	var serverCPUs, leaderSignal, followerSignal string
	var hasTimeline, isInNamespace bool
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure throughput and latency, and check every answer",
		Long: `Measure throughput and latency, and check every answer.

The load runs on a temporary cluster, unless --config names one, whose log then keeps the events.
Latency counts from an event's scheduled time; a refusal or timeout counts as infinite, which
--json prints as null. Afterwards every receipt is compared with the log, and the views' digests
with each other. A violation gives exit code 5.`,
		Example: `  chainlog bench --rate 40000 --writers 2000
  chainlog bench --workload production --rate 40000 --writers 3200 --keys 1440000
  chainlog bench --rate 0 --shared-client --connections 12 --views 0 --payload-bytes 512 --server-cpus 0-11
  chainlog bench --rate 40000 --leader-signal STOP
  chainlog bench --rate 40000 --views 9 --view-machines 9 --slow-views 0.33 --slow-link-mbit 800`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Slow.LinkMegabits > 0 && !isInNamespace {
				return executeInNetworkNamespace()
			}
			if err := app.completeWorkload(command.Flags(), &options); err != nil {
				return err
			}
			options.ConfigPath, options.KeyFile = app.configFlag, app.keyFile
			if !command.Flags().Changed("shard-count") {
				options.ShardCount = options.CountryCount
			}
			if options.ServerCPUs, err = parseCPUList(serverCPUs); err != nil {
				return err
			}
			if options.LeaderSignal, err = parseSignal("--leader-signal", leaderSignal); err != nil {
				return err
			}
			if options.FollowerSignal, err = parseSignal("--follower-signal", followerSignal); err != nil {
				return err
			}
			launcher, err := app.newBenchLauncher()
			if err != nil {
				return err
			}
			report, err := bench.RunLocal(command.Context(), options, launcher)
			if err != nil {
				return err
			}
			return app.printBenchReport(report, hasTimeline)
		},
	}
	flags := command.Flags()
	addWorkloadFlags(flags, &options)
	flags.IntVar(&options.CountryCount, "country-count", 1, "`N` countries, each with its own nodes")
	flags.StringVar(&serverCPUs, "server-cpus", "", "pin the nodes to these `CPUS`, such as 0-11")
	flags.StringVar(&leaderSignal, "leader-signal", "", "send `SIGNAL` STOP (for 2 s) or KILL to the busiest shard's leader, halfway through")
	flags.StringVar(&followerSignal, "follower-signal", "", "send that `SIGNAL` to one of its followers instead")
	flags.IntVar(&options.ViewMachineCount, "view-machines", 0, "run the views in `N` processes, which stand for machines (default: half of the cores)")
	flags.Float64Var(&options.Slow.ViewFraction, "slow-views", 0, "make this `FRACTION` of the views' machines slow")
	flags.StringVar(&options.Slow.Replica, "slow-replica", "", "make the machine of this `REPLICA` of the busiest shard slow: leader or follower")
	flags.DurationVar(&options.Slow.StartTime, "slow-after", 0, "those machines become slow after this `DURATION` of the measurement")
	flags.Float64Var(&options.Slow.StoppedFraction, "slow-stopped-fraction", 0.5, "they are stopped, for 20 to 50 ms at a time, for this `FRACTION` of the time")
	flags.IntVar(&options.Slow.LinkMegabits, "slow-link-mbit", 0, "their links carry `RATE` Mbit/s each way; needs Linux with unshare, nsenter, ip and tc")
	flags.BoolVar(&isInNamespace, inNamespaceFlag, false, "")
	flags.Lookup(inNamespaceFlag).Hidden = true
	flags.StringVar(&options.ServerExecutable, "server-executable", "", "run the nodes and views with the chainlog at `PATH`, to compare builds under one load generator")
	flags.StringVar(&options.ObjectStore, "object-store", "", "archive sealed segments under this file:// or s3:// `URL`, and leave them there")
	flags.Int64Var(&options.LocalHistoryBytes, "local-history-bytes", 0, "with --object-store, keep `B` bytes of sealed segments on each node (default 2 GiB)")
	flags.BoolVar(&hasTimeline, "timeline", false, "also print each shard, second and machine")
	command.AddCommand(newBenchPlanCommand(app), newBenchHostCommand(app), newBenchReportCommand(app), newBenchWorkerCommand(app))
	return command
}

const inNamespaceFlag = "in-network-namespace"

// executeInNetworkNamespace replaces this process by the same command in an empty network namespace.
func executeInNetworkNamespace() error {
	executable, executableErr := os.Executable()
	path, err := exec.LookPath(bench.NamespaceCommand[0])
	if err = cmp.Or(executableErr, err); err != nil {
		return err
	}
	return syscall.Exec(path, slices.Concat(bench.NamespaceCommand, []string{executable}, os.Args[1:], []string{"--" + inNamespaceFlag}), os.Environ())
}

func (app *application) newBenchLauncher() (bench.Launcher, error) {
	executable, err := os.Executable()
	return bench.Launcher{WorkerCommand: []string{executable, "bench", "worker"}, Stderr: app.getDirectStderr()}, err
}

// parseSignal returns the signal that the value of a flag names, or 0 for an empty value.
func parseSignal(flag, value string) (syscall.Signal, error) {
	signal, isKnown := map[string]syscall.Signal{"": 0, "STOP": syscall.SIGSTOP, "KILL": syscall.SIGKILL}[strings.ToUpper(value)]
	if !isKnown {
		return 0, newUsageError("%s is %q; expected STOP or KILL", flag, value)
	}
	return signal, nil
}

// parseCPUList parses a list of numbers and ranges, such as "0-3,8".
func parseCPUList(text string) ([]int, error) {
	const maxCPU = 1023
	var cpus []int
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first > last || last > maxCPU {
			return nil, newUsageError("--server-cpus has %q; expected numbers and ranges up to %d, such as 0-3,8", part, maxCPU)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}
