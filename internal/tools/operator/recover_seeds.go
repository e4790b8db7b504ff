package operator

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const (
	seedStatusTimeout = 3 * time.Second
	// announcementTimeout outlasts several announcements of a node with a longer registry.
	announcementTimeout = 10 * time.Second
)

// waitForUnlistedSeeds repeats checkUnlistedSeeds while the nodes may still copy a seed's longer registry.
func (o *Operator) waitForUnlistedSeeds(ctx context.Context, options RecoveryOptions) error {
	deadline := time.Now().Add(announcementTimeout)
	return o.WaitUntil(ctx, func() (string, error) {
		err := o.checkUnlistedSeeds(ctx, options)
		if entry.GetCode(err) == entry.CodeNotReady && time.Now().Before(deadline) {
			return "the nodes to copy the longer registry of a seed", nil
		}
		return "", err
	})
}

// checkUnlistedSeeds fails if options accepts a loss while the registry has no leader, and a seed outside
// the registry may be a node that was added after the backup. The restored nodes cannot know that node.
func (o *Operator) checkUnlistedSeeds(ctx context.Context, options RecoveryOptions) error {
	if len(options.KnownHeads) == 0 && options.AcceptLossAfter == nil {
		return nil
	}
	cluster, registryShard, err := fetchShardState(ctx, o.Client, entry.GetRegistryName(o.Country))
	if err != nil || cluster.getShardStatus(registryShard).Leader != "" {
		return err
	}
	var knownPosition uint64
	for _, report := range cluster.reports {
		knownPosition = max(knownPosition, report.GetRegistryPosition())
	}
	// The client's copy may come from such a seed, and list it before the nodes do.
	isAheadOfNodes := cluster.registry.GetPosition() > knownPosition && len(cluster.reports) > 0
	var probes errgroup.Group
	for _, address := range options.SeedAddresses {
		isListed := slices.ContainsFunc(cluster.registry.ListNodes(), func(node entry.Node) bool { return node.Address == address })
		if isListed && !isAheadOfNodes || slices.Contains(options.LostNodes, address) {
			continue
		}
		probes.Go(func() error {
			switch status, err := fetchSeedStatus(ctx, address); {
			case err != nil && !isListed:
				return newUnsafeChangeError("seed %[1]s does not answer and is not in the registry, so it may be a node that was added after the backup and holds later entries; "+
					"start it, or if its disk is lost add --lost-node %[1]s", address)
			case len(cluster.reports) > 0 && status.GetRegistryPosition() > knownPosition && !slices.Contains(options.LostNodes, status.NodeName):
				return entry.Errorf(entry.CodeNotReady, "seed %[1]s has the registry up to position %[2]d, but the registry's nodes only up to %[3]d; "+
					"run recover again, with that address in their seed_addresses if necessary, or to discard what it holds add --lost-node %[1]s", address, status.RegistryPosition, knownPosition)
			}
			return nil
		})
	}
	return probes.Wait()
}

// fetchSeedStatus cannot authenticate the seed, whose key the registry may lack.
func fetchSeedStatus(ctx context.Context, address string) (*api.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, seedStatusTimeout)
	defer cancel()
	target := transport.Target{Address: address, Unauthenticated: true}
	httpClient := transport.NewHTTPClient(nil, target)
	defer httpClient.CloseIdleConnections()
	return transport.Call(ctx, transport.NewAdminClient(httpClient, target.GetURL()).GetStatus, &api.GetStatusRequest{})
}
