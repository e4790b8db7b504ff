package devcluster

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

const (
	// RootThreshold is the number of root keys that must sign.
	RootThreshold = 2
	rootKeyCount  = 3

	layoutVersion  = 1
	layoutFileName = "cluster.json"
	lockFileName   = "cluster.lock"
	nodesFileName  = "nodes.json"
	viewsFileName  = "views.json"
)

// layout is what a cluster's directory remembers between runs.
type layout struct {
	Version int `json:"version"`
	// Shards are those that the cluster was created with.
	Shards []entry.ShardName `json:"shards"`
	Nodes  []*Process        `json:"nodes"`
	Views  []*Process        `json:"views"`
	// MarkerDirectory has a random name, so that a new cluster at an old path finds no old marker.
	MarkerDirectory    string `json:"marker_directory"`
	AreViewsAuthorized bool   `json:"are_views_authorized"`
}

// HasCluster reports whether Start would reopen directory.
func HasCluster(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, layoutFileName))
	return err == nil
}

func (c *Cluster) loadOrCreateLayout() error {
	path := filepath.Join(c.Directory, layoutFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c.createLayout()
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(data, &c.layout); err != nil {
		return entry.Errorf(entry.CodeInvalidConfiguration, "parse %s: %v", path, err)
	}
	if c.Version != layoutVersion {
		return entry.Errorf(entry.CodeUnsupportedVersion, "%s has version %d; this program reads version %d", path, c.Version, layoutVersion)
	}
	for _, shard := range c.options.Shards {
		if !slices.Contains(c.Shards, shard) {
			return entry.Errorf(entry.CodeInvalidArgument,
				"the cluster in %s has shards %v, not %s; use 'chainlog shard create' or another directory", c.Directory, c.Shards, shard)
		}
	}
	return nil
}

func (c *Cluster) createLayout() error {
	for _, path := range append([]string{c.ConfigPath, c.TrustPath}, c.RootKeyPaths...) {
		if _, err := os.Stat(path); err == nil {
			return entry.Errorf(entry.CodeAlreadyExists, "%s exists but %s does not; choose a new directory", path, layoutFileName)
		}
	}
	c.layout = layout{Version: layoutVersion, MarkerDirectory: filepath.Join(markerRoot, "chainlog-"+rand.Text())}
	var countries []string
	for _, shard := range c.options.Shards {
		if shard.IsRegistry() {
			return entry.Errorf(entry.CodeInvalidArgument, "%s is created with its country; list only other shards", shard)
		}
		if !slices.Contains(c.Shards, shard) {
			c.Shards = append(c.Shards, shard)
		}
		if !slices.Contains(countries, shard.GetCountry()) {
			countries = append(countries, shard.GetCountry())
		}
	}
	if len(countries) == 0 {
		return entry.Errorf(entry.CodeInvalidArgument, "a cluster needs at least one shard, such as nl/rtm")
	}
	if err := c.allocateProcesses(countries); err != nil {
		return err
	}
	// A refusal must leave no file, so that the corrected command can use the directory.
	for _, country := range countries {
		if err := c.buildTopology(country).Validate(); err != nil {
			return err
		}
	}
	var rootKeys []entry.PublicKey
	for _, path := range c.RootKeyPaths {
		signer := entry.GenerateSigner()
		if err := client.SaveKey(path, signer); err != nil {
			return err
		}
		rootKeys = append(rootKeys, signer.GetPublicKey())
	}
	for _, country := range countries {
		if err := c.initCountry(country, entry.NewRoots(RootThreshold, rootKeys...)); err != nil {
			return err
		}
	}
	if err := c.initViews(); err != nil {
		return err
	}
	return c.saveLayout()
}

func (c *Cluster) allocateProcesses(countries []string) (err error) {
	for _, country := range countries {
		for number := 1; number <= c.options.NodeCount; number++ {
			c.Nodes = append(c.Nodes, &Process{Name: fmt.Sprintf("%s-%d", country, number), Country: country})
		}
		for number := 1; number <= c.options.ViewCount; number++ {
			c.Views = append(c.Views, &Process{Name: fmt.Sprintf("%s-view-%d", country, number), Country: country})
		}
	}
	for _, process := range slices.Concat(c.Nodes, c.Views) {
		if process.Address, err = c.Ports.AllocateAddress(); err != nil {
			return err
		}
	}
	for _, process := range c.Nodes {
		if process.MonitoringAddress, err = c.Ports.AllocateAddress(); err != nil {
			return err
		}
	}
	for index, host := range c.options.NodeHosts {
		for _, address := range []*string{&c.Nodes[index].Address, &c.Nodes[index].MonitoringAddress} {
			_, port, _ := net.SplitHostPort(*address)
			*address = net.JoinHostPort(host, port)
		}
	}
	return nil
}

func (c *Cluster) buildTopology(country string) provision.Topology {
	topology := provision.Topology{Country: country, ReplicaCount: c.options.ReplicaCount, Shards: c.listShardsOf(country)}
	for _, process := range c.ListNodes(country) {
		topology.Nodes = append(topology.Nodes, provision.NodeSpec{
			Name: process.Name, Address: process.Address, FailureDomain: process.Name, MonitoringAddress: process.MonitoringAddress,
		})
	}
	return topology
}

func (c *Cluster) initCountry(country string, roots entry.Roots) error {
	objectStore := objectstore.DeriveCountryURL(c.options.ObjectStore, country)
	if objectStore != "" {
		bucket, err := objectstore.Open(objectStore)
		if err == nil {
			err = objectstore.Claim(context.Background(), bucket, country)
		}
		if err != nil {
			return entry.Errorf(entry.CodeInvalidConfiguration, "object_store: %v", err)
		}
	}
	_, err := provision.InitCountry(provision.CountryOptions{
		Directory: c.Directory, Topology: c.buildTopology(country), Roots: roots, FeatureLevel: c.options.FeatureLevel,
		ConfigureNode: func(config *node.Config) {
			config.MarkerDirectory = filepath.Join(c.MarkerDirectory, config.Name)
			config.ObjectStore = objectStore
			if c.options.ConfigureNode != nil {
				c.options.ConfigureNode(config)
			}
		},
	})
	return err
}

// initViews generates the views' keys, and adds their addresses to the client configuration.
func (c *Cluster) initViews() error {
	for _, view := range c.Views {
		if err := fileutil.CreateDirectory(c.getProcessDirectory(view)); err != nil {
			return err
		}
		if err := client.SaveKey(c.getViewKeyPath(view), entry.GenerateSigner()); err != nil {
			return err
		}
		err := provision.EditConfig(c.ConfigPath, view.Country, func(country *client.CountryConfig) { country.Views = append(country.Views, view.Address) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) listShardsOf(country string) []string {
	var shards []string
	for _, shard := range c.Shards {
		if shard.GetCountry() == country {
			shards = append(shards, string(shard))
		}
	}
	return shards
}

func (c *Cluster) getProcessDirectory(process *Process) string {
	return provision.GetNodeDirectory(c.Directory, process.Country, process.Name)
}

func (c *Cluster) getViewKeyPath(view *Process) string {
	return filepath.Join(c.getProcessDirectory(view), "view.key")
}

// describeNode sets the fields that depend on this run's directory and executable.
func (c *Cluster) describeNode(process *Process) {
	directory := c.getProcessDirectory(process)
	process.DataDirectory = filepath.Join(directory, provision.DataDirectoryName)
	process.MarkerDirectory = filepath.Join(c.MarkerDirectory, process.Name)
	process.LogFile = filepath.Join(directory, "node.log")
	process.Command = []string{c.options.Executable, "serve", "--config", filepath.Join(directory, provision.NodeConfigFileName)}
	process.cpus = c.options.ServerCPUs
}

// describeView is describeNode for a view.
func (c *Cluster) describeView(process *Process) {
	directory := c.getProcessDirectory(process)
	process.DataDirectory = filepath.Join(directory, "cache")
	process.LogFile = filepath.Join(directory, "view.log")
	process.Command = []string{
		c.options.Executable, "view", process.Country + "/*",
		"--listen", process.Address, "--cache-directory", process.DataDirectory,
		"--config", c.ConfigPath, "--key-file", c.getViewKeyPath(process),
	}
}

func (c *Cluster) saveLayout() error { return c.writeJSON(layoutFileName, c.layout) }

func (c *Cluster) writeProcessList(fileName string, processes []*Process) error {
	type listedProcess struct {
		*Process
		PID int `json:"pid"`
	}
	list := make([]listedProcess, len(processes))
	for index, process := range processes {
		list[index] = listedProcess{process, process.GetPID()}
	}
	return c.writeJSON(fileName, list)
}

func (c *Cluster) writeJSON(fileName string, value any) error {
	return fileutil.WriteJSON(filepath.Join(c.Directory, fileName), value, 0o644)
}
