package node

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// checkCountryIsMigrated fails if the country needs `chainlog upgrade migrate` while a node of an earlier release runs.
// It changes no file, so that release can still start on the data directory. If no such node answers, the country's data
// is stopped or restored: this node then opens it, and its replicas serve only the operators until that command has run.
func checkCountryIsMigrated(ctx context.Context, config Config) error {
	state, err := loadGenesis(config)
	if err != nil || !state.NeedsMigration() {
		return err
	}
	if state = registrycopy.ReadStored(ctx, filepath.Join(config.DataDirectory, storageDirectory), state); !state.NeedsMigration() {
		return nil
	}
	loaded, err := loadCredentials(config)
	if err != nil {
		return err
	}
	defer loaded.closeClients()
	if state = fetchLongerRegistry(ctx, config, loaded, state); !state.NeedsMigration() {
		return nil
	}
	if names := listEarlierReleaseNodes(ctx, loaded, state); len(names) > 0 {
		return entry.Errorf(entry.CodeUnsupportedVersion, "country %s is not migrated, and nodes %v run an earlier release; data_directory is unchanged. "+
			"Run release 8709d7a4 on every node, and then 'chainlog upgrade migrate %[1]s' of this release. Or stop every node, start them all with this release, and then run that command",
			state.GetCountry(), names)
	}
	return nil
}

// listEarlierReleaseNodes returns the names of the nodes that answer, and whose release does not enforce the migration.
func listEarlierReleaseNodes(ctx context.Context, loaded *credentials, state *registry.State) []string {
	nodes := slices.DeleteFunc(state.ListNodes(), func(node entry.Node) bool { return node.PublicKey == loaded.signer.GetPublicKey() })
	names := make([]string, len(nodes))
	// A node that does not answer is no error.
	_ = wait.VisitConcurrently(ctx, len(nodes), max(len(nodes), 1), func(ctx context.Context, index int) error {
		target := getTarget(nodes[index])
		service := transport.NewAdminClient(loaded.getHTTPClient(target, false), target.GetURL())
		status, err := transport.CallWithTimeout(ctx, registryCopyTimeout, service.GetStatus, &api.GetStatusRequest{})
		if err == nil && status.GetMaxFeatureLevel() <= uint32(entry.FeatureLevelProvedFacts) {
			names[index] = nodes[index].Name
		}
		return nil
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
