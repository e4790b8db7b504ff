package node

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// runRestrictionChecks discards the recorded restrictions once a recovery of the registry has given up their entries.
func (f *registryFollower) runRestrictionChecks(ctx context.Context) {
	for wait.Sleep(ctx, recheckInterval) {
		version := f.registry.GetVersion()
		recorded := f.env.Log.GetRestrictionsAfter(version.GetPosition())
		if recorded.Position == 0 || version.Size == 0 {
			continue
		}
		replicas, confirmationCount := version.ListReplicaNodes(version.GetName()), 0
		for index, node := range replicas {
			// Removed nodes could otherwise readmit themselves.
			if !f.isRemovedAfter(version.State, node.Number) && f.fetchConfirmedRegistrySize(ctx, index) == version.Size {
				confirmationCount++
			}
		}
		if confirmationCount > len(replicas)/2 {
			f.logger.Warn("a recovery has lost changes of the allowlist or removals of nodes; repeat them", "registry_position", version.Size, "lost_position", recorded.Position)
			f.env.Log.ReplaceRestrictions(version.GetRestrictions())
			f.restrictionChanges.Notify()
		}
	}
}
