package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/view"
)

const (
	// defaultBacklogCount applies to a phase whose name gives no backlog, such as the warm-up.
	defaultBacklogCount = 20000
	waitTimeout         = 3 * time.Minute
)

type viewOptions struct {
	readerIndex, peerCount      int
	runNumber                   int64
	label, phases, phaseCommand string
	profilePrefix, sharedMemory string
	groupInterval               time.Duration
	printsDigest                bool
}

func parseViewOptions(flags *flag.FlagSet, arguments []string) (options viewOptions) {
	flags.IntVar(&options.readerIndex, "reader", 0, fmt.Sprintf("index of the view's key, below %d, which differs between concurrent views", readerCount))
	flags.IntVar(&options.peerCount, "peers", 0, "number of concurrent views, which start each phase together")
	flags.Int64Var(&options.runNumber, "run", 0, "number that is equal in concurrent views, and differs between runs")
	flags.StringVar(&options.label, "label", "view", "first column of the output")
	flags.StringVar(&options.phases, "phases", "warmup:2000,live:1600,backlog4000:1600,backlog40000:1600",
		"NAME:GROUPS for each phase; a name that starts with live sends a group each -interval, and backlogN stays N events ahead of the view")
	flags.StringVar(&options.phaseCommand, "phase-command", "", "shell command that runs during each phase after the first, with $VIEW_PID and $PHASE")
	flags.StringVar(&options.profilePrefix, "profile", "", "write each phase's CPU profile to this path, followed by the phase's name")
	flags.StringVar(&options.sharedMemory, "shared-memory", "/dev/shm", "directory of the rows")
	flags.DurationVar(&options.groupInterval, "interval", 5*time.Millisecond, "time between the groups of a live phase")
	flags.BoolVar(&options.printsDigest, "digest", false, "print the digest of the rows at the end")
	requireNoError(flags.Parse(arguments))
	return options
}

// measurement is one run of a view.
type measurement struct {
	viewOptions
	groups  []storedPage
	pacings *pacings
	pace    *pacing
	view    *view.View
	// nextGroup is the index of the next phase's first group.
	nextGroup int

	// mutex guards readableTimes, which has an element for each readable group.
	mutex         sync.Mutex
	readableTimes []time.Time
}

// measureView writes a line for each phase to output.
func measureView(output io.Writer, directory string, options viewOptions) {
	m := &measurement{viewOptions: options, groups: readPages(directory, groupsName), pacings: mapPacings(directory)}
	m.pace = &m.pacings[options.readerIndex]
	m.pace.endGroup.Store(0)
	m.pace.readablePosition.Store(0)
	var config sourceConfig
	requireNoError(json.Unmarshal(requireValue(os.ReadFile(filepath.Join(directory, sourceName))), &config))
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	reader := requireValue(client.New(client.Options{Trust: config.Trust, Seeds: config.Seeds, Timeout: 500 * time.Millisecond, Signer: logtest.NewSigner(getReaderName(options.readerIndex)), Logger: logger}))
	cacheDirectory, rowDirectory := requireValue(os.MkdirTemp(directory, "cache")), requireValue(os.MkdirTemp(options.sharedMemory, "viewbench"))
	// The view stays open, since Close would save all of its rows.
	defer func() { _, _ = os.RemoveAll(cacheDirectory), os.RemoveAll(rowDirectory) }()
	m.view = requireValue(view.Open(context.Background(), reader, custody.NewDefinition(), []entry.ShardName{fakecluster.Shard}, view.Options{
		CacheDirectory: cacheDirectory, SharedMemoryDirectory: rowDirectory, Logger: logger, Listener: requireValue(net.Listen("tcp", "127.0.0.1:0")), OnReadable: m.recordPosition,
	}))
	m.waitUntil("the preloaded rows", func() bool {
		if status := m.view.GetStatus()[0]; status.AlarmCount != 0 {
			log.Panicf("the view refuses the log; generate it again with this build: %s", status.Describe())
		}
		return m.pace.readablePosition.Load() >= int64(m.groups[0].firstPosition-1)
	})
	for index, phase := range strings.Split(options.phases, ",") {
		name, countText, _ := strings.Cut(phase, ":")
		groupCount, err := strconv.Atoi(countText)
		if remainingCount := len(m.groups) - m.nextGroup; err != nil || groupCount < 1 || groupCount > remainingCount {
			log.Panicf("phase %q: expected NAME:GROUPS with 1 to %d groups", phase, remainingCount)
		}
		m.waitForPeers(index)
		stopObservers := m.startObservers(name, index)
		fmt.Fprintf(output, "%-14s %-13s %s\n", options.label, name, m.runPhase(name, groupCount))
		stopObservers()
	}
	status := m.view.GetStatus()[0]
	fmt.Fprintf(output, "%-14s %-13s rows %d MB %d\n", options.label, "memory", status.StoredRowCount, status.MemoryBytes/1e6)
	if options.printsDigest {
		digest := requireValue(m.view.ComputeDigest(context.Background(), fakecluster.Shard, m.groups[m.nextGroup-1].lastPosition))
		fmt.Fprintf(output, "%-14s %-13s %v\n", options.label, "digest", digest)
	}
}

func (m *measurement) recordPosition(_ entry.ShardName, position uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(m.readableTimes) < len(m.groups) && m.groups[len(m.readableTimes)].lastPosition <= position {
		m.readableTimes = append(m.readableTimes, time.Now())
	}
	m.pace.readablePosition.Store(int64(position))
}

func (m *measurement) waitUntil(description string, isDone func() bool) {
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			log.Panicf("timeout after %s while waiting for %s: %+v", waitTimeout, description, m.view.GetStatus())
		}
	}
}

func (m *measurement) waitForPosition(position uint64) {
	m.waitUntil(fmt.Sprint("position ", position), func() bool { return m.pace.readablePosition.Load() >= int64(position) })
}

// waitForPeers returns when all concurrent views are ready for the phase.
func (m *measurement) waitForPeers(phaseIndex int) {
	m.pace.phaseIndex.Store(int64(phaseIndex))
	m.pace.runNumber.Store(m.runNumber)
	for index := range m.peerCount {
		peer := &m.pacings[index]
		m.waitUntil(fmt.Sprint("reader ", index), func() bool {
			return peer.runNumber.Load() == m.runNumber && peer.phaseIndex.Load() >= int64(phaseIndex)
		})
	}
}

// startObservers starts the profile and the phase command, if the options have them.
func (m *measurement) startObservers(phaseName string, phaseIndex int) (stop func()) {
	var command *exec.Cmd
	if phaseIndex > 0 && m.phaseCommand != "" {
		command = exec.Command("sh", "-c", "exec "+m.phaseCommand)
		command.Env, command.Stderr = append(os.Environ(), fmt.Sprint("VIEW_PID=", os.Getpid()), "PHASE="+phaseName), os.Stderr
		requireNoError(command.Start())
		time.Sleep(time.Second)
	}
	var profile *os.File
	if m.profilePrefix != "" {
		profile = requireValue(os.Create(m.profilePrefix + phaseName))
		requireNoError(pprof.StartCPUProfile(profile))
	}
	return func() {
		if profile != nil {
			pprof.StopCPUProfile()
			requireNoError(profile.Close())
		}
		if command != nil {
			requireNoError(command.Process.Signal(os.Interrupt))
			_ = command.Wait() // The signal is its expected end.
		}
	}
}

// runPhase has the source send groupCount groups, and describes their cost.
func (m *measurement) runPhase(name string, groupCount int) string {
	firstGroup, isLive, eventsPerGroup := m.nextGroup, strings.HasPrefix(name, "live"), m.groups[0].countRecords()
	m.nextGroup += groupCount
	backlogCount, err := strconv.Atoi(strings.TrimPrefix(name, "backlog"))
	if err != nil {
		backlogCount = defaultBacklogCount
	}
	if m.pace.intervalNanoseconds.Store(0); isLive {
		m.pace.intervalNanoseconds.Store(int64(m.groupInterval))
	}
	start := readUsage()
	sendTime := start.time.Add(10 * time.Millisecond)
	m.pace.backlogCount.Store(int64(max(backlogCount, eventsPerGroup)))
	m.pace.firstGroup.Store(int64(firstGroup))
	m.pace.startNanoseconds.Store(sendTime.UnixNano())
	m.pace.endGroup.Store(int64(m.nextGroup))
	m.waitForPosition(m.groups[m.nextGroup-1].lastPosition)
	line := formatUsage(start, readUsage(), groupCount, eventsPerGroup)
	if !isLive {
		return line
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delays := make([]time.Duration, groupCount)
	for index := range delays {
		completionTime := sendTime.Add(time.Duration(index) * m.groupInterval)
		if eventsPerGroup > maxUnstripedEventCount {
			completionTime = completionTime.Add((neededStripeCount - 1) * stripeDelay)
		}
		delays[index] = m.readableTimes[firstGroup+index].Sub(completionTime)
	}
	slices.Sort(delays)
	return line + fmt.Sprintf(" | delay p50 %.1f p99 %.1f ms", delays[groupCount/2].Seconds()*1e3, delays[groupCount*99/100].Seconds()*1e3)
}
