package bench

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// A slow machine's process is stopped for a uniformly distributed time between these bounds.
const minStopDuration, maxStopDuration = 20 * time.Millisecond, 50 * time.Millisecond

// The values of SlowOptions.Replica.
const (
	slowLeader   = "leader"
	slowFollower = "follower"
)

// SlowOptions imitates machines that lose their cores and their network to other tenants.
type SlowOptions struct {
	// ViewFraction of the views' machines is slow, and at least one unless ViewFraction is 0.
	ViewFraction float64
	// Replica is "leader" or "follower" of the busiest shard at StartTime, or empty. Its node stays slow whatever its later role.
	Replica string
	// The machines are slow from StartTime to the end of the measurement.
	StartTime time.Duration
	// StoppedFraction is the part of that time for which their processes are stopped.
	StoppedFraction float64
	// LinkMegabits, unless 0, caps each direction of their links, in Mbit/s. The process needs NamespaceCommand.
	LinkMegabits int
}

func (s *SlowOptions) isEnabled() bool { return s.ViewFraction != 0 || s.Replica != "" }

func (o *LocalOptions) validateSlowOptions() error {
	switch slow := o.Slow; {
	case !(slow.ViewFraction >= 0 && slow.ViewFraction <= 1) || (slow.ViewFraction > 0 && o.Views == 0):
		return entry.Errorf(entry.CodeInvalidArgument, "the fraction of slow views is %g, of %d views; expected 0 to 1, and at least one view", slow.ViewFraction, o.Views)
	case !slices.Contains([]string{"", slowLeader, slowFollower}, slow.Replica):
		return entry.Errorf(entry.CodeInvalidArgument, "the slow replica is %q; expected %s or %s", slow.Replica, slowLeader, slowFollower)
	case slow.Replica == slowFollower && o.ReplicaCount < 2:
		return entry.Errorf(entry.CodeInvalidArgument, "replica count is %d; a slow follower needs at least 2", o.ReplicaCount)
	case slow.Replica != "" && o.LeaderSignal == syscall.SIGSTOP:
		return entry.Errorf(entry.CodeInvalidArgument, "a slow replica may be the leader, and would resume from its STOP; use KILL or a follower signal")
	case !(slow.StoppedFraction >= 0 && slow.StoppedFraction <= 0.95):
		return entry.Errorf(entry.CodeInvalidArgument, "the stopped fraction is %g; expected 0 to 0.95", slow.StoppedFraction)
	case slow.StartTime < 0 || (slow.StartTime > 0 && slow.StartTime >= o.Duration):
		return entry.Errorf(entry.CodeInvalidArgument, "the machines become slow after %s; expected a time within the measured %s", slow.StartTime, o.Duration)
	case slow.LinkMegabits < 0 || (slow.LinkMegabits > 0 && !slow.isEnabled()):
		return entry.Errorf(entry.CodeInvalidArgument, "the slow link has %d Mbit/s; expected a positive rate, and slow views or a slow replica", slow.LinkMegabits)
	case o.ConfigPath != "" && slow.isEnabled():
		return entry.Errorf(entry.CodeInvalidArgument, "slow machines need the temporary cluster; leave out the configuration file")
	}
	return nil
}

// selectSlowWorkers returns the indexes of evenly spaced workers of views.
func (p *Plan) selectSlowWorkers(fraction float64) (selected []int) {
	indexes := slices.DeleteFunc(listIndexes(len(p.Workers)), func(index int) bool { return p.Workers[index].Role != RoleView })
	if fraction == 0 {
		return nil
	}
	count := max(1, int(math.Round(fraction*float64(len(indexes)))))
	for number := range count {
		selected = append(selected, indexes[(2*number+1)*len(indexes)/(2*count)])
	}
	return selected
}

// slowDownMachines lasts until the end of the measurement, and leaves every process running.
func (s *SlowOptions) slowDownMachines(ctx context.Context, machines []*localMachine, clock runClock, endTime time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, machine := range machines {
		if s.StoppedFraction > 0 {
			group.Go(func() error { return stopRepeatedly(ctx, machine.signal, s.StoppedFraction, clock, endTime) })
		}
		if s.LinkMegabits > 0 {
			group.Go(func() error { return machine.network.capLink(ctx, s.LinkMegabits) })
		}
	}
	return group.Wait()
}

// drawStopCycle returns the lengths of one stop and of the following run.
func drawStopCycle(stoppedFraction float64) (stopped, running time.Duration) {
	draw := func() time.Duration { return minStopDuration + rand.N(maxStopDuration-minStopDuration) }
	return draw(), time.Duration(float64(draw()) * (1 - stoppedFraction) / stoppedFraction)
}

// stopRepeatedly returns early if the process has exited.
func stopRepeatedly(ctx context.Context, signal func(os.Signal) error, stoppedFraction float64, clock runClock, endTime time.Duration) (err error) {
	// The times are absolute, so that late wakeups do not change stoppedFraction.
	for at := clock.getElapsed(); at < endTime && err == nil; {
		stopped, running := drawStopCycle(stoppedFraction)
		err = errors.Join(signal(syscall.SIGSTOP), clock.waitUntil(ctx, at+stopped), signal(syscall.SIGCONT), clock.waitUntil(ctx, min(at+stopped+running, endTime)))
		at += stopped + running
	}
	if errors.Is(err, os.ErrProcessDone) {
		return nil
	}
	return err
}

// SlowReport covers a run with slow machines.
type SlowReport struct {
	Machines []string `json:"machines"`
	// Latencies leave out the views on those machines, and the events that were scheduled before the machines became slow.
	Latencies
}

// buildSlowReport takes the results by shard index.
func buildSlowReport(plan *Plan, writers [][]*writerResult, views [][]*viewResult, machines []string, startTime time.Duration) *SlowReport {
	latencies := newLatencyHistograms()
	for index, shard := range plan.Shards {
		otherViews := slices.DeleteFunc(slices.Clone(views[index]), func(view *viewResult) bool { return slices.Contains(machines, view.machine) })
		visibility, weight := newVisibility(otherViews), shard.SampleInterval*uint64(plan.EventsPerEntry)
		for _, writer := range writers[index] {
			for _, sample := range writer.Samples {
				if sample.ScheduledMicroseconds < startTime.Microseconds() {
					continue
				}
				if latencies.ack.addLatency(time.Duration(sample.AckMicroseconds)*time.Microsecond, weight); len(visibility) > 0 {
					latencies.addDeliveries(visibility, sample, weight)
				}
			}
			for scheduledAt, count := range writer.FailuresByStep {
				if scheduledAt+recoveryStep > startTime {
					latencies.addFailures(count, len(visibility))
				}
			}
		}
	}
	return &SlowReport{Machines: machines, Latencies: latencies.getLatencies()}
}

func (h latencyHistograms) addFailures(eventCount uint64, viewCount int) {
	if h.ack.addLatency(infinite, eventCount); viewCount > 0 {
		h.visible.addLatency(infinite, eventCount)
		h.delivery.addLatency(infinite, eventCount*uint64(viewCount))
	}
}
