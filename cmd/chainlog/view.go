package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/feed"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/view"
)

// viewProgressInterval is how often a starting view logs its progress.
const viewProgressInterval = 2 * time.Second

type viewFlags struct {
	listenAddress, metricsAddress string
	options                       view.Options
}

func newViewCommand(app *application) *cobra.Command {
	flags := viewFlags{options: view.Options{Attest: true}}
	command := &cobra.Command{
		Use:   "view SHARD... --listen ADDRESS",
		Short: "Serve the custody view",
		Long: `Serves the custody view to keys with the read permission, and relays entries and
snapshot chunks to other views. It starts from the latest attested snapshot, prints
"ready" once it has caught up, and runs until interrupted. With 'nl/*' it serves each
shard that its key may read, including those that the country opens later.

If its key holds a leaf grant with the attest permission, it also attests snapshots.`,
		Example: "  chainlog view 'nl/*' --listen :7500 --cache-directory /var/cache/chainlog",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runView(command.Context(), arguments, &flags)
		},
	}
	set := command.Flags()
	set.StringVar(&flags.listenAddress, "listen", "", "`ADDRESS` (host:port) of the view's API and relay")
	set.StringVar(&flags.options.AdvertisedAddress, "advertise", "", advertiseUsage)
	set.StringVar(&flags.metricsAddress, "metrics-listen", "", "`ADDRESS` for /metrics, /livez and /readyz over plain HTTP")
	set.StringVar(&flags.options.CacheDirectory, "cache-directory", "", "`DIRECTORY` that keeps the state and the latest heads between runs")
	set.StringVar(&flags.options.SharedMemoryDirectory, "shared-memory-directory", view.DefaultSharedMemoryDirectory, "tmpfs `DIRECTORY` that keeps the rows between runs")
	set.Int64Var(&flags.options.SaveBytesPerSecond, "save-bytes-per-second", view.DefaultSaveBytesPerSecond, "`RATE` at which to save one shard; raise it for a busy one to resume after a reboot")
	set.StringSliceVar(&flags.options.Relays, "relay", nil, "`ADDRESS` of a relay to read from before the replicas; repeatable")
	set.Int64Var(&flags.options.EgressBytesPerSecond, "egress-bytes-per-second", feed.DefaultEgressBytesPerSecond, "`RATE` of one shard to relay at most")
	set.IntVar(&flags.options.MinAttestationCount, "min-attestations", view.DefaultMinAttestationCount, "`COUNT` of matching attestations that a snapshot needs")
	set.Uint64Var(&flags.options.MaxReplayLength, "max-replay-length", view.DefaultMaxReplayLength, "wait for a snapshot rather than replay more than `COUNT` entries")
	set.BoolVar(&flags.options.IgnoreSnapshots, "ignore-snapshots", false, "replay from the genesis, trusting no attester")
	requireFlags(command, "listen")
	return command
}

func (app *application) runView(ctx context.Context, patterns []string, flags *viewFlags) error {
	options := flags.options
	if options.MinAttestationCount < 1 || options.MaxReplayLength < 1 || options.EgressBytesPerSecond < 1 || options.SaveBytesPerSecond < 1 {
		return newUsageError("--min-attestations, --max-replay-length, --egress-bytes-per-second and --save-bytes-per-second must be at least 1")
	}
	if _, err := relay.ParseAdvertisedAddress(options.AdvertisedAddress); err != nil {
		return newUsageError("--advertise: %s", entry.AsError(err).Message)
	}
	options.Logger, options.FollowedCountries = app.newLogger(), listWildcardCountries(patterns)
	shards, err := app.waitForShards(ctx, patterns, options.Logger)
	if err != nil || ctx.Err() != nil {
		return err
	}
	if options.Listener, err = net.Listen("tcp", flags.listenAddress); err != nil {
		return newUsageError("--listen: %v", err)
	}
	options.NewHandler = func(v *view.View) http.Handler { return viewservice.NewHandler(app.logClient, v) }
	v, err := view.Open(ctx, app.logClient, custody.NewDefinition(), shards, options)
	if err != nil {
		return err
	}
	// loadMaxStaleness has validated the limit.
	if err := app.followMaxStaleness(ctx, func(limit time.Duration) { _ = v.SetMaxStaleness(limit) }); err != nil {
		return errors.Join(err, v.Close())
	}
	options.Logger.Info("view is listening", "address", options.Listener.Addr().String())
	return errors.Join(app.superviseView(ctx, v, shards, options.FollowedCountries, flags.metricsAddress, options.Logger), v.Close())
}

func listWildcardCountries(patterns []string) (countries []string) {
	for _, pattern := range patterns {
		if country, isWildcard := parseWildcard(pattern); isWildcard {
			countries = append(countries, country)
		}
	}
	return countries
}

// waitForShards resolves patterns, and waits while the cluster is unreachable. It returns no error if ctx ends.
func (app *application) waitForShards(ctx context.Context, patterns []string, logger *slog.Logger) ([]entry.ShardName, error) {
	var shards []entry.ShardName
	for len(patterns) > 0 && ctx.Err() == nil {
		resolved, err := app.resolveReadableShards(ctx, patterns[0], logger)
		switch code := entry.GetCode(err); {
		case err == nil:
			shards, patterns = append(shards, resolved...), patterns[1:]
		case ctx.Err() != nil:
		case code == entry.CodeUnavailable || code == entry.CodeTimeout || code == entry.CodeNotReady || code == entry.CodeNoQuorum:
			logger.Warn("waiting for the cluster", "error", err)
		default:
			return nil, err
		}
	}
	return shards, nil
}

// resolveReadableShards is resolveShards, except that a wildcard omits the shards in which the key
// has no read permission, unless that leaves none. A port that was opened without a grant for the
// views therefore does not keep them from starting.
func (app *application) resolveReadableShards(ctx context.Context, pattern string, logger *slog.Logger) ([]entry.ShardName, error) {
	// The view adds the shards that an unconfirmed list lacks as it adds new ones.
	shards, isConfirmed, err := app.resolveKnownShards(ctx, pattern)
	if err == nil && !isConfirmed {
		logger.Warn("no majority confirms the registry: starting with the known shards", "pattern", pattern, "shards", shards)
	}
	if err == nil && len(shards) == 0 {
		shards, err = app.resolveShards(ctx, pattern)
	}
	if _, isWildcard := parseWildcard(pattern); err != nil || !isWildcard {
		return shards, err
	}
	errs := client.MapShards(shards, func(shard entry.ShardName) error { return app.logClient.CheckReadPermission(ctx, shard) })
	var readable []entry.ShardName
	for index, shard := range shards {
		if entry.GetCode(errs[index]) == entry.CodePermissionDenied {
			logger.Warn("omitting a shard until the key may read it", "shard", shard)
		} else {
			readable = append(readable, shard)
		}
	}
	if len(readable) == 0 {
		return nil, errs[0]
	}
	return readable, nil
}

// superviseView reports the view's start, and returns when ctx ends or the view fails.
func (app *application) superviseView(ctx context.Context, v *view.View, initialShards []entry.ShardName, countries []string, metricsAddress string, logger *slog.Logger) (result error) {
	var hasStarted atomic.Bool
	checkReadiness := func() error {
		if hasStarted.Load() {
			return cmp.Or(checkViewReadiness(v, nil, countries), checkViewLag(v.GetStatus()))
		}
		return checkViewReadiness(v, initialShards, countries)
	}
	stopMetrics, err := app.serveMetrics(ctx, metricsAddress, checkReadiness, v.NewCollector())
	if err != nil {
		return err
	}
	defer func() { stopMetrics(result) }()
	for ctx.Err() == nil {
		waitContext, cancel := context.WithTimeout(ctx, viewProgressInterval)
		_ = v.WaitUntilReady(waitContext) // checkReadiness decides whether a stopped shard counts.
		err := wait.RetryUntilSuccess(waitContext, viewProgressInterval/20, checkReadiness)
		cancel()
		if err == nil {
			hasStarted.Store(true)
			if err := app.printReady(); err != nil {
				return err
			}
			break
		}
		isNamedAndStopped := func(status view.ShardStatus) bool {
			return status.Phase == view.PhaseStopped && !slices.Contains(countries, status.Shard.GetCountry())
		}
		if countStoppedShards(v) == len(v.ListShards()) || slices.ContainsFunc(v.GetStatus(), isNamedAndStopped) {
			return v.WaitForFailure(ctx)
		}
		for _, status := range v.GetStatus() {
			if status.Phase != view.PhaseServing {
				logger.Info("view is "+status.Describe(), "shard", status.Shard)
			}
		}
	}
	// Once the view is ready, a shard that stops does not take the others with it.
	for ; ; wait.Sleep(ctx, viewProgressInterval) {
		failure := v.WaitForFailure(ctx)
		count := countStoppedShards(v)
		// A shard may have started again between the two calls.
		isShardFailure := count > 0 || entry.GetCode(failure) == entry.CodePermissionDenied
		if ctx.Err() != nil || !isShardFailure || count == len(v.ListShards()) {
			return failure
		}
	}
}

func countStoppedShards(v *view.View) (count int) {
	for _, status := range v.GetStatus() {
		if status.Phase == view.PhaseStopped {
			count++
		}
	}
	return count
}

// checkViewReadiness fails unless each of initialShards serves, and each shard that has served before.
// Any other does not count, or opening a port would make all views of a country unready at once. Nor does
// one of countries that the key has never been able to read, provided that another shard serves.
func checkViewReadiness(v *view.View, initialShards []entry.ShardName, countries []string) error {
	result := errors.New("the key may read none of the view's shards")
	for _, status := range v.GetStatus() {
		isUnreadable := status.FailureCode == entry.CodePermissionDenied && slices.Contains(countries, status.Shard.GetCountry())
		switch {
		case status.Phase == view.PhaseServing:
			result = nil
		case status.FailureCode.IsIntegrityFailure():
			return entry.Errorf(status.FailureCode, "%s is %s", status.Shard, status.Describe())
		case status.HasServed, slices.Contains(initialShards, status.Shard) && !isUnreadable:
			return fmt.Errorf("%s is %s", status.Shard, status.Describe())
		}
	}
	return result
}

// checkViewLag fails while a shard that serves is far behind, so that a load balancer prefers other views.
func checkViewLag(statuses []view.ShardStatus) error {
	for _, status := range statuses {
		if status.Phase == view.PhaseServing && status.IsBehind {
			return fmt.Errorf("%s is far behind, at position %d", status.Shard, status.Position)
		}
	}
	return nil
}
