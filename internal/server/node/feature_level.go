package node

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/buildversion"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// applyFeatureLevel makes the node refuse callers below the registry's level. It fails if this program is below it.
func (n *Node) applyFeatureLevel(state *registry.State) error {
	level := state.GetFeatureLevel()
	if level > entry.LatestFeatureLevel {
		return entry.Errorf(entry.CodeUnsupportedVersion, "country %s is at feature level %d, and this program supports level %d; upgrade it", state.GetCountry(), level, entry.LatestFeatureLevel)
	}
	n.levelGate.SetRequiredLevel(level)
	return nil
}

// addVersions sets the fields of response that `upgrade status` reads.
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
