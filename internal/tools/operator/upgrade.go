package operator

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// fixesByLevel describes what starts at each feature level.
var fixesByLevel = map[entry.FeatureLevel][]string{
	entry.FeatureLevelRecordedFacts: {
		"a new port inherits its country's grants at a recorded position",
		"a revocation reaches every shard of the country, and a revoked key needs --reinstate",
		"a recovery records an epoch, so an abandoned history cannot return, and a rehearsed restore cannot change the object store",
		"nodes refuse a rotation back to a former key, which could reorder a writer's entries",
		"nodes refuse an event key that is not canonical, and a lookup that may miss a stored spelling",
	},
	entry.FeatureLevelPrunedCreator: {
		"a port opens after grant 1 of its country's shard has ended",
	},
	entry.FeatureLevelProvedFacts: {
		"a faulty leader can neither omit a revocation from a new port nor end a grant by a backfill entry",
	},
	entry.FeatureLevelCustodyControls: {
		"after 'chainlog hold enforce', only a grant with the permission hold places or releases a customs hold",
	},
}

// UpgradeStatus is a country's feature level, and what its nodes and clients support.
type UpgradeStatus struct {
	Country            string             `json:"country"`
	FeatureLevel       entry.FeatureLevel `json:"feature_level"`
	LatestFeatureLevel entry.FeatureLevel `json:"latest_feature_level"`
	// NeedsMigration is true until `chainlog upgrade migrate` has finished, unless the country needs none.
	NeedsMigration bool `json:"needs_migration"`
	// PendingFixes start at LatestFeatureLevel or below, and are not in force at FeatureLevel.
	PendingFixes    []string         `json:"pending_fixes"`
	Nodes           []NodeVersion    `json:"nodes"`
	OutdatedClients []OutdatedClient `json:"outdated_clients"`
	// Witnesses are those that are other countries' nodes. Only GetUpgradeStatus asks them.
	Witnesses []NodeVersion `json:"witnesses,omitempty"`
}

// NodeVersion is the program that a node runs.
type NodeVersion struct {
	Name        string `json:"name"`
	IsReachable bool   `json:"reachable"`
	// Version is empty if the node does not report it.
	Version         string             `json:"version,omitempty"`
	MaxFeatureLevel entry.FeatureLevel `json:"max_feature_level,omitempty"`
}

// OutdatedClient has recently called a node, and supports less than that node's highest feature level.
type OutdatedClient struct {
	PublicKey    entry.PublicKey    `json:"public_key"`
	Address      string             `json:"address"`
	FeatureLevel entry.FeatureLevel `json:"feature_level"`
}

// GetUpgradeStatus asks every node of the country, and the nodes that are its witnesses.
func (o *Operator) GetUpgradeStatus(ctx context.Context) (UpgradeStatus, error) {
	cluster, err := fetchCountryState(ctx, o.Client, o.Country)
	if err != nil {
		return UpgradeStatus{}, err
	}
	status := cluster.getUpgradeStatus()
	status.Witnesses = fetchWitnessVersions(ctx, cluster.registry.ListWitnesses())
	return status, nil
}

func (s *clusterState) getUpgradeStatus() UpgradeStatus {
	status := UpgradeStatus{Country: s.registry.GetCountry(), FeatureLevel: s.registry.GetFeatureLevel(), LatestFeatureLevel: entry.LatestFeatureLevel, PendingFixes: []string{}}
	status.NeedsMigration = s.registry.NeedsMigration()
	for level := status.FeatureLevel; level < entry.LatestFeatureLevel; level++ {
		status.PendingFixes = append(status.PendingFixes, fixesByLevel[level+1]...)
	}
	clients := map[OutdatedClient]struct{}{}
	for _, node := range s.registry.ListNodes() {
		report := s.reports[node.Number]
		version := NodeVersion{Name: node.Name, IsReachable: report != nil, Version: report.GetVersion()}
		if version.IsReachable {
			version.MaxFeatureLevel = getMaxFeatureLevel(report)
		}
		status.Nodes = append(status.Nodes, version)
		for _, reported := range report.GetOutdatedClients() {
			client := OutdatedClient{Address: reported.Address, FeatureLevel: entry.FeatureLevel(reported.FeatureLevel)}
			copy(client.PublicKey[:], reported.PublicKey)
			clients[client] = struct{}{}
		}
	}
	status.OutdatedClients = slices.AppendSeq([]OutdatedClient{}, maps.Keys(clients))
	slices.SortFunc(status.OutdatedClients, func(a, b OutdatedClient) int {
		return cmp.Or(cmp.Compare(a.Address, b.Address), slices.Compare(a.PublicKey[:], b.PublicKey[:]))
	})
	return status
}

func getMaxFeatureLevel(report *api.GetStatusResponse) entry.FeatureLevel {
	return max(entry.FeatureLevel(report.MaxFeatureLevel), entry.FeatureLevelInitial)
}

// checkNodeSupport fails unless every node has reported support for level. The node that admits the change
// checks that too, but one of an earlier release does not.
func (s UpgradeStatus) checkNodeSupport(level entry.FeatureLevel) error {
	for _, node := range s.Nodes {
		if !node.IsReachable {
			return newUnsafeChangeError("node %s does not answer, so it may not support feature level %d; start it, or replace or remove it", node.Name, level)
		}
		if err := transport.CheckNodeLevel(node.Name, node.MaxFeatureLevel, level); err != nil {
			return err
		}
	}
	return nil
}

// checkClientSupport fails if s lists an outdated client.
func (s UpgradeStatus) checkClientSupport() error {
	if len(s.OutdatedClients) == 0 {
		return nil
	}
	return newUnsafeChangeError("%d clients of the last hour are too old for feature level %d, such as %s with key %s; see 'chainlog upgrade status %s'. "+
		"Upgrade them and wait an hour, or cut off those that still run with --exclude-outdated-clients",
		len(s.OutdatedClients), s.LatestFeatureLevel, s.OutdatedClients[0].Address, s.OutdatedClients[0].PublicKey, s.Country)
}

// FinalizeUpgrade is RaiseFeatureLevel to entry.LatestFeatureLevel. It refuses a country whose data of entry.FeatureLevelInitial is not migrated.
func (o *Operator) FinalizeUpgrade(ctx context.Context, excludesOutdatedClients bool) (UpgradeStatus, error) {
	state, err := o.Client.GetRegistry(ctx, o.Country)
	if err != nil {
		return UpgradeStatus{}, err
	}
	if state.NeedsMigration() && (state.IsUpgraded() || state.GetFeatureLevel() == entry.FeatureLevelInitial) {
		return UpgradeStatus{}, newUnsafeChangeError("country %s has existed at feature level 1; run 'chainlog upgrade migrate %[1]s' first", o.Country)
	}
	return o.RaiseFeatureLevel(ctx, entry.LatestFeatureLevel, excludesOutdatedClients)
}

// RaiseFeatureLevel raises the country to level, unless it has that or a higher one. Without excludesOutdatedClients, it fails if a node lists any.
// It waits until each node that answers has applied the level, and the backfill of its shards.
func (o *Operator) RaiseFeatureLevel(ctx context.Context, level entry.FeatureLevel, excludesOutdatedClients bool) (UpgradeStatus, error) {
	status, err := o.GetUpgradeStatus(ctx)
	if err == nil && status.FeatureLevel < level {
		err = cmp.Or(status.checkNodeSupport(level), status.checkWitnessSupport(level))
		if err == nil && !excludesOutdatedClients {
			err = status.checkClientSupport()
		}
	}
	if err == nil && status.FeatureLevel < level {
		_, err = o.Client.Configure(ctx, o.Country, entry.SetFeatureLevel{Level: level})
	}
	// The change is invalid only if a concurrent command has made it.
	if err != nil && entry.GetCode(err) != entry.CodeInvalidConfiguration {
		return status, err
	}
	err = o.WaitUntil(ctx, func() (string, error) {
		cluster, err := fetchCountryState(ctx, o.Client, o.Country)
		if err != nil {
			return "", err
		}
		witnesses := status.Witnesses
		status = cluster.getUpgradeStatus()
		status.Witnesses = witnesses
		for _, report := range cluster.reports {
			if report.MaxFeatureLevel >= uint32(level) && report.FeatureLevel < uint32(level) {
				return "node " + report.NodeName + " to apply the feature level", nil
			}
			for _, shard := range report.GetShards() {
				if lacksBackfill(shard.GetProblems()) {
					return "the shards to record the keys of rotated and flattened grants", nil
				}
			}
		}
		return "", nil
	})
	return status, err
}

func lacksBackfill(problems []*api.Problem) bool {
	return slices.ContainsFunc(problems, func(problem *api.Problem) bool { return problem.GetCode() == keyhistory.ProblemBackfillPending })
}
