package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

// pauseDuration is how long a stopped node stays stopped.
const pauseDuration = 2 * time.Second

// supervisionResult is what superviseMachines measured.
type supervisionResult struct {
	// The mean numbers of cores, and usages, are nil on a system without procfs.
	usages                   map[string]*Usage
	serverCores, stolenCores *float64
	// signalTime is 0 if no signal was sent.
	signalTime   time.Duration
	slowMachines []string
}

// superviseMachines injects the faults, takes the profiles, and measures the use of the cores.
func (r *localRun) superviseMachines(ctx context.Context, clock runClock) (measured supervisionResult, err error) {
	if err := clock.waitUntil(ctx, 0); err != nil {
		return measured, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range r.cluster.Nodes {
		if r.ProfileDirectory != "" {
			group.Go(func() error { return saveProfile(ctx, process, r.Duration, r.ProfileDirectory) })
		}
	}
	if r.LeaderSignal != 0 || r.FollowerSignal != 0 {
		group.Go(func() (err error) {
			measured.signalTime, err = r.signalReplica(ctx, clock)
			return err
		})
	}
	if r.Slow.isEnabled() {
		group.Go(func() error {
			machines, err := r.selectSlowMachines(ctx, clock)
			for _, machine := range machines {
				measured.slowMachines = append(measured.slowMachines, machine.name)
			}
			if err != nil {
				return err
			}
			return r.Slow.slowDownMachines(ctx, machines, clock, r.Duration)
		})
	}
	group.Go(func() error { return r.measureUsage(ctx, clock, &measured) })
	err = group.Wait()
	return measured, err
}

// localMachineName names the real machine of a run on one machine.
const localMachineName = "this machine"

func (r *localRun) measureUsage(ctx context.Context, clock runClock, measured *supervisionResult) error {
	machines := slices.Concat(r.nodes, r.workers)
	pids := make([]int, len(machines))
	for index, machine := range machines {
		pids[index] = machine.getPID()
	}
	usage, err := measureMachineUsage(ctx, clock, r.Duration, r.ServerCPUs, func() []int { return pids })
	if usage == nil {
		return err
	}
	measured.usages = map[string]*Usage{localMachineName: usage.computeUsage(r.Duration)}
	var serverCores float64
	for index, machine := range machines {
		processUsage := usage.Processes[pids[index]].computeUsage(r.Duration, 1)
		if measured.usages[machine.name] = processUsage; index < len(r.nodes) {
			serverCores += processUsage.Computing + processUsage.System
		}
	}
	measured.serverCores = new(roundToHundredths(serverCores))
	measured.stolenCores = new(roundToHundredths(measured.usages[localMachineName].Stolen * float64(usage.CoreCount)))
	return nil
}

// selectSlowMachines waits until the machines are to become slow.
func (r *localRun) selectSlowMachines(ctx context.Context, clock runClock) ([]*localMachine, error) {
	if err := clock.waitUntil(ctx, r.Slow.StartTime); err != nil || r.Slow.Replica == "" {
		return r.slowWorkers, err
	}
	leader, followers, err := r.findReplicas(ctx)
	if err != nil {
		return nil, err
	}
	slowNode := leader
	if r.Slow.Replica == slowFollower {
		slowNode = followers[len(followers)-1]
	}
	r.slowNode.Store(slowNode)
	return append(r.slowWorkers, r.nodes[slices.Index(r.cluster.Nodes, slowNode)]), nil
}

// findReplicas returns the nodes of the busiest shard. followers are in cyclic order after the leader.
func (r *localRun) findReplicas(ctx context.Context) (leader *devcluster.Process, followers []*devcluster.Process, err error) {
	if leader, err = r.cluster.FindLeader(ctx, r.busiestShard); err != nil {
		return nil, nil, err
	}
	nodes := r.cluster.ListNodes(r.busiestShard.GetCountry())
	index := slices.Index(nodes, leader)
	return leader, slices.Concat(nodes[index+1:], nodes[:index]), nil
}

// signalReplica never selects the slow node as the follower.
func (r *localRun) signalReplica(ctx context.Context, clock runClock) (signalTime time.Duration, _ error) {
	if err := clock.waitUntil(ctx, r.Duration/2); err != nil {
		return 0, err
	}
	target, followers, err := r.findReplicas(ctx)
	if err != nil {
		return 0, err
	}
	signal := r.LeaderSignal
	if r.FollowerSignal != 0 {
		target, signal = followers[slices.IndexFunc(followers, func(follower *devcluster.Process) bool { return follower != r.slowNode.Load() })], r.FollowerSignal
	}
	signalTime = clock.getElapsed()
	if err := target.Signal(signal); err != nil || signal != syscall.SIGSTOP {
		return signalTime, err
	}
	return signalTime, errors.Join(clock.waitUntil(ctx, clock.getElapsed()+pauseDuration), target.Resume())
}

func saveProfile(ctx context.Context, process *devcluster.Process, duration time.Duration, directory string) error {
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", process.MonitoringAddress, max(1, int(duration.Seconds())))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("get %s: the status is %s", url, response.Status)
	}
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return writeProfile(directory, process.Name, profile)
}
