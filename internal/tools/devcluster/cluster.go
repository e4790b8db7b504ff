// Package devcluster runs countries as real node and view processes on loopback, and injects
// process faults. The dev, demo and bench commands and the tests use it.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
	"github.com/ridgeway-exchange/chainlog/internal/tools/migration"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	pollInterval = 10 * time.Millisecond
	// maxConcurrentShards bounds the requests that starting a cluster has in flight.
	maxConcurrentShards = 32
)

// Options describe a cluster. When Directory already holds one, only Directory, Executable
// and ServerCPUs apply, and Shards must be among its shards.
type Options struct {
	// Directory holds the cluster's files. If it is empty, the cluster is temporary: it gets a new
	// directory, which Close deletes.
	Directory string
	// Executable is the chainlog binary. The default is the running program.
	Executable string
	// Shards also selects the countries.
	Shards []entry.ShardName
	// NodeCount is the number of nodes of each country, each in its own failure domain. The
	// default is ReplicaCount.
	NodeCount int
	// ReplicaCount is the number of replicas of each shard. The default is 3.
	ReplicaCount int
	// ViewCount is the number of attesting custody views of each country.
	ViewCount int
	// BasePort is the first of consecutive ports: the nodes', the views', then the nodes'
	// monitoring ports. The default is random free ports.
	BasePort int
	// ObjectStore, if set, is a URL under which each country gets its object store.
	ObjectStore string
	// FeatureLevel is that of each new country. The default is the latest.
	FeatureLevel entry.FeatureLevel
	// ServerCPUs pins every node to these CPUs.
	ServerCPUs []int
	// NodeHosts, if set, replaces the loopback address of each node, in the order of Nodes.
	NodeHosts []string
	// ConfigureNode, if set, may change each node's configuration before it is written. It can
	// move ListenAddress, to put a proxy on the address that the registry lists.
	ConfigureNode func(*node.Config)
}

// Cluster is a set of running countries. It never restarts a process by itself.
type Cluster struct {
	layout
	// Directory, ConfigPath and TrustPath are absolute. The configuration has the administrator's key.
	Directory  string
	ConfigPath string
	TrustPath  string
	// RootKeyPaths are the root keys of every country. Any RootThreshold of them may sign.
	RootKeyPaths []string
	// Client has the administrator's key. Close closes it.
	Client *client.Client
	// Ports allocates addresses that stay reserved until Close.
	Ports PortAllocator

	options Options
	lock    *os.File
}

// Start creates or reopens a cluster, and returns once every shard accepts appends and every view
// serves. It migrates a cluster of an earlier release. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := Create(options)
	if err != nil {
		return nil, err
	}
	if err = cluster.checkAddressesAreFree(); err == nil {
		err = cluster.startProcesses(ctx, cluster.migrateCountries)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// checkAddressesAreFree finds a process that was restarted by its Command, and so outlived the last run.
func (c *Cluster) checkAddressesAreFree() error {
	for _, process := range slices.Concat(c.Nodes, c.Views) {
		if conn, err := net.Dial("tcp", process.Address); err == nil {
			conn.Close()
			return entry.Errorf(entry.CodeUnavailable, "address %s of %s is in use; if you restarted %s yourself, stop that process first", process.Address, process.Name, process.Name)
		}
	}
	return nil
}

// Create is the first half of Start: it writes or reads the cluster's files and runs no process.
func Create(options Options) (_ *Cluster, err error) {
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	options.ReplicaCount = cmp.Or(options.ReplicaCount, provision.DefaultReplicaCount)
	options.NodeCount = cmp.Or(options.NodeCount, options.ReplicaCount)
	directory := options.Directory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "chainlog-"); err != nil {
			return nil, err
		}
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	cluster := &Cluster{
		Directory:  directory,
		ConfigPath: filepath.Join(directory, provision.ConfigFileName),
		TrustPath:  filepath.Join(directory, provision.TrustFileName),
		Ports:      PortAllocator{nextPort: options.BasePort},
		options:    options,
	}
	if err := cluster.open(); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) open() (err error) {
	if err := fileutil.CreateDirectory(c.Directory); err != nil {
		return err
	}
	if c.lock, err = fileutil.Lock(filepath.Join(c.Directory, lockFileName)); errors.Is(err, fileutil.ErrLocked) {
		return fmt.Errorf("a cluster is already running in %s; stop it or choose another directory", c.Directory)
	} else if err != nil {
		return err
	}
	for number := 1; number <= rootKeyCount; number++ {
		c.RootKeyPaths = append(c.RootKeyPaths, filepath.Join(c.Directory, fmt.Sprintf("root-%d.key", number)))
	}
	if err := c.loadOrCreateLayout(); err != nil {
		return err
	}
	for _, process := range c.Nodes {
		c.describeNode(process)
	}
	for _, process := range c.Views {
		c.describeView(process)
	}
	config, err := client.LoadConfig(c.ConfigPath)
	if err != nil {
		return err
	}
	clientOptions, err := client.LoadOptions(config)
	if err != nil {
		return err
	}
	c.Client, err = client.New(clientOptions)
	return err
}

// StartProcesses is the second half of Start, without the migration. It also writes nodes.json and views.json.
func (c *Cluster) StartProcesses(ctx context.Context) error {
	return c.startProcesses(ctx, func(context.Context) error { return nil })
}

func (c *Cluster) migrateCountries(ctx context.Context) error {
	for _, country := range c.Client.ListCountries() {
		state, err := c.Client.GetRegistry(ctx, country)
		if err == nil && state.NeedsMigration() {
			err = migration.Migrator{Operator: &operator.Operator{Client: c.Client, Country: country}, AdoptsHolders: true, OnShard: func(migration.ShardResult) {}}.Migrate(ctx)
		}
		if err != nil {
			return fmt.Errorf("migrate country %s: %w", country, err)
		}
	}
	return nil
}

// startProcesses calls prepareCountries after the nodes' start, and before the views'.
func (c *Cluster) startProcesses(ctx context.Context, prepareCountries func(context.Context) error) error {
	if err := startAll(ctx, c.Nodes); err != nil {
		return err
	}
	if err := c.WaitUntilHealthy(ctx); err != nil {
		return err
	}
	if err := prepareCountries(ctx); err != nil {
		return err
	}
	if !c.AreViewsAuthorized {
		err := wait.VisitConcurrently(ctx, len(c.Shards), maxConcurrentShards, func(ctx context.Context, index int) error { return c.authorizeViews(ctx, c.Shards[index]) })
		if err != nil {
			return err
		}
		c.AreViewsAuthorized = true
		if err := c.saveLayout(); err != nil {
			return err
		}
	}
	if err := startAll(ctx, c.Views); err != nil {
		return err
	}
	return errors.Join(c.writeProcessList(nodesFileName, c.Nodes), c.writeProcessList(viewsFileName, c.Views))
}

// WaitUntilHealthy returns once every replica of every shard votes, so that any one node may fail.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	for _, country := range c.Client.ListCountries() {
		err := wait.RetryUntilSuccess(ctx, pollInterval, func() error {
			statuses, err := operator.GetCountryStatus(ctx, c.Client, country)
			for _, status := range statuses {
				if !status.IsFullyReplicated() {
					return entry.Errorf(entry.CodeNotReady, "%s is not ready: %v; see the logs in %s", status.Shard, status.Problems, c.Directory)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// authorizeViews gives the key of each view of the shard's country a leaf grant to read and attest.
func (c *Cluster) authorizeViews(ctx context.Context, shard entry.ShardName) error {
	var grants []entry.Grant
	for _, view := range c.ListViews(shard.GetCountry()) {
		signer, err := client.LoadKey(c.getViewKeyPath(view))
		if err != nil {
			return err
		}
		grants = append(grants, entry.Grant{PublicKey: signer.GetPublicKey(), Subject: view.Name, Permissions: entry.PermissionRead | entry.PermissionAttest})
	}
	for _, result := range c.Client.Grant(ctx, shard, grants...) {
		if result.Err != nil {
			return fmt.Errorf("authorize the views of %s: %w", shard, result.Err)
		}
	}
	return nil
}

// GetNode returns the node with name, or nil. Nodes are named nl-1, nl-2 and so on.
func (c *Cluster) GetNode(name string) *Process {
	if index := slices.IndexFunc(c.Nodes, func(process *Process) bool { return process.Name == name }); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

// ListNodes returns the nodes of a country.
func (c *Cluster) ListNodes(country string) []*Process { return filterByCountry(c.Nodes, country) }

// ListViews returns the views of a country.
func (c *Cluster) ListViews(country string) []*Process { return filterByCountry(c.Views, country) }

func filterByCountry(processes []*Process, country string) []*Process {
	return slices.DeleteFunc(slices.Clone(processes), func(process *Process) bool { return process.Country != country })
}

// FindLeader waits until a running node leads the shard, and returns it.
func (c *Cluster) FindLeader(ctx context.Context, shard entry.ShardName) (*Process, error) {
	var leader *Process
	err := wait.RetryUntilSuccess(ctx, pollInterval, func() error {
		status, err := operator.GetShardStatus(ctx, c.Client, shard)
		if err != nil {
			return err
		}
		if leader = c.GetNode(status.Leader); leader == nil || leader.GetPID() == 0 {
			return entry.Errorf(entry.CodeNoQuorum, "no running node leads %s", shard)
		}
		return nil
	})
	return leader, err
}

// Close stops every process. It deletes a temporary cluster's files.
func (c *Cluster) Close() error {
	if c.Client != nil {
		c.Client.Close()
	}
	processes := slices.Concat(c.Views, c.Nodes)
	var err error
	if c.options.Directory == "" {
		for _, process := range processes {
			process.Kill()
		}
		err = errors.Join(os.RemoveAll(c.Directory), os.RemoveAll(c.MarkerDirectory), rowfile.RemoveOrphans(rowfile.DefaultRoot))
	} else {
		stopAll(processes)
	}
	c.Ports.Close()
	if c.lock != nil {
		c.lock.Close()
	}
	return err
}
