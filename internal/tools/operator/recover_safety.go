package operator

import (
	"context"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
)

// acceptsRestoredHistory reports whether options lets a shard resume from a backup, or without the logs of a majority.
func (options RecoveryOptions) acceptsRestoredHistory() bool {
	return len(options.KnownHeads) > 0 || options.AcceptLossAfter != nil
}

// requireRunningRegistry sets options.IsRegistryRefused if the named data shard may resume from a restored history, unless
// the registry has a leader and confirms the Client's copy. Until then, a longer registry may have removed the shard's nodes.
func (o *Operator) requireRunningRegistry(ctx context.Context, name entry.ShardName, options *RecoveryOptions) error {
	if name.IsRegistry() || options.IsRegistryRefused || !options.acceptsRestoredHistory() {
		return nil
	}
	status, err := o.fetchStatusAfterElections(ctx, entry.GetRegistryName(o.Country))
	if options.IsRegistryRefused = status.Leader == ""; err != nil || options.IsRegistryRefused {
		return err
	}
	confirmCtx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	_, err = o.Client.GetConfirmedRegistry(confirmCtx, o.Country)
	options.IsRegistryRefused = err != nil
	return ctx.Err()
}

// checkRelease fails if a node that supports only maxFeatureLevel would resume the named shard without a check that options needs.
func (options RecoveryOptions) checkRelease(name entry.ShardName, nodeName string, maxFeatureLevel uint32) error {
	switch {
	case maxFeatureLevel >= uint32(entry.FeatureLevelProvedFacts):
		return nil
	case options.AcceptLossAfter != nil:
		return newUnsafeChangeError("node %s runs an earlier release, which copies no entry of the write-ahead logs that --accept-loss-after gives up to the quarantine; upgrade that node", nodeName)
	case options.IsRegistryRefused && (options.acceptsRestoredHistory() || len(options.LostNodes) > 0):
		return recovery.NewStaleRegistryError(name, recovery.ErrRegistryRefused)
	}
	return nil
}

// excludeEarlierReleases removes each of candidates that answers and fails checkRelease, and returns those failures.
func (options RecoveryOptions) excludeEarlierReleases(name entry.ShardName, candidates []ReplicaStatus) (safe []ReplicaStatus, exclusions error) {
	for _, candidate := range candidates {
		if err := options.checkRelease(name, candidate.Name, candidate.maxFeatureLevel); err == nil || candidate.report == nil {
			safe = append(safe, candidate)
		} else if exclusions == nil || exclusions.Error() != err.Error() {
			exclusions = errors.Join(exclusions, err)
		}
	}
	return safe, exclusions
}
