package node

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/buildversion"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// applyFeatureLevel makes the node refuse callers below the enforced level. It fails if this program is below it.
func (n *Node) applyFeatureLevel(state *registry.State) error {
	level := state.GetFeatureLevel()
	if level > entry.LatestFeatureLevel {
		return entry.Errorf(entry.CodeUnsupportedVersion, "country %s is at feature level %d, and this program supports level %d; upgrade it", state.GetCountry(), level, entry.LatestFeatureLevel)
	}
	n.levelGate.SetRequiredLevel(state.GetEnforcedLevel())
	return nil
}

// checkNodeSupport fails unless each of nodes reports support for level. A missing answer gives a retriable error.
func (n *Node) checkNodeSupport(ctx context.Context, nodes []entry.Node, level entry.FeatureLevel) (err error) {
	peers := slices.DeleteFunc(slices.Clone(nodes), func(node entry.Node) bool { return node.Number == n.env.Self })
	for i, status := range n.fetchStatuses(ctx, peers) {
		if status == nil {
			err = entry.Errorf(entry.CodeNotReady, "node %s does not answer, so it may not support feature level %d; start it, or replace or remove it", peers[i].Name, level)
		} else if refusal := transport.CheckNodeLevel(peers[i].Name, entry.FeatureLevel(status.MaxFeatureLevel), level); refusal != nil {
			return refusal
		}
	}
	return err
}

// addVersions sets the fields of response that say what this program supports.
func (n *Node) addVersions(response *api.GetStatusResponse, caller transport.Peer) {
	response.Version, response.MaxFeatureLevel = buildversion.GetVersion(), uint32(entry.LatestFeatureLevel)
	response.FeatureLevel = uint32(n.levelGate.GetRequiredLevel())
	if !n.registry.HasPermission(caller.PublicKey, entry.PermissionConfigure, n.env.RegistryClock.GetLatestTime()) {
		return
	}
	for _, client := range n.levelGate.ListOutdatedClients() {
		response.OutdatedClients = append(response.OutdatedClients,
			&api.OutdatedClient{PublicKey: client.PublicKey[:], Address: client.Address.String(), FeatureLevel: uint32(client.FeatureLevel)})
	}
}

// CheckRegistryReader implements readservice.Backend. A verifier from before an upgrade would report
// the entry that raised the level as forged, so even a generic HTTP client must state that level.
func (b *readBackend) CheckRegistryReader(caller transport.Peer) error {
	if state := b.registry.GetVersion(); state.IsUpgraded() && caller.FeatureLevel < state.GetFeatureLevel() {
		return transport.NewFeatureLevelError(caller.FeatureLevel, state.GetFeatureLevel())
	}
	return nil
}
