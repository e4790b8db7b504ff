package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

// NewNodes describes the nodes that replace all of a country's, whose keys may be lost.
type NewNodes struct {
	// Topology has as many nodes as the registry. Each takes the replicas of the one with the same rank by number.
	Topology provision.Topology
	Trust    *client.Trust
	// RootSigners meet the threshold of the registry's root keys.
	RootSigners []*entry.Signer
	// Directory receives a new CA and the nodes' directories, as from provision.InitCountry.
	Directory string
	// LostNames are former nodes that the operator knows to be stopped for good.
	LostNames []string
}

// CreateNodes restores a country onto nodes with new keys, and removes the former ones from its registry.
func CreateNodes(ctx context.Context, options Options, nodes NewNodes) (_ []Result, err error) {
	country := nodes.Topology.Country
	registryID, isTrusted := nodes.Trust.Countries[country]
	if !isTrusted {
		return nil, entry.Errorf(entry.CodeInvalidConfiguration, "the trust file has no country %q", country)
	}
	caDirectory := provision.GetCADirectory(nodes.Directory, country)
	if _, err := os.Stat(caDirectory); !errors.Is(err, fs.ErrNotExist) {
		return nil, entry.Errorf(entry.CodeAlreadyExists, "%s already holds country %s; choose another directory", nodes.Directory, country)
	}
	s, err := openSource(ctx, options, country, registryID, nodes.Trust.ReplicaSets)
	if err != nil {
		return nil, err
	}
	if err := s.checkTopology(nodes.Topology); err != nil {
		return nil, err
	}
	if !objectstore.IsReadOnly(options.StoreURL) {
		if err := node.CheckFormerNodes(ctx, s.getState().ListNodes()); err != nil {
			return nil, err
		}
		if err := node.CheckFormerMajorities(ctx, s.getState(), nodes.LostNames); err != nil {
			return nil, err
		}
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(caDirectory))
		}
	}()
	r := &replacement{source: s, NewNodes: nodes, successors: map[uint16]successor{}}
	if r.ca, err = provision.LoadOrCreateCA(caDirectory, country, nil); err != nil {
		return nil, err
	}
	var configs []node.Config
	for i, former := range s.getState().ListNodes() {
		files := provision.NodeFiles{
			Spec: nodes.Topology.Nodes[i], Signer: entry.GenerateSigner(), CA: r.ca, RegistryGenesis: s.registry.Batches[0].GetRecords()[0].Data,
			ConfigureNode: func(config *node.Config) {
				config.ObjectStore, config.SecondObjectStore, config.TrustedReplicaSets = options.StoreURL, options.SecondStoreURL, nodes.Trust.ReplicaSets
			},
		}
		directory := provision.GetNodeDirectory(nodes.Directory, country, files.Spec.Name)
		if err := files.Write(directory); err != nil {
			return nil, err
		}
		config, err := node.LoadConfig(filepath.Join(directory, provision.NodeConfigFileName))
		if err != nil {
			return nil, err
		}
		configs = append(configs, config)
		r.successors[former.Number] = successor{files.Describe(s.getState().GetNextNodeNumber() + uint16(i)), files.Signer}
	}
	return s.fillDisks(ctx, configs, func(former entry.Node) string { return r.successors[former.Number].Name }, r.replaceNodes)
}

func (s *source) checkTopology(topology provision.Topology) error {
	if len(topology.Networks) == 0 {
		topology.Networks = s.getState().ListNetworks()
	}
	if err := topology.Validate(); err != nil {
		return err
	}
	if expected := len(s.getState().ListNodes()); len(topology.Nodes) != expected {
		return entry.Errorf(entry.CodeInvalidConfiguration, "the topology has %d nodes, expected %d, one for each node of the registry", len(topology.Nodes), expected)
	}
	if index := slices.IndexFunc(topology.Nodes, func(spec provision.NodeSpec) bool {
		_, isListed := s.getState().FindNodeByName(spec.Name)
		return isListed
	}); index >= 0 {
		return entry.Errorf(entry.CodeInvalidConfiguration, "the registry binds the name %s to a former node's key; give the new node another name", topology.Nodes[index].Name)
	}
	return s.checkFailureDomains(topology)
}

// checkFailureDomains fails if the successors of a shard's replicas would lose their majority with one failure domain.
func (s *source) checkFailureDomains(topology provision.Topology) error {
	for _, definition := range s.getState().ListShards() {
		var successors []entry.Node
		var formerDomains []string
		for i, former := range s.getState().ListNodes() {
			if formerDomains = append(formerDomains, former.FailureDomain); slices.Contains(listNewestSet(s.getState(), definition.Name), former.Number) {
				successors = append(successors, entry.Node{FailureDomain: topology.Nodes[i].FailureDomain})
			}
		}
		if err := provision.CheckPlacement(successors); err != nil {
			return fmt.Errorf("shard %s: %w; the topology's nodes replace, in their order, nodes of the failure domains %q", definition.Name, err, formerDomains)
		}
	}
	return nil
}
