package main

import (
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

func newInitCommand(app *application) *cobra.Command {
	var directory string
	var roots rootFlags
	command := &cobra.Command{
		Use:   "init TOPOLOGY_FILE --root-keys KEY,... --threshold N",
		Short: "Create a country's registry and node configurations",
		Long: `Creates a country from a topology file and the public keys of its root. It uses no network.

  {"country": "nl",
   "shards": ["nl", "nl/rtm"],
   "nodes": [{"name": "nl-1", "address": "10.0.1.5:7400", "failure_domain": "site-a"}, ...]}

Optional members are replica_count (default 3) and networks, and for each node listen_address and
monitoring_address. The output directory receives trust.json, config.json, admin.key (unless
--key-file names the administrator's key), the CA in COUNTRY/, and one directory COUNTRY/NODE/ to
move to each node's machine. Run it again with another topology to add a country.`,
		Example: "  chainlog init topology.json --directory exchange --root-keys $KEY_1,$KEY_2,$KEY_3 --threshold 2",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) (err error) {
			options := provision.CountryOptions{Directory: directory, AdministratorKeyFile: app.keyFile}
			if options.Roots, err = roots.parse(); err != nil {
				return err
			}
			if options.Topology, err = provision.LoadTopology(arguments[0]); err != nil {
				return asUsageError(err)
			}
			country, err := provision.InitCountry(options)
			if err != nil {
				return err
			}
			app.printCountry(directory, country)
			return nil
		},
	}
	command.Flags().StringVar(&directory, "directory", filepath.Dir(defaultConfigPath), "output `DIRECTORY`")
	roots.addFlags(command)
	return command
}

func (app *application) printCountry(directory string, country *provision.Country) {
	trustPath, configPath := filepath.Join(directory, provision.TrustFileName), filepath.Join(directory, provision.ConfigFileName)
	nodeConfigs := make(map[string]string)
	rows := [][]string{{"NODE", "ADDRESS", "FAILURE DOMAIN", "CONFIGURATION"}}
	for _, node := range country.Nodes {
		nodeConfigs[node.Name] = filepath.Join(provision.GetNodeDirectory(directory, country.Name, node.Name), provision.NodeConfigFileName)
		rows = append(rows, []string{node.Name, node.Address, node.FailureDomain, nodeConfigs[node.Name]})
	}
	app.printResult(
		map[string]any{"country": country.Name, "registry_id": country.RegistryID, "trust_file": trustPath, "config_file": configPath, "node_configs": nodeConfigs},
		"Created country %s. %s pins its registry, %s.\n", country.Name, trustPath, country.RegistryID)
	app.printTable(rows)
	app.printText("\nMove each node's directory to its machine and run 'chainlog serve --config node.json' there.\nThen run 'chainlog status --config %s'.", configPath)
}

// rootFlags are the flags that name a set of root keys.
type rootFlags struct {
	keys      []string
	threshold int
}

func (f *rootFlags) addFlags(command *cobra.Command) {
	command.Flags().StringSliceVar(&f.keys, "root-keys", nil, "public `KEYS` of the root, in hex")
	command.Flags().IntVar(&f.threshold, "threshold", 0, "number `N` of root keys that must sign")
}

func (f *rootFlags) parse() (entry.Roots, error) {
	if len(f.keys) == 0 || len(f.keys) > entry.MaxRootKeys {
		return entry.Roots{}, newUsageError("--root-keys has %d keys; expected 1 to %d, as 'chainlog key generate' prints them", len(f.keys), entry.MaxRootKeys)
	}
	if f.threshold < 1 || f.threshold > len(f.keys) {
		return entry.Roots{}, newUsageError("--threshold is %d; expected 1 to %d, the number of root keys", f.threshold, len(f.keys))
	}
	var keys []entry.PublicKey
	for _, text := range f.keys {
		key, err := entry.ParsePublicKey(text)
		if err != nil {
			return entry.Roots{}, err
		}
		if slices.Contains(keys, key) {
			return entry.Roots{}, newUsageError("--root-keys lists %s twice", key)
		}
		keys = append(keys, key)
	}
	return entry.NewRoots(f.threshold, keys...), nil
}
