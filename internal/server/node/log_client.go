package node

import (
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// logClientCache holds the Client through which a node reads its country's shards under its own key.
type logClientCache struct {
	mutex sync.Mutex
	// clients has one for each certificate that the node has used for such reads.
	clients map[string]*client.Client
}

// getLogClient creates the Client on first use, and again after a renewal of the node's certificate.
func (n *Node) getLogClient() (*client.Client, error) {
	cache, certificate := &n.logClients, n.credentials.certificate.Load()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if existing := cache.clients[string(certificate.Leaf.Raw)]; existing != nil {
		return existing, nil
	}
	version := n.registry.GetVersion()
	registryShard, _ := version.GetShard(version.GetName())
	var seeds []string
	for _, node := range version.ListNodes() {
		seeds = append(seeds, node.Address)
	}
	// The node has accepted its copy, even if an earlier release moved the registry without an endorsement.
	trustedSets := append(version.ListSetDigests(), n.config.TrustedReplicaSets...)
	created, err := client.New(client.Options{
		Trust:  &client.Trust{Countries: map[string]entry.Hash{version.GetCountry(): registryShard.ID}, ReplicaSets: trustedSets},
		Seeds:  map[string][]string{version.GetCountry(): append(seeds, n.config.SeedAddresses...)},
		Signer: n.credentials.signer, Certificate: certificate, Logger: n.logger,
	})
	if err != nil {
		return nil, err
	}
	if cache.clients == nil {
		cache.clients = map[string]*client.Client{}
	}
	cache.clients[string(certificate.Leaf.Raw)] = created
	return created, nil
}

func (c *logClientCache) closeClients() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, logClient := range c.clients {
		logClient.Close()
	}
	return nil
}
