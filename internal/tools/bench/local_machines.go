package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

// localMachine is a process that stands for a machine in a run on one machine.
type localMachine struct {
	name string
	// command is a worker's argv, without its flags.
	command []string
	// network is nil unless the machine's link may be capped.
	network *networkMachine
	// The Launcher replaces a worker's getPID and signal once its process has started.
	getPID func() int
	signal func(os.Signal) error
}

// localRun holds the processes of a run on one machine.
type localRun struct {
	LocalOptions
	// cluster is nil unless it is temporary, and network unless a link is capped.
	cluster      *devcluster.Cluster
	network      *virtualNetwork
	busiestShard entry.ShardName
	// nodes is in the order of cluster.Nodes, and workers in that of the plan.
	nodes, workers, slowWorkers []*localMachine
	slowNode                    atomic.Pointer[devcluster.Process]
}

func (r *localRun) startCluster(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	options := devcluster.Options{
		Executable: r.ServerExecutable, Shards: r.listInitialShards(r.listPorts()), ReplicaCount: r.ReplicaCount,
		ServerCPUs: r.ServerCPUs, ObjectStore: r.ObjectStore,
		ConfigureNode: func(config *node.Config) {
			config.EnableProfiling, config.LocalHistoryBytes = r.ProfileDirectory != "", r.LocalHistoryBytes
			config.InitialLogAge = node.Duration(r.LogAge)
		},
	}
	r.busiestShard = r.listPorts()[0]
	if r.Slow.LinkMegabits > 0 {
		if r.network, err = newVirtualNetwork(ctx); err != nil {
			return err
		}
		// Every node gets a link, since the leader is not yet known.
		for index := range r.CountryCount * r.ReplicaCount {
			options.NodeHosts = append(options.NodeHosts, getMachineHost(index))
		}
	}
	if r.cluster, err = devcluster.Create(options); err != nil {
		return err
	}
	for _, process := range r.cluster.Nodes {
		machine := &localMachine{name: process.Name, getPID: process.GetPID, signal: process.Signal}
		if r.nodes = append(r.nodes, machine); r.network != nil {
			if machine.network, err = r.network.addMachine(ctx); err != nil {
				return err
			}
			process.Command = slices.Concat(machine.network.commandPrefix, process.Command)
		}
	}
	return r.cluster.StartProcesses(ctx)
}

// addWorkerMachines sets the hosts of plan's workers if the run has a network.
func (r *localRun) addWorkerMachines(ctx context.Context, plan *Plan, workerCommand []string) (err error) {
	slowIndexes := plan.selectSlowWorkers(r.Slow.ViewFraction)
	for index := range plan.Workers {
		worker := &plan.Workers[index]
		machine := &localMachine{
			name: worker.Machine, command: slices.Clone(workerCommand), getPID: func() int { return 0 }, signal: func(os.Signal) error { return os.ErrProcessDone },
		}
		if r.workers = append(r.workers, machine); worker.Role == RoleView {
			machine.command[0] = cmp.Or(r.ServerExecutable, machine.command[0])
		}
		if r.cluster != nil {
			// The workers stand for other machines. On a saturated one they must not starve the
			// nodes' log writers, nor starve themselves (journal/decisions/connections.md).
			machine.command = slices.Concat([]string{"nice", "-n", "3"}, machine.command)
		}
		if r.network != nil {
			worker.Host = bridgeHost
		}
		if !slices.Contains(slowIndexes, index) {
			continue
		}
		if r.slowWorkers = append(r.slowWorkers, machine); r.network != nil {
			if machine.network, err = r.network.addMachine(ctx); err != nil {
				return err
			}
			worker.Host, machine.command = machine.network.host, slices.Concat(machine.network.commandPrefix, machine.command)
		}
	}
	return nil
}

func (r *localRun) close() (err error) {
	if r.cluster != nil {
		err = r.cluster.Close()
	}
	if r.network != nil {
		err = errors.Join(err, r.network.close())
	}
	return err
}
