package provision

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// The files that the countries of one output directory share.
const (
	ConfigFileName           = "config.json"
	TrustFileName            = "trust.json"
	AdministratorKeyFileName = "admin.key"
)

// administratorGrant is the grant that the genesis of a new country's shards gives its creator.
// The root keys can revoke it.
var administratorGrant = entry.Grant{Subject: "administrator", Permissions: entry.AllPermissions, Depth: 8}

// CountryOptions are the inputs of InitCountry.
type CountryOptions struct {
	// Directory receives the files. It may already hold other countries.
	Directory string
	Topology  Topology
	Roots     entry.Roots
	// AdministratorKeyFile is the key that signs every genesis. By default it is
	// AdministratorKeyFileName in Directory, which is generated if it is missing.
	AdministratorKeyFile string
	// FeatureLevel defaults to entry.LatestFeatureLevel.
	FeatureLevel entry.FeatureLevel
	// ConfigureNode, if set, may change each node's configuration before it is written.
	ConfigureNode func(*node.Config)
}

// Country is the result of InitCountry.
type Country struct {
	Name string
	// RegistryID is the hash that the trust file pins.
	RegistryID entry.Hash
	Nodes      []entry.Node
}

// GetCADirectory returns where InitCountry writes a country's CA.
func GetCADirectory(directory, country string) string { return filepath.Join(directory, country) }

// GetNodeDirectory returns where InitCountry writes a node's files.
func GetNodeDirectory(directory, country, nodeName string) string {
	return filepath.Join(directory, country, nodeName)
}

// InitCountry creates a country: its CA and the directories of its nodes, ready for their first
// start. It adds the country to the directory's trust file and client configuration. It writes
// nothing if the options are invalid, and never overwrites a country.
func InitCountry(options CountryOptions) (*Country, error) {
	name, shards, err := options.Topology.parseNames()
	if err != nil {
		return nil, err
	}
	caDirectory := GetCADirectory(options.Directory, name)
	if _, err := os.Stat(caDirectory); err == nil {
		return nil, entry.Errorf(entry.CodeAlreadyExists, "%s already holds country %s; choose another directory", options.Directory, name)
	}
	administrator, isNewKey, err := loadOrGenerateAdministrator(options)
	if err != nil {
		return nil, err
	}
	ca, err := NewCA(name)
	if err != nil {
		return nil, err
	}
	country := &Country{Name: name}
	var nodeFiles []NodeFiles
	for index, spec := range options.Topology.Nodes {
		files := NodeFiles{Spec: spec, Signer: entry.GenerateSigner(), CA: ca, ConfigureNode: options.ConfigureNode}
		nodeFiles = append(nodeFiles, files)
		country.Nodes = append(country.Nodes, files.Describe(uint16(index+1)))
	}
	genesis, err := country.buildRegistryGenesis(options, shards, ca, administrator)
	if err != nil {
		return nil, err
	}
	country.RegistryID = entry.ComputeShardID(genesis)

	if err := ca.Save(caDirectory); err != nil {
		return nil, err
	}
	if isNewKey {
		if err := client.SaveKey(filepath.Join(options.Directory, AdministratorKeyFileName), administrator); err != nil {
			return nil, err
		}
	}
	for _, files := range nodeFiles {
		files.RegistryGenesis = genesis
		if err := writeGenesisNode(GetNodeDirectory(options.Directory, name, files.Spec.Name), files); err != nil {
			return nil, err
		}
	}
	return country, country.addToClientFiles(options)
}

func loadOrGenerateAdministrator(options CountryOptions) (administrator *entry.Signer, isNew bool, err error) {
	path := cmp.Or(options.AdministratorKeyFile, filepath.Join(options.Directory, AdministratorKeyFileName))
	if options.AdministratorKeyFile == "" && isMissing(path) {
		return entry.GenerateSigner(), true, nil
	}
	administrator, err = client.LoadKey(path)
	return administrator, false, err
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// buildRegistryGenesis returns the signed genesis, which the registry's own rules have accepted.
func (country *Country) buildRegistryGenesis(options CountryOptions, shards []entry.ShardName, ca *CA, administrator *entry.Signer) ([]byte, error) {
	var changes []entry.Change
	level := cmp.Or(options.FeatureLevel, entry.LatestFeatureLevel)
	template := entry.Genesis{
		Roots: options.Roots, Creator: administratorGrant,
		ProvesFacts: level >= entry.FeatureLevelProvedFacts, HasHoldRule: level >= entry.FeatureLevelCustodyControls,
	}
	if template.HasHoldRule {
		template.Creator.Permissions |= entry.PermissionHold | entry.PermissionLegalHold
	}
	if level != entry.FeatureLevelInitial {
		changes = append(changes, entry.SetFeatureLevel{Level: level})
	}
	changes = append(changes, entry.AddCA{Certificate: ca.Certificate.Raw})
	for _, node := range country.Nodes {
		changes = append(changes, entry.PutNode{Node: node})
	}
	if len(options.Topology.Networks) > 0 {
		changes = append(changes, entry.SetNetworks{Networks: options.Topology.Networks})
	}
	placer := Placer{Nodes: country.Nodes, ReplicaCounts: make(map[uint16]int)}
	replicaCount := cmp.Or(options.Topology.ReplicaCount, DefaultReplicaCount)
	members, err := placer.Place(nil, replicaCount)
	if err != nil {
		return nil, err
	}
	registryName := entry.GetRegistryName(country.Name)
	changes = append(changes, entry.AddReplicaSet{Shard: registryName, Nodes: ListNodeNumbers(members), StartPosition: entry.GenesisPosition})
	for _, shard := range shards {
		if members, err = placer.Place(nil, replicaCount); err != nil {
			return nil, err
		}
		template.Name = shard
		genesis, _, err := entry.BuildGenesis(template, administrator)
		if err != nil {
			return nil, err
		}
		changes = append(changes, entry.CreateShard{Genesis: genesis, Nodes: ListNodeNumbers(members)})
	}
	template.Name, template.Changes = registryName, changes
	genesis, _, err := entry.BuildGenesis(template, administrator)
	if err != nil {
		return nil, err
	}
	registryID := entry.ComputeShardID(genesis)
	if verdict := verifier.New(registryID).Apply(&verifier.Prepare(registryID, [][]byte{genesis})[0], time.Now().UnixMicro()); verdict.Err != nil {
		return nil, verdict.Err
	}
	return genesis, nil
}

func writeGenesisNode(directory string, files NodeFiles) error {
	if err := files.Write(directory); err != nil {
		return err
	}
	config, err := node.LoadConfig(filepath.Join(directory, NodeConfigFileName))
	if err != nil {
		return err
	}
	return node.Bootstrap(config)
}

// addToClientFiles adds the country to the trust file and the configuration, or creates them.
func (country *Country) addToClientFiles(options CountryOptions) error {
	trustPath, configPath := filepath.Join(options.Directory, TrustFileName), filepath.Join(options.Directory, ConfigFileName)
	trust := &client.Trust{Countries: make(map[string]entry.Hash)}
	var err error
	if !isMissing(trustPath) {
		if trust, err = client.LoadTrust(trustPath); err != nil {
			return err
		}
	}
	trust.Countries[country.Name] = country.RegistryID
	if err := client.SaveTrust(trustPath, trust); err != nil {
		return err
	}
	var addresses client.CountryConfig
	for _, node := range country.Nodes {
		addresses.Seeds = append(addresses.Seeds, node.Address)
	}
	if !isMissing(configPath) {
		return EditConfig(configPath, country.Name, func(config *client.CountryConfig) { *config = addresses })
	}
	config := &client.Config{TrustFile: TrustFileName, KeyFile: AdministratorKeyFileName, Countries: map[string]client.CountryConfig{country.Name: addresses}}
	if options.AdministratorKeyFile != "" {
		if config.KeyFile, err = filepath.Abs(options.AdministratorKeyFile); err != nil {
			return err
		}
	}
	return client.SaveConfig(configPath, config)
}

// EditConfig changes one country's addresses in a client configuration file. Paths below the
// file's directory stay relative, so that the directory can be moved.
func EditConfig(path, country string, edit func(*client.CountryConfig)) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	config, err := client.LoadConfig(path)
	if err != nil {
		return err
	}
	for _, file := range []*string{&config.TrustFile, &config.KeyFile} {
		if relative, err := filepath.Rel(filepath.Dir(path), *file); err == nil && filepath.IsLocal(relative) {
			*file = relative
		}
	}
	addresses := config.Countries[country]
	edit(&addresses)
	config.Countries[country] = addresses
	return client.SaveConfig(path, config)
}
