package main

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
)

const (
	// minOnlineRangeEntries keeps an audit of a quiet shard from fetching every checkpoint's state.
	minOnlineRangeEntries = 1 << 16
	maxAuditWorkers       = 1024
)

// rangeFlags are the flags that audit and export share.
type rangeFlags struct {
	trust          trustFlags
	fromCheckpoint uint64
	minPosition    uint64
	headPaths      []string
	saveHeadPath   string
	workerCount    uint
}

type auditFlags struct {
	rangeFlags
	exportDirectory string
	progressPath    string
	key             string
	grant           uint64
}

func (f *rangeFlags) addFlags(flags *pflag.FlagSet) {
	flags.Uint64Var(&f.fromCheckpoint, "from-checkpoint", 0, "start at the checkpoint at `POSITION` instead of the genesis")
	flags.Uint64Var(&f.minPosition, "min-position", 0, "refuse unless the log reaches `POSITION`, and online a majority confirms it")
	flags.StringArrayVar(&f.headPaths, "head", nil, "require the log to extend the head in `FILE`: a saved head, a proof, a report or a directory of them (repeatable)")
	flags.StringVar(&f.saveHeadPath, "save-head", "", "if the audit passes, write its head to `FILE` for a later --head")
	flags.UintVar(&f.workerCount, "workers", 0, "verify `N` ranges at once (default: one for each core)")
	f.trust.addWitnessFlags(flags)
}

func (f *rangeFlags) buildOptions() (audit.Options, error) {
	if f.workerCount > maxAuditWorkers {
		return audit.Options{}, newUsageError("--workers is %d; the limit is %d", f.workerCount, maxAuditWorkers)
	}
	if err := fileutil.CheckOutputPath(f.saveHeadPath, nil); err != nil {
		return audit.Options{}, err
	}
	options := audit.Options{FirstPosition: f.fromCheckpoint, WorkerCount: int(f.workerCount)}
	heads, err := loadKnownHeads(f.headPaths)
	options.KeptHeads = slices.Concat(slices.Collect(maps.Values(heads))...)
	return options, err
}

func newAuditCommand(app *application) *cobra.Command {
	var flags auditFlags
	command := &cobra.Command{
		Use:   "audit {SHARD | --export DIRECTORY}",
		Short: "Verify every entry of a shard, online or from an export",
		Long: `Checks each entry's hashes, signature and authority, each erased event's tombstone, and the signed heads.
It exits with 5, and names the first bad position, if anything was altered, reordered, forged or withheld.

Only a head from an earlier time (--head) or a witness (--min-witnesses) can show that all replicas
together shortened or rewrote the log.`,
		Example: `  chainlog audit nl/rtm --head last.head --save-head last.head
  chainlog audit 'nl/*' --key CSQU3054383
  chainlog audit nl/rtm --grant 17
  chainlog audit --export rtm-export --trust trust.json`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, err := app.buildAuditOptions(flags, command.Flags())
			keyErr := epcis.CheckQueryKey(flags.key)
			options.OnMatch = func(match audit.Match) error {
				keyErr = nil
				return app.printMatch(match)
			}
			switch {
			case err != nil:
				return err
			case (len(arguments) == 1) == (flags.exportDirectory != ""):
				return newUsageError("give either SHARD or --export DIRECTORY")
			case len(arguments) == 1:
				err = app.auditShards(command.Context(), arguments[0], flags, options)
			default:
				err = app.auditExport(command.Context(), flags, options)
			}
			return cmp.Or(err, keyErr)
		},
	}
	flags.addFlags(command.Flags())
	command.Flags().StringVar(&flags.exportDirectory, "export", "", "audit the export in `DIRECTORY`, with no network")
	command.Flags().StringVar(&flags.trust.path, "trust", "", "trust `FILE` for --export (default: the configuration's)")
	command.Flags().StringVar(&flags.progressPath, "progress-file", "", "record progress in `FILE`, and resume from it")
	command.Flags().StringVar(&flags.key, "key", "", "print the complete trail of this event `KEY`")
	command.Flags().Uint64Var(&flags.grant, "grant", 0, "print every entry under the grant at `POSITION` or its descendants")
	command.AddCommand(newAuditSnapshotCommand(app))
	return command
}

func (app *application) buildAuditOptions(flags auditFlags, flagSet *pflag.FlagSet) (audit.Options, error) {
	options, err := flags.buildOptions()
	options.ProgressFile = flags.progressPath
	if flagSet.Changed("grant") {
		options.Filter.Grant = &flags.grant
	}
	if flagSet.Changed("key") {
		if flags.key == "" {
			return audit.Options{}, newUsageError("--key is empty")
		}
		options.Filter.Keys = listProvedSpellings(flags.key)
	}
	return options, err
}

func (app *application) auditExport(ctx context.Context, flags auditFlags, options audit.Options) error {
	trust, err := app.loadTrust(flags.trust)
	if err != nil {
		return err
	}
	source, err := audit.OpenExport(flags.exportDirectory, trust)
	if err != nil {
		return err
	}
	if options.FirstPosition, err = source.SelectRange(options.FirstPosition, flags.minPosition); err != nil {
		return err
	}
	return app.runRanges(flags.rangeFlags, options, func(options audit.Options) (*audit.Report, error) { return audit.Run(ctx, source, options) })
}

// auditShard adds the key's aliases in the shard of source to options, and audits that shard.
func (app *application) auditShard(ctx context.Context, source *audit.ClusterSource, flags auditFlags, options audit.Options) error {
	if flags.key != "" {
		unlisted, err := findProvedAliases(ctx, source.Client, []entry.ShardName{source.Shard}, flags.key)
		if err != nil {
			return err
		}
		options.Filter.Keys = slices.Concat(options.Filter.Keys, unlisted)
	}
	return app.runRanges(flags.rangeFlags, options, func(options audit.Options) (*audit.Report, error) { return audit.Run(ctx, source, options) })
}

// auditShards audits every shard even if one fails, and returns the most severe error.
func (app *application) auditShards(ctx context.Context, pattern string, flags auditFlags, options audit.Options) error {
	if flags.trust.path != "" {
		return newUsageError("--trust goes with --export; an online audit uses the configuration's trust file")
	}
	heads, err := loadKnownHeads(flags.headPaths)
	if err == nil {
		err = app.checkHeadOrigins(ctx, pattern, heads, false)
	}
	if err != nil {
		return err
	}
	// This precedes the resolution of pattern, which then uses a registry that extends the cosigned one.
	worstErr := app.checkWildcardCosignatures(ctx, pattern, flags.trust)
	sources, err := app.openClusterSources(ctx, pattern, flags.trust, flags.minPosition)
	if err != nil {
		return err
	}
	for shard := range heads {
		if country, isWildcard := parseWildcard(pattern); isWildcard && shard == entry.GetRegistryName(country) {
			sources = append(sources, &audit.ClusterSource{Client: sources[0].Client, Shard: shard, Trust: sources[0].Trust, Logger: sources[0].Logger})
		} else if !slices.ContainsFunc(sources, func(source *audit.ClusterSource) bool { return source.Shard == shard }) {
			return newUsageError("--head has a head of %s, which %s does not name", shard, pattern)
		}
	}
	hasPosition := flags.fromCheckpoint != 0 || flags.minPosition != 0 || options.Filter.Grant != nil
	if len(sources) > 1 && (hasPosition || flags.saveHeadPath != "" || flags.progressPath != "") {
		return newUsageError("--from-checkpoint, --min-position, --grant, --save-head and --progress-file need one shard, and %s names %d", pattern, len(sources))
	}
	if flags.key != "" && len(sources) == 1 {
		if err := app.printUncoveredPredecessors(ctx, sources[0].Shard); err != nil {
			return err
		}
	}
	if worstErr != nil {
		flags.saveHeadPath = ""
	}
	options.MinRangeEntries = minOnlineRangeEntries
	for _, source := range sources {
		options.KeptHeads = heads[source.Shard]
		err := app.auditShard(ctx, source, flags, options)
		if err != nil && len(sources) > 1 {
			app.printNotice("%s: %s", source.Shard, describeError(err))
		}
		if getExitCode(err) > getExitCode(worstErr) {
			worstErr = err
		}
	}
	return worstErr
}

// checkWildcardCosignatures applies the required witnesses, if any, to the registry that lists a wildcard's shards.
func (app *application) checkWildcardCosignatures(ctx context.Context, pattern string, flags trustFlags) error {
	country, isWildcard := parseWildcard(pattern)
	if !isWildcard || len(flags.witnessKeys) == 0 && flags.minWitnessCount == 0 {
		return nil
	}
	source, err := app.openClusterSource(ctx, string(entry.GetRegistryName(country)), flags, 0)
	if err != nil {
		return err
	}
	return source.CheckRegistryCosignatures(ctx)
}

// runRanges calls run with a progress bar, and prints its report.
func (app *application) runRanges(flags rangeFlags, options audit.Options, run func(audit.Options) (*audit.Report, error)) error {
	bar := app.newProgressBar(1, "verifying")
	options.OnProgress = func(doneCount, totalCount uint64) {
		if bar.GetMax64() != int64(totalCount) {
			bar.ChangeMax64(int64(totalCount))
		}
		_ = bar.Set64(int64(doneCount)) // A failure to draw the bar must not end the audit.
	}
	report, err := run(options)
	_ = bar.Finish()
	if err != nil {
		return err
	}
	app.printReport(report)
	if err := report.GetError(); err != nil {
		return markReported(err, getExitCode(err))
	}
	if flags.saveHeadPath != "" {
		return fileutil.WriteFile(flags.saveHeadPath, report.Head.Encode(), 0o644)
	}
	return nil
}

func (app *application) printReport(report *audit.Report) {
	// A failed report also has the first bad position, with its code and message.
	app.printResult(struct {
		*audit.Report
		*audit.Failure
	}{report, report.GetFirstFailure()},
		"%s, positions %d to %d: %d verified, %d erased, %d rejected, %d tampered, %d unavailable (%d events, %d of them erased)",
		report.Shard, report.FirstPosition, report.LastPosition, report.VerifiedCount, report.ErasedCount,
		report.RejectedCount, report.TamperedCount, report.UnavailableCount, report.EventCount, report.ErasedEventCount)
	for _, failure := range report.Failures {
		app.printText("  %s", quoteUnprintable(failure.Error()))
	}
}

// printMatch prints the selected events as 'history' does, or else the entry as 'read' does.
func (app *application) printMatch(match audit.Match) error {
	record := &client.Record{
		Record:    entry.Record{Position: match.Position, Timestamp: match.Timestamp},
		ChainHash: match.ChainHash, Entry: match.Entry, Subject: match.Subject, Issuers: match.Issuers, Rejected: match.Err,
	}
	switch {
	case match.Err == nil && len(match.EventIndexes) > 0:
		for _, index := range match.EventIndexes {
			app.printHistoryEvent(match.Shard, record, index, true)
		}
	default:
		app.writeOutput(appendShardRecord(nil, match.Shard, record, app.isJSON))
	}
	return app.flushOutput()
}

// printUncoveredPredecessors names each further shard that has earlier events of shard's port.
func (app *application) printUncoveredPredecessors(ctx context.Context, shard entry.ShardName) error {
	covered, err := app.logClient.AddPredecessors(ctx, []entry.ShardName{shard})
	if err != nil {
		return err
	}
	for _, predecessor := range covered[1:] {
		app.printNotice("events from before the port had its own shard are in %s, which needs a separate audit", predecessor)
	}
	return nil
}
