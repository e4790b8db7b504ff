// Package provision creates the files of a country and of its nodes: keys, certificates,
// configurations, the registry's genesis and the trust file. It also places replicas on nodes.
package provision

import (
	"cmp"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// DefaultReplicaCount is the number of replicas of a shard unless the operator chooses another.
const DefaultReplicaCount = 3

// Topology describes a new country. It is the format of the file that `chainlog init` reads.
type Topology struct {
	// Country is the two-letter code.
	Country string     `json:"country"`
	Nodes   []NodeSpec `json:"nodes"`
	// Shards are the first shards, in any spelling that entry.ParseShardName accepts.
	Shards []string `json:"shards"`
	// ReplicaCount applies to those shards and to the registry. Zero selects DefaultReplicaCount.
	ReplicaCount int `json:"replica_count,omitempty"`
	// Networks limits the clients that receive records. An empty list allows all.
	Networks []netip.Prefix `json:"networks,omitempty"`
}

// NodeSpec describes a new node.
type NodeSpec struct {
	Name string `json:"name"`
	// Address is the host:port at which clients and other nodes reach the node.
	Address string `json:"address"`
	// FailureDomain names what the node can fail together with, such as a site or a rack.
	FailureDomain string `json:"failure_domain"`
	// ListenAddress defaults to Address.
	ListenAddress string `json:"listen_address,omitempty"`
	// MonitoringAddress serves metrics and health checks over plain HTTP. Empty disables them.
	MonitoringAddress string `json:"monitoring_address,omitempty"`
}

// nodeNamePattern is stricter than the registry's rule, because the name is also a directory's.
var nodeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)

// LoadTopology reads a topology file. InitCountry validates it.
func LoadTopology(path string) (topology Topology, err error) {
	err = ReadTopologyFile(path, &topology)
	return topology, err
}

// ReadTopologyFile decodes a file of one JSON object into topology, and refuses unknown fields.
func ReadTopologyFile(path string, topology any) error {
	data, err := fileutil.ReadText(path)
	if err != nil {
		return err
	}
	if err := fileutil.DecodeJSON(data, topology); err != nil {
		return newConfigurationError("topology %s: %v", path, err)
	}
	return nil
}

// Validate checks the fields that the registry does not.
func (spec NodeSpec) Validate() error {
	if !nodeNamePattern.MatchString(spec.Name) {
		return newConfigurationError("node name %q is not 1 to 63 letters, digits, hyphens and underscores", spec.Name)
	}
	if strings.TrimSpace(spec.FailureDomain) == "" {
		return newConfigurationError("node %s has no failure domain; name its site or rack", spec.Name)
	}
	for _, address := range []string{spec.Address, cmp.Or(spec.ListenAddress, spec.Address), cmp.Or(spec.MonitoringAddress, spec.Address)} {
		_, port, _ := net.SplitHostPort(address)
		if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || strings.ContainsFunc(address, unicode.IsSpace) {
			return newConfigurationError("address %q of node %s is not a host and port, such as 10.0.1.5:7400", address, spec.Name)
		}
	}
	if host, _, _ := net.SplitHostPort(spec.Address); host == "" || net.ParseIP(host).IsUnspecified() {
		return newConfigurationError("address %q of node %s has no host that others can reach; a wildcard belongs in the listen address", spec.Address, spec.Name)
	}
	return nil
}

// Validate returns the error that InitCountry would give for the topology's names, addresses and size.
func (topology Topology) Validate() error {
	_, _, err := topology.parseNames()
	return err
}

// computeMaxShardCount returns how many shards fit in the registry's genesis. It is one entry, which also has
// a change each for the CA, the feature level, ProvesFacts, HasHoldRule and the registry's replicas, one for each node and one for any networks.
func (topology Topology) computeMaxShardCount() int {
	return max(0, entry.MaxChanges-5-len(topology.Nodes)-min(len(topology.Networks), 1))
}

// parseNames validates the topology, and returns its country and shards in canonical form.
func (topology Topology) parseNames() (string, []entry.ShardName, error) {
	countryShard, err := entry.ParseShardName(topology.Country)
	country := countryShard.GetCountry()
	if err != nil || string(countryShard) != country {
		return "", nil, newConfigurationError("country is %q; expected two letters, such as nl", topology.Country)
	}
	seenNames, seenAddresses := make(map[string]bool), make(map[string]bool)
	for _, spec := range topology.Nodes {
		if err := cmp.Or(spec.Validate(), spec.CheckNetworks(topology.Networks)); err != nil {
			return "", nil, err
		}
		if seenNames[spec.Name] || seenAddresses[spec.Address] {
			return "", nil, newConfigurationError("node %s at %s repeats the name or address of an earlier node", spec.Name, spec.Address)
		}
		seenNames[spec.Name], seenAddresses[spec.Address] = true, true
	}
	if maxCount := topology.computeMaxShardCount(); len(topology.Shards) > maxCount {
		return "", nil, newConfigurationError("country %s has %d shards, and a new country of %d nodes can start with at most %d; add the others later with 'chainlog shard create'",
			country, len(topology.Shards), len(topology.Nodes), maxCount)
	}
	var shards []entry.ShardName
	seenShards := map[entry.ShardName]bool{entry.GetRegistryName(country): true}
	for _, text := range topology.Shards {
		shard, err := entry.ParseShardName(text)
		switch {
		case err != nil:
			return "", nil, err
		case shard.GetCountry() != country:
			return "", nil, entry.Errorf(entry.CodeWrongCountry, "shard %s cannot be placed on the nodes of %s", shard, country)
		case seenShards[shard]:
			return "", nil, newConfigurationError("shard %s is listed twice, or is the registry", shard)
		}
		seenShards[shard] = true
		shards = append(shards, shard)
	}
	return country, shards, nil
}

func newConfigurationError(format string, arguments ...any) error {
	return entry.Errorf(entry.CodeInvalidConfiguration, format, arguments...)
}
