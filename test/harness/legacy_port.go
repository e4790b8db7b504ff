package harness

import (
	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// CreatePortWithoutSplit creates a port as releases before feature level 2 did, on the nodes of the registry.
// Its only grant is that of creator's key. At the latest level, where nodes admit no other genesis, it has ProvesFacts.
func (c *Cluster) CreatePortWithoutSplit(creator *client.Client, port entry.ShardName) {
	c.t.Helper()
	ctx, signer, registryName := NewContext(c.t), creator.GetSigner(), entry.GetRegistryName(port.GetCountry())
	state := testutil.Must(creator.GetVerifier(ctx, registryName))
	root, _ := state.GetGrant(entry.RootGrant)
	genesis, _, err := entry.BuildGenesis(entry.Genesis{
		Name: port, Roots: root.Roots, Creator: state.ListGrantsOf(signer.GetPublicKey())[0].Grant,
		ProvesFacts: state.GetRegistry().GetFeatureLevel() >= entry.FeatureLevelProvedFacts, HasHoldRule: state.HasHoldRule(),
	}, signer)
	testutil.RequireNoError(c.t, err)
	registry, _ := state.GetRegistry().GetShard(registryName)
	testutil.Must(creator.Configure(ctx, port.GetCountry(), entry.CreateShard{Genesis: genesis, Nodes: registry.ListOpenSets()[0].Nodes}))
	testutil.Must(creator.GetConfirmedHead(ctx, port, entry.GenesisPosition))
}
