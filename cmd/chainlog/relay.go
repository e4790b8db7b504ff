package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/feed"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
)

const advertiseUsage = "`ADDRESS` (IP:port or :port) at which other consumers reach --listen, as through a port mapping"

func newRelayCommand(app *application) *cobra.Command {
	var listenAddress, advertisedAddress, metricsAddress string
	var options relay.Options
	command := &cobra.Command{
		Use:   "relay SHARD... --listen ADDRESS",
		Short: "Pass recent entries and snapshot chunks on to other consumers",
		Long: `Follows shards and passes their recent entries and snapshot chunks on to keys with the read
permission. It prints "ready" once it follows every shard. Replicas give it stripes to forward,
and subscribers that catch up. Subscribers verify everything again. With 'nl/*' it follows
each shard that its key may read, including those that the country opens later. It waits
for a shard that is unreachable, and exits only when every shard has stopped.

The relay's own key needs the read permission. Every view is a relay too.`,
		Example: "  chainlog relay 'nl/*' --listen :7500",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, patterns []string) error {
			if listenAddress == "" || options.EgressBytesPerSecond <= 0 || options.RetentionBytes <= 0 {
				return newUsageError("--listen is required, and --egress-bytes-per-second and --retention-bytes must be positive")
			}
			var err error
			if options.AdvertisedAddress, err = relay.ParseAdvertisedAddress(advertisedAddress); err != nil {
				return newUsageError("--advertise: %s", entry.AsError(err).Message)
			}
			shards, err := app.waitForShards(command.Context(), patterns, app.newLogger())
			if err != nil || command.Context().Err() != nil {
				return err
			}
			listener, err := net.Listen("tcp", listenAddress)
			if err != nil {
				return newUsageError("--listen: %v", err)
			}
			return app.runRelay(command.Context(), relay.New(app.logClient, listener, options), shards, listWildcardCountries(patterns), metricsAddress)
		},
	}
	command.Flags().StringVar(&listenAddress, "listen", "", "`ADDRESS` on which to serve subscribers")
	command.Flags().StringVar(&advertisedAddress, "advertise", "", advertiseUsage)
	command.Flags().StringVar(&metricsAddress, "metrics-listen", "", "`ADDRESS` for /metrics, /livez and /readyz over plain HTTP")
	command.Flags().Int64Var(&options.EgressBytesPerSecond, "egress-bytes-per-second", feed.DefaultEgressBytesPerSecond, "`RATE` of one shard to send at most")
	command.Flags().IntVar(&options.RetentionBytes, "retention-bytes", relay.DefaultRetentionBytes, "`BYTES` of recent entries to keep for each shard")
	return command
}

func (app *application) runRelay(ctx context.Context, server *relay.Relay, shards []entry.ShardName, countries []string, metricsAddress string) (result error) {
	if err := app.followMaxStaleness(ctx, server.GetStalenessMonitor().SetLimit); err != nil {
		return err
	}
	slices.Sort(shards)
	shards = slices.Compact(shards)
	var startingCount, runningCount atomic.Int64
	var integrityFailure atomic.Pointer[error]
	startingCount.Store(int64(len(shards)))
	runningCount.Store(int64(len(shards)))
	stopMetrics, err := app.serveMetrics(ctx, metricsAddress, func() error {
		if failure := integrityFailure.Load(); failure != nil {
			return *failure
		}
		if count := startingCount.Load(); count > 0 {
			return fmt.Errorf("%d of %d shards are catching up", count, len(shards))
		}
		return server.CheckStaleness()
	}, server.NewCollectors()...)
	if err != nil {
		return err
	}
	defer func() { stopMetrics(result) }()
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(groupContext, nil) })
	logger := app.newLogger()
	// followShard fails only if its shard was the last one running.
	followShard := func(shard entry.ShardName, onStarted func()) error {
		for {
			err := fmt.Errorf("shard %s: %w", shard, server.FollowShard(groupContext, shard, onStarted))
			if groupContext.Err() != nil {
				return err
			}
			if entry.GetCode(err).IsIntegrityFailure() {
				integrityFailure.Store(&err)
			}
			if runningCount.Add(-1) == 0 {
				return *cmp.Or(integrityFailure.Load(), &err)
			}
			logger.Error("a shard is no longer relayed", "error", err)
			onStarted()
			if entry.GetCode(err) != entry.CodePermissionDenied || !relay.WaitForReadPermission(groupContext, app.logClient, shard) {
				return nil
			}
			runningCount.Add(1)
			logger.Info("the key may read the shard again", "shard", shard)
		}
	}
	for _, shard := range shards {
		group.Go(func() error {
			return followShard(shard, sync.OnceFunc(func() {
				if startingCount.Add(-1) == 0 {
					group.Go(app.printReady)
				}
			}))
		})
	}
	group.Go(func() error {
		for shard := range app.logClient.WatchNewShards(groupContext, countries, shards) {
			runningCount.Add(1)
			group.Go(func() error { return followShard(shard, func() {}) })
		}
		return nil
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}
