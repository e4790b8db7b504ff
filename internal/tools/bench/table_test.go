package bench

import (
	"math"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func requireMilliseconds(t *testing.T, name string, actual *float64, expected float64) {
	t.Helper()
	if actual == nil {
		t.Errorf("%s is infinite, expected %g ms", name, expected)
	} else if *actual < expected*0.999 || *actual > expected*1.012 {
		t.Errorf("%s is %g ms, expected %g", name, *actual, expected)
	}
}

func TestTableFindsThePhasesAndTheMachineOfTheTail(t *testing.T) {
	// Ten machines have one view each, which serves an event after 10 to 19 ms. The first needs 500 ms for 2% of the events.
	const sampleCount, machineCount = 1000, 10
	plan := &Plan{Workload: Workload{EventsPerEntry: 1}, Shards: []ShardPlan{{SampleInterval: 1}}}
	writer := &writerResult{machine: "w", AckLatency: histogram{}}
	writer.AckLatency.addLatency(5*time.Millisecond, sampleCount)
	writer.AckLatency.addLatency(infinite, sampleCount/4)
	for index := range uint64(sampleCount) {
		writer.Samples = append(writer.Samples, sample{Index: index + 1})
	}
	var views []*viewResult
	for number := range int64(machineCount) {
		deltas := make([]int64, sampleCount)
		if deltas[0] = 1000 * (10 + number); number == 0 {
			deltas[sampleCount*98/100] = 490000
		}
		views = append(views, &viewResult{machine: string(rune('a' + number)), Series: []visibilitySeries{{1, deltas}}})
	}
	table := buildTable(plan, [][]*writerResult{{writer}}, [][]*viewResult{views}, nil, nil)

	all := table.Phases[0]
	requireMilliseconds(t, "the receipt's p99", all.Receipt.P99, 5)
	for index, expected := range []float64{10, 14, 18, 19} {
		requireMilliseconds(t, "a phase's p50", all.Views[index].P50, expected)
	}
	requireMilliseconds(t, "the p99 at 90% of the views", all.Views[2].P99, 19)
	requireMilliseconds(t, "the last view's p99", all.Views[3].P99, 500)
	for index, expected := range []float64{15, 19, 500} {
		requireMilliseconds(t, "a machine's own p99", table.Spreads[1].Machines[index].P99, expected)
	}
	if first, second := table.Machines[0], table.Machines[1]; all.FailedShare != 0.2 || first.Name != "a" || first.LastInTail != 1 || first.Last != 0.02 || second.Name != "j" || second.Last != 0.98 {
		t.Errorf("got the failed share %g and the machines %+v and %+v, expected 0.2, a for the tail, and j for the rest", all.FailedShare, first, second)
	}
}

func TestUsageSharesAreOfTheMachinesCores(t *testing.T) {
	measured := machineUsage{
		CoreCount: 4, Processes: map[int]processUsage{1: {User: 6, System: 2, PageFaultCount: 500}, 2: {User: 4, System: 2}},
		First: systemCounters{Busy: 100, Stolen: 100, Idle: 100, DiskBusy: map[string]float64{"vda": 1, "vdb": 1}},
		Last:  systemCounters{Busy: 120, Stolen: 108, Idle: 112, DiskBusy: map[string]float64{"vda": 2, "vdb": 4}},
	}
	usage := measured.computeUsage(10 * time.Second)
	for name, pair := range map[string][2]float64{
		"computing": {usage.Computing, 0.25}, "system": {usage.System, 0.1}, "network": {usage.Network, 0.15}, "stolen": {usage.Stolen, 0.2},
		"idle": {usage.Idle, 0.3}, "disk": {usage.DiskBusy, 0.3}, "page faults": {usage.PageFaultsPerSecond, 50},
	} {
		if math.Abs(pair[0]-pair[1]) > 1e-9 {
			t.Errorf("%s is %g, expected %g", name, pair[0], pair[1])
		}
	}
}

func TestUsageCountsOnlyTheMeasuredDuration(t *testing.T) {
	const pageCount, pageBytes = 4096, 4096
	touchPages := func() {
		pages, err := syscall.Mmap(-1, 0, pageCount*pageBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
		if err != nil {
			t.Fatal(err)
		}
		for offset := 0; offset < len(pages); offset += pageBytes {
			pages[offset] = 1
		}
		if err := syscall.Munmap(pages); err != nil {
			t.Fatal(err)
		}
	}
	touchPages()
	usage, err := measureMachineUsage(t.Context(), runClock{time.Now()}, time.Millisecond, nil, func() []int {
		touchPages()
		return []int{os.Getpid(), 0}
	})
	if err != nil {
		t.Fatal(err)
	}
	files, _ := procfs.NewDefaultFS()
	total, _ := readProcessUsage(files, os.Getpid())
	if own := usage.Processes[os.Getpid()]; len(usage.Processes) != 1 || own.PageFaultCount == 0 || own.PageFaultCount >= total.PageFaultCount {
		t.Fatalf("got %+v, expected one process with some of its %g page faults", usage.Processes, total.PageFaultCount)
	}
}
