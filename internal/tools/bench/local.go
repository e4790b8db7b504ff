package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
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

	var cluster *devcluster.Cluster
	var plan *Plan
	if options.ConfigPath == "" {
		if cluster, err = options.startCluster(ctx); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, cluster.Close()) }()
		plan = newPlan(options.Workload, cluster.Shards)
		plan.ConfigPath, plan.IsTemporary = cluster.ConfigPath, true
	} else if plan, err = options.planExistingCluster(ctx); err != nil {
		return nil, err
	}
	plan.ProfileDirectory = options.ProfileDirectory
	plan.addLocalWorkers()
	if cluster != nil {
		// The workers stand for other machines. On a saturated one they must not starve the
		// nodes' log writers, nor starve themselves (journal/decisions/connections.md).
		launcher.WorkerCommand = slices.Concat([]string{"nice", "-n", "3"}, launcher.WorkerCommand)
	}
	if err := plan.save(directory); err != nil {
		return nil, err
	}

	var measured supervisionResult
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return launcher.runWorkers(ctx, listIndexes(len(plan.Workers)), func() time.Time {
			startTime := time.Now().Add(startDelay)
			if cluster != nil {
				group.Go(func() (err error) {
					measured, err = options.superviseNodes(ctx, cluster, newRunClock(startTime.Add(plan.Warmup)))
					return err
				})
			}
			return startTime
		})
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	report, err := BuildReport(plan, ReportOptions{Fault: Fault{Time: measured.signalTime}}, directory)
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
		return entry.Errorf(entry.CodeInvalidArgument, "a log age needs the temporary cluster; leave out the configuration file")
	case o.ConfigPath != "" && o.Retention != 0:
		return entry.Errorf(entry.CodeInvalidArgument, "a retention changes the custody view's snapshots, so it needs the temporary cluster; leave out the configuration file")
	case o.FollowerSignal != 0 && (o.LeaderSignal != 0 || o.ReplicaCount < 3):
		return entry.Errorf(entry.CodeInvalidArgument, "a follower signal needs at least 3 replicas and no leader signal, so that a majority remains")
	}
	return o.Validate()
}

func (o *LocalOptions) startCluster(ctx context.Context) (*devcluster.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	return devcluster.Start(ctx, devcluster.Options{
		Shards: nameShards(o.ShardCount, countryCodes[:o.CountryCount]), ReplicaCount: o.ReplicaCount, ServerCPUs: o.ServerCPUs,
		ObjectStore: o.ObjectStore,
		ConfigureNode: func(config *node.Config) {
			config.EnableProfiling, config.LocalHistoryBytes = o.ProfileDirectory != "", o.LocalHistoryBytes
			config.InitialLogAge = node.Duration(o.LogAge)
		},
	})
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

func (p *Plan) addLocalWorkers() {
	writerCount := max(1+(p.Connections-1)/maxWorkerConnections, 1+(p.Rate-1)/maxWorkerRate)
	if !p.SharedClient {
		writerCount = max(writerCount, 1+(p.Connections-1)/maxWorkerClients)
	}
	p.addWorkers(RoleWriter, listIndexes(len(p.Shards)), make([]string, writerCount))
	p.addUploadWorker("")
	p.addWorkers(RoleView, listIndexes(len(p.Shards)), make([]string, max(1, min(p.Views, runtime.NumCPU()/2))))
	// Each role shares half of the cores. Processes that all size themselves for the whole machine
	// spend it on spinning threads.
	workerCounts := map[Role]int{}
	for _, worker := range p.Workers {
		workerCounts[worker.Role]++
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
