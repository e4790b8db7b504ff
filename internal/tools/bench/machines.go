package bench

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

const (
	defaultBasePort = 7400
	// defaultSampleRate keeps the result files of a run on several machines small.
	defaultSampleRate = 200
)

// Topology lists the machines of a run. A host that is listed twice runs two such processes.
type Topology struct {
	// BasePort is the first of the consecutive TCP ports of each host's nodes,
	// and the UDP port of the reference clock. Views listen on free ports.
	BasePort int `json:"base_port,omitempty"`
	// MonitoringPortOffset, if set, serves each node's metrics and profiles on loopback, that far above its port.
	MonitoringPortOffset int `json:"monitoring_port_offset,omitempty"`
	// MaxLeaderStreams is the nodes' setting.
	MaxLeaderStreams int `json:"max_leader_streams,omitempty"`
	// EgressBytesPerSecond and BulkBytesPerSecond are the nodes' settings; the views' relays share the first.
	EgressBytesPerSecond int64 `json:"egress_bytes_per_second,omitempty"`
	BulkBytesPerSecond   int64 `json:"bulk_bytes_per_second,omitempty"`
	// ObjectStore and LocalHistoryBytes are as in LocalOptions.
	ObjectStore       string `json:"object_store,omitempty"`
	LocalHistoryBytes int64  `json:"local_history_bytes,omitempty"`
	// Countries take the shards in turn, so the first has the busiest.
	Countries []CountryHosts `json:"countries"`
}

// CountryHosts lists the machines of one country.
type CountryHosts struct {
	Country     string   `json:"country"`
	NodeHosts   []string `json:"node_hosts"`
	WriterHosts []string `json:"writer_hosts"`
	ViewHosts   []string `json:"view_hosts"`
}

// PlannedNode tells where to run a node: `chainlog serve --config Directory/node.json`.
type PlannedNode struct {
	Name      string `json:"name"`
	Host      string `json:"host"`
	Directory string `json:"directory"`
}

// PlanOptions describes a run on several machines.
type PlanOptions struct {
	Workload
	ShardCount, ReplicaCount int
	// OnlyCountries, if set, keeps only these countries' share of the workload.
	OnlyCountries []string
	// ProfileDirectory, if set, receives each worker's CPU profile on its host.
	ProfileDirectory string
}

// CreatePlan writes to directory a new cluster's files and the plan of a run on it.
func CreatePlan(directory string, topology Topology, options PlanOptions) ([]PlannedNode, error) {
	workload := options.Workload
	countries, err := topology.keepCountries(options.OnlyCountries)
	if err := cmp.Or(err, workload.Validate(), topology.validate(workload, len(countries), options.ShardCount)); err != nil {
		return nil, err
	}
	workload.SampleRate = cmp.Or(workload.SampleRate, defaultSampleRate)
	topology.BasePort = cmp.Or(topology.BasePort, defaultBasePort)
	plan := newPlan(workload, nameShards(options.ShardCount, countries))
	plan.Shards = slices.DeleteFunc(plan.Shards, func(shard ShardPlan) bool { return !slices.Contains(topology.listCountries(), shard.Name.GetCountry()) })
	plan.ProfileDirectory = options.ProfileDirectory
	plan.ConfigPath, plan.EgressBytesPerSecond = provision.ConfigFileName, topology.EgressBytesPerSecond

	var nodes []PlannedNode
	nodeCounts := map[string]int{}
	for _, hosts := range topology.Countries {
		country := provision.Topology{Country: hosts.Country, ReplicaCount: options.ReplicaCount}
		var shardIndexes []int
		var ports []entry.ShardName
		for index, shard := range plan.Shards {
			if shard.Name.GetCountry() == hosts.Country {
				shardIndexes, ports = append(shardIndexes, index), append(ports, shard.Name)
			}
		}
		for _, shard := range workload.listInitialShards(ports) {
			country.Shards = append(country.Shards, string(shard))
		}
		for index, host := range hosts.NodeHosts {
			name, port := fmt.Sprintf("%s-%d", hosts.Country, index+1), topology.BasePort+nodeCounts[host]
			nodeCounts[host]++
			country.Nodes = append(country.Nodes, provision.NodeSpec{
				Name: name, FailureDomain: host, Address: joinPort(host, port), ListenAddress: joinPort("", port),
			})
			if topology.MonitoringPortOffset != 0 {
				country.Nodes[index].MonitoringAddress = joinPort(loopbackHost, port+topology.MonitoringPortOffset)
			}
			nodes = append(nodes, PlannedNode{Name: name, Host: host, Directory: provision.GetNodeDirectory(directory, hosts.Country, name)})
		}
		_, err := provision.InitCountry(provision.CountryOptions{
			// Nothing in a run needs the root key, so it is discarded.
			Directory: directory, Topology: country, Roots: entry.NewRoots(1, entry.GenerateSigner().GetPublicKey()),
			ConfigureNode: func(config *node.Config) {
				config.ObjectStore, config.LocalHistoryBytes = objectstore.DeriveCountryURL(topology.ObjectStore, hosts.Country), topology.LocalHistoryBytes
				config.MaxLeaderStreams, config.InitialLogAge = topology.MaxLeaderStreams, node.Duration(workload.LogAge)
				config.EgressBytesPerSecond, config.BulkBytesPerSecond, config.EnableProfiling = topology.EgressBytesPerSecond, topology.BulkBytesPerSecond, topology.MonitoringPortOffset != 0
			},
		})
		if err != nil {
			return nil, err
		}
		plan.addWorkers(RoleWriter, shardIndexes, hosts.WriterHosts)
		if slices.Contains(shardIndexes, 0) {
			plan.addUploadWorker(hosts.WriterHosts[len(hosts.WriterHosts)-1])
		}
		plan.addWorkers(RoleView, shardIndexes, hosts.ViewHosts)
	}
	plan.IsTemporary, plan.Nodes = true, nodes
	plan.ClockAddress = joinPort(plan.Workers[0].Host, topology.BasePort)
	return nodes, plan.save(directory)
}

func joinPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

func (t *Topology) listCountries() (countries []string) {
	for _, hosts := range t.Countries {
		countries = append(countries, hosts.Country)
	}
	return countries
}

// keepCountries removes all but the selected countries, if there are any. It returns the countries that
// divide the workload: the topology's, or countryCodes if the topology lists only the selected ones.
func (t *Topology) keepCountries(selected []string) ([]string, error) {
	countries := t.listCountries()
	if len(selected) == 0 {
		return countries, nil
	}
	t.Countries = slices.DeleteFunc(slices.Clone(t.Countries), func(hosts CountryHosts) bool { return !slices.Contains(selected, hosts.Country) })
	if len(t.Countries) == len(countries) {
		countries = countryCodes
	}
	for _, country := range selected {
		if !slices.Contains(t.listCountries(), country) {
			return nil, entry.Errorf(entry.CodeInvalidArgument, "selected country %q is not in the topology", country)
		}
		if !slices.Contains(countries, country) {
			return nil, entry.Errorf(entry.CodeInvalidArgument, "selected country %q is none of %v; list every country of the full plan in the topology", country, countries)
		}
	}
	return countries, nil
}

func (t *Topology) validate(workload Workload, countryCount, shardCount int) error {
	if countryCount == 0 || shardCount < countryCount || shardCount > maxShardCount {
		return entry.Errorf(entry.CodeInvalidArgument, "the topology has %d countries and shard count is %d; expected at least one country, a shard for each, and at most %d shards",
			countryCount, shardCount, maxShardCount)
	}
	for _, hosts := range t.Countries {
		if len(hosts.WriterHosts) == 0 || (len(hosts.ViewHosts) == 0 && workload.Views > 0) {
			return entry.Errorf(entry.CodeInvalidConfiguration, "country %q needs writer_hosts, and view_hosts unless there are no views", hosts.Country)
		}
	}
	return nil
}

// RunHost runs the workers that the plan gives to host, with the load starting
// at startTime by the clock of the first writer's host. It also measures the host's usage, even if it has only nodes.
func RunHost(ctx context.Context, launcher Launcher, host string, startTime time.Time) (workerCount int, err error) {
	plan, err := LoadPlan(launcher.PlanDirectory)
	if err != nil {
		return 0, err
	}
	var indexes []int
	for index, worker := range plan.Workers {
		if worker.Host == host {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 && !slices.ContainsFunc(plan.Nodes, func(node PlannedNode) bool { return node.Host == host }) {
		return 0, nil
	}
	if plan.Workers[0].Host == host {
		_, port, _ := net.SplitHostPort(plan.ClockAddress)
		conn, err := net.ListenPacket("udp", net.JoinHostPort("", port))
		if err != nil {
			return 0, fmt.Errorf("serve the reference clock: %w", err)
		}
		defer conn.Close() //nolint:errcheck // Closing only ends serveClock.
		go serveClock(conn)
		// The other hosts read the clock again when the measurement ends.
		defer func() {
			if err == nil && len(indexes) < len(plan.Workers) {
				err = newRunClock(startTime).waitUntil(ctx, plan.Warmup+plan.Duration+clockGracePeriod)
			}
		}()
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return launcher.runWorkers(groupContext, indexes, func() time.Time { return startTime }) })
	group.Go(func() error { return saveHostUsage(groupContext, plan, host, startTime, launcher.OutputDirectory) })
	return len(indexes), group.Wait()
}

func saveHostUsage(ctx context.Context, plan *Plan, host string, startTime time.Time, directory string) error {
	clockContext, cancel := context.WithTimeout(ctx, max(0, time.Until(startTime))+clockTimeout)
	defer cancel()
	offset, _, err := measureClockOffset(clockContext, plan.ClockAddress)
	if err != nil {
		return err
	}
	clock := newRunClock(startTime.Add(plan.Warmup - offset))
	if delay := clock.getElapsed(); delay > 0 {
		return entry.Errorf(entry.CodeTimeout, "host %s was ready %s after the measurement began; choose a later start time", host, delay)
	}
	usage, err := measureMachineUsage(ctx, clock, plan.Duration, nil, listProductPIDs)
	if usage == nil {
		return err
	}
	usage.Secret, usage.Name = plan.Secret, host
	return usage.save(directory)
}

// clockGracePeriod is how long the reference clock outlasts the measurement.
const clockGracePeriod = 15 * time.Second
