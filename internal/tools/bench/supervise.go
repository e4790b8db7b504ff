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

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

// pauseDuration is how long a stopped node stays stopped.
const pauseDuration = 2 * time.Second

// supervisionResult is what superviseNodes measured.
type supervisionResult struct {
	// The mean numbers of cores are nil on a system without procfs.
	serverCores, stolenCores *float64
	// signalTime is 0 if no signal was sent.
	signalTime time.Duration
}

// superviseNodes sends the signal, takes the profiles, and measures the use of the cores.
func (o *LocalOptions) superviseNodes(ctx context.Context, cluster *devcluster.Cluster, clock runClock) (measured supervisionResult, err error) {
	if err := clock.waitUntil(ctx, 0); err != nil {
		return measured, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range cluster.Nodes {
		if o.ProfileDirectory != "" {
			group.Go(func() error { return saveProfile(ctx, process, o.Duration, o.ProfileDirectory) })
		}
	}
	if o.LeaderSignal != 0 || o.FollowerSignal != 0 {
		group.Go(func() (err error) {
			measured.signalTime, err = o.signalReplica(ctx, cluster, clock)
			return err
		})
	}
	firstStolenSeconds := readStolenSeconds()
	// A node that is killed counts up to its last reading.
	first, last := map[int]float64{}, map[int]float64{}
	for at := time.Duration(0); at < o.Duration+pollInterval && clock.waitUntil(ctx, min(at, o.Duration)) == nil; at += pollInterval {
		for _, process := range cluster.Nodes {
			if pid := process.GetPID(); at == 0 {
				readCPUSeconds(pid, first)
			} else {
				readCPUSeconds(pid, last)
			}
		}
	}
	var seconds float64
	for pid := range last {
		seconds += last[pid] - first[pid]
	}
	if len(last) > 0 {
		measured.serverCores = new(roundToHundredths(seconds / o.Duration.Seconds()))
		measured.stolenCores = new(roundToHundredths((readStolenSeconds() - firstStolenSeconds) / o.Duration.Seconds()))
	}
	err = group.Wait()
	return measured, err
}

// readStolenSeconds returns how long this machine's cores have waited for a hypervisor, or 0 without procfs.
func readStolenSeconds() float64 {
	if files, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := files.Stat(); err == nil {
			return stat.CPUTotal.Steal
		}
	}
	return 0
}

// readCPUSeconds sets seconds[pid], unless the process has ended or the system has no procfs.
func readCPUSeconds(pid int, seconds map[int]float64) {
	if process, err := procfs.NewProc(pid); err == nil {
		if stat, err := process.Stat(); err == nil {
			seconds[pid] = stat.CPUTime()
		}
	}
}

func (o *LocalOptions) signalReplica(ctx context.Context, cluster *devcluster.Cluster, clock runClock) (signalTime time.Duration, _ error) {
	if err := clock.waitUntil(ctx, o.Duration/2); err != nil {
		return 0, err
	}
	leader, err := cluster.FindLeader(ctx, cluster.Shards[0])
	if err != nil {
		return 0, err
	}
	target, signal := leader, o.LeaderSignal
	if o.FollowerSignal != 0 {
		nodes := cluster.ListNodes(cluster.Shards[0].GetCountry())
		target, signal = nodes[(slices.Index(nodes, leader)+1)%len(nodes)], o.FollowerSignal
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
