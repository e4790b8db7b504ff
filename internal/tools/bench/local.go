package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
)

const (
	// startDelay lets every worker read the start time before it comes.
	startDelay = 100 * time.Millisecond
	// maxWorkerConnections keeps a process well below common limits on open files. An independent
	// client also connects to the nodes' APIs.
	maxWorkerConnections = 4000
	maxWorkerClients     = 2000
	maxWorkerRate        = 100000
	maxShardCount        = 10000
)

// LocalOptions describes a run on this machine.
type LocalOptions struct {
	Workload
	ShardCount int
	// ViewMachineCount is the number of processes that run the views. The default is half of the cores.
	ViewMachineCount int
	// ConfigPath, if set, selects an existing cluster, and KeyFile replaces its key.
	ConfigPath, KeyFile string

	// The rest applies only to a temporary cluster.
	CountryCount, ReplicaCount int
	ServerCPUs                 []int
	// ObjectStore, if set, is a URL under which each country gets its object store. LocalHistoryBytes is the nodes' setting.
	ObjectStore       string
	LocalHistoryBytes int64
	// LeaderSignal and FollowerSignal, SIGSTOP or SIGKILL, hit that replica of the busiest shard halfway
	// through the measurement.
	LeaderSignal, FollowerSignal syscall.Signal
	Slow                         SlowOptions
	// ServerExecutable, if set, is another build of chainlog, which runs the nodes and the views.
	ServerExecutable string
	// ProfileDirectory, if set, receives each process's CPU profile of the measurement.
	ProfileDirectory string
}

// RunLocal runs a workload with launcher's WorkerCommand, and deletes every file that it made.
func RunLocal(ctx context.Context, options LocalOptions, launcher Launcher) (_ *Report, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "chainlog-bench-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory), rowfile.RemoveOrphans(rowfile.DefaultRoot)) }()
	launcher.PlanDirectory, launcher.CacheDirectory, launcher.OutputDirectory = directory, directory, directory

	run := &localRun{LocalOptions: options}
	defer func() { err = errors.Join(err, run.close()) }()
	var plan *Plan
	if options.ConfigPath == "" {
		if err := run.startCluster(ctx); err != nil {
			return nil, err
		}
		plan = newPlan(options.Workload, options.listPorts())
		plan.ConfigPath, plan.IsTemporary = run.cluster.ConfigPath, true
		for _, node := range run.nodes {
			plan.Nodes = append(plan.Nodes, PlannedNode{Name: node.name, Host: node.name})
		}
	} else if plan, err = options.planExistingCluster(ctx); err != nil {
		return nil, err
	}
	plan.ProfileDirectory = options.ProfileDirectory
	plan.addLocalWorkers(options.ViewMachineCount)
	if err := run.addWorkerMachines(ctx, plan, launcher.WorkerCommand); err != nil {
		return nil, err
	}
	if err := plan.save(directory); err != nil {
		return nil, err
	}

	var measured supervisionResult
	launcher.machines = run.workers
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return launcher.runWorkers(ctx, listIndexes(len(plan.Workers)), func() time.Time {
			startTime := time.Now().Add(startDelay)
			if run.cluster != nil {
				group.Go(func() (err error) {
					measured, err = run.superviseMachines(ctx, newRunClock(startTime.Add(plan.Warmup)))
					return err
				})
			}
			return startTime
		})
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	report, err := BuildReport(plan, ReportOptions{
		Fault: Fault{Time: cmp.Or(measured.signalTime, options.Slow.StartTime)}, slowMachines: measured.slowMachines, slowStartTime: options.Slow.StartTime,
		usages: measured.usages,
	}, directory)
	if err == nil {
		report.ServerCores, report.StolenCores = measured.serverCores, measured.stolenCores
	}
	return report, err
}

func (o *LocalOptions) validate() error {
	switch {
	case o.ShardCount < 1 || o.ShardCount > maxShardCount:
		return entry.Errorf(entry.CodeInvalidArgument, "shard count is %d; expected 1 to %d", o.ShardCount, maxShardCount)
	case o.CountryCount < 1 || o.CountryCount > min(o.ShardCount, len(countryCodes)):
		return entry.Errorf(entry.CodeInvalidArgument, "country count is %d; expected 1 to %d, and at most one for each shard", o.CountryCount, len(countryCodes))
	case o.ConfigPath != "" && (o.LeaderSignal != 0 || o.FollowerSignal != 0 || o.ServerCPUs != nil || o.ProfileDirectory != ""):
		return entry.Errorf(entry.CodeInvalidArgument, "signals, server CPUs and profiles need the temporary cluster; leave out the configuration file")
	case o.ConfigPath != "" && o.LogAge != 0:
		return entry.Errorf(entry.CodeInvalidArgument, "a log age, and so the production workload, needs the temporary cluster; leave out the configuration file")
	case o.ConfigPath != "" && o.Retention != 0:
		return entry.Errorf(entry.CodeInvalidArgument, "a retention changes the custody view's snapshots, so it needs the temporary cluster; leave out the configuration file")
	case o.ViewMachineCount < 0 || o.ViewMachineCount > o.Views:
		return entry.Errorf(entry.CodeInvalidArgument, "view machine count is %d; expected at most one for each of the %d views", o.ViewMachineCount, o.Views)
	case o.FollowerSignal != 0 && (o.LeaderSignal != 0 || o.ReplicaCount < 3):
		return entry.Errorf(entry.CodeInvalidArgument, "a follower signal needs at least 3 replicas and no leader signal, so that a majority remains")
	}
	return cmp.Or(o.Validate(), o.validateSlowOptions())
}

func (o *LocalOptions) listPorts() []entry.ShardName {
	return nameShards(o.ShardCount, countryCodes[:o.CountryCount])
}

// planExistingCluster loads the first ShardCount shards, in order of name.
func (o *LocalOptions) planExistingCluster(ctx context.Context) (*Plan, error) {
	options, err := loadClientOptions(o.ConfigPath, o.KeyFile)
	if err != nil {
		return nil, err
	}
	opened, err := client.New(options)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	var shards []entry.ShardName
	for _, country := range opened.ListCountries() {
		names, err := opened.ResolveShards(ctx, country+"/*")
		if err != nil {
			return nil, err
		}
		shards = append(shards, slices.DeleteFunc(names, entry.ShardName.IsRegistry)...)
	}
	if len(shards) < o.ShardCount {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "shard count is %d, but the cluster of %s has %d shards", o.ShardCount, o.ConfigPath, len(shards))
	}
	plan := newPlan(o.Workload, shards[:o.ShardCount])
	plan.KeyFile = o.KeyFile
	plan.ConfigPath, err = filepath.Abs(o.ConfigPath)
	return plan, err
}

func (p *Plan) addLocalWorkers(viewMachineCount int) {
	writerCount := max(1+(p.Connections-1)/maxWorkerConnections, 1+(p.Rate-1)/maxWorkerRate)
	if !p.SharedClient {
		writerCount = max(writerCount, 1+(p.Connections-1)/maxWorkerClients)
	}
	p.addWorkers(RoleWriter, listIndexes(len(p.Shards)), make([]string, writerCount))
	p.addUploadWorker("")
	p.addWorkers(RoleView, listIndexes(len(p.Shards)), make([]string, cmp.Or(viewMachineCount, max(1, min(p.Views, runtime.NumCPU()/2)))))
	// Each role shares half of the cores. Processes that all size themselves for the whole machine
	// spend it on spinning threads.
	workerCounts := map[Role]int{}
	for index, worker := range p.Workers {
		workerCounts[worker.Role]++
		p.Workers[index].Machine = fmt.Sprintf("%ss-%d", worker.Role, workerCounts[worker.Role])
	}
	for i := range p.Workers {
		p.Workers[i].ProcessorCount = max(2, runtime.NumCPU()/2/workerCounts[p.Workers[i].Role])
	}
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

func writeProfile(directory, name string, profile []byte) error {
	return cmp.Or(os.MkdirAll(directory, 0o755), os.WriteFile(filepath.Join(directory, name+".prof"), profile, 0o644))
}
