package bench

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// usageInterval is the period of the readings. A process that exits counts up to its last one.
const usageInterval = time.Second

// processUsage is what processes have used, in seconds of one core unless a name says otherwise.
type processUsage struct {
	User, System float64
	// Runnable is the threads' wait for a core.
	Runnable                       float64
	PageFaultCount, DiskWriteBytes float64
}

func (u *processUsage) addScaled(other processUsage, factor float64) {
	u.User += factor * other.User
	u.System += factor * other.System
	u.Runnable += factor * other.Runnable
	u.PageFaultCount += factor * other.PageFaultCount
	u.DiskWriteBytes += factor * other.DiskWriteBytes
}

// systemCounters are the kernel's totals. Its times are in seconds, over the selected cores.
type systemCounters struct {
	Busy, Stolen, Idle       float64
	ReceivedBytes, SentBytes float64
	// DiskBusy is by device.
	DiskBusy map[string]float64
}

// machineUsage covers the measured duration on one machine.
type machineUsage struct {
	// Secret is the plan's, and Name the host's, in a result file.
	Secret, Name string
	CoreCount    int
	// First and Last are the readings at its ends.
	First, Last systemCounters
	// Processes has the product's, by process ID.
	Processes map[int]processUsage
}

func (u *machineUsage) sumProcesses() (sum processUsage) {
	for _, usage := range u.Processes {
		sum.addScaled(usage, 1)
	}
	return sum
}

// measureMachineUsage lasts for the measured duration. It covers the cores that this process may use, and
// furtherCores. It returns nil on a system without procfs.
func measureMachineUsage(ctx context.Context, clock runClock, duration time.Duration, furtherCores []int, listPIDs func() []int) (*machineUsage, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, nil //nolint:nilerr,nilnil // The run is valid without its machines' usage.
	}
	cores, err := listAllowedCores(files)
	if err != nil {
		return nil, err
	}
	cores = slices.Compact(slices.Sorted(slices.Values(append(cores, furtherCores...))))
	usage, first := &machineUsage{CoreCount: len(cores), Processes: map[int]processUsage{}}, map[int]processUsage{}
	for at := time.Duration(0); at < duration+usageInterval; at += usageInterval {
		if err := clock.waitUntil(ctx, min(at, duration)); err != nil {
			return nil, err
		}
		if usage.Last, err = readSystemCounters(files, cores); err != nil {
			return nil, err
		}
		for _, pid := range listPIDs() {
			if reading, isRunning := readProcessUsage(files, pid); isRunning && at == 0 {
				first[pid] = reading
			} else if isRunning {
				reading.addScaled(first[pid], -1)
				usage.Processes[pid] = reading
			}
		}
		if at == 0 {
			usage.First = usage.Last
		}
	}
	return usage, nil
}

func listAllowedCores(files procfs.FS) (cores []int, _ error) {
	self, err := files.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	for _, core := range status.CpusAllowedList {
		cores = append(cores, int(core))
	}
	return cores, err
}

// listProductPIDs returns the other processes that have the name of this one.
func listProductPIDs() (pids []int) {
	// A process can exit at any time, so errors only shorten the list.
	self, _ := procfs.Self()
	ownName, _ := self.Comm()
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if name, _ := process.Comm(); name == ownName && process.PID != os.Getpid() {
			pids = append(pids, process.PID)
		}
	}
	return pids
}

func readProcessUsage(files procfs.FS, pid int) (usage processUsage, isRunning bool) {
	// userTicksPerSecond is USER_HZ, which Linux fixes.
	const userTicksPerSecond = 100
	process, err := files.Proc(pid)
	if err != nil {
		return usage, false
	}
	// A kernel without the optional counters leaves these at 0.
	transfers, _ := process.IO()
	threads, _ := files.AllThreads(pid)
	for _, thread := range threads {
		scheduling, _ := thread.Schedstat()
		usage.Runnable += time.Duration(scheduling.WaitingNanoseconds).Seconds()
	}
	stat, err := process.Stat()
	usage.User, usage.System = float64(stat.UTime)/userTicksPerSecond, float64(stat.STime)/userTicksPerSecond
	usage.PageFaultCount, usage.DiskWriteBytes = float64(stat.MinFlt+stat.MajFlt), float64(transfers.WriteBytes)
	return usage, err == nil && stat.State != "Z"
}

func readSystemCounters(files procfs.FS, cores []int) (systemCounters, error) {
	counters := systemCounters{DiskBusy: map[string]float64{}}
	stat, err := files.Stat()
	if err != nil {
		return counters, err
	}
	for _, core := range cores {
		times := stat.CPU[int64(core)]
		counters.Busy += times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
		counters.Stolen += times.Steal
		counters.Idle += times.Idle + times.Iowait
	}
	links, err := files.NetDev()
	if err != nil {
		return counters, err
	}
	delete(links, "lo")
	// A sum would count each packet again on every tunnel, bond or VLAN that carries it.
	for _, link := range links {
		counters.ReceivedBytes, counters.SentBytes = max(counters.ReceivedBytes, float64(link.RxBytes)), max(counters.SentBytes, float64(link.TxBytes))
	}
	// A container may hide the disks.
	if devices, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := devices.ProcDiskstats()
		for _, disk := range disks {
			if !strings.HasPrefix(disk.DeviceName, "loop") {
				counters.DiskBusy[disk.DeviceName] = (time.Duration(disk.IOsTotalTicks) * time.Millisecond).Seconds()
			}
		}
	}
	return counters, nil
}

// Usage is the mean use of a machine. Shares are of its cores' time.
type Usage struct {
	CoreCount int `json:"core_count"`
	// Computing and System are the product's user time, and its system calls and page faults.
	Computing float64 `json:"computing"`
	System    float64 `json:"system"`
	// Runnable is the wait of the product's threads for a core. It overlaps the other shares.
	Runnable                float64 `json:"runnable"`
	PageFaultsPerSecond     float64 `json:"page_faults_per_second"`
	DiskWriteBytesPerSecond float64 `json:"disk_write_bytes_per_second"`
	// SystemUsage is nil for a process that stands for a machine. Its shares are of one core.
	*SystemUsage
}

// SystemUsage is the part of a Usage that only a real machine has.
type SystemUsage struct {
	// Network is the busy time outside the product's processes.
	Network float64 `json:"network"`
	Stolen  float64 `json:"stolen"`
	Idle    float64 `json:"idle"`
	// DiskBusy is the share of the time in which the busiest disk had a request.
	DiskBusy               float64 `json:"disk_busy"`
	ReceivedBytesPerSecond float64 `json:"received_bytes_per_second"`
	SentBytesPerSecond     float64 `json:"sent_bytes_per_second"`
}

func (u processUsage) computeUsage(duration time.Duration, coreCount int) *Usage {
	seconds, coreSeconds := duration.Seconds(), duration.Seconds()*float64(coreCount)
	return &Usage{
		CoreCount: coreCount, Computing: u.User / coreSeconds, System: u.System / coreSeconds, Runnable: u.Runnable / coreSeconds,
		PageFaultsPerSecond: u.PageFaultCount / seconds, DiskWriteBytesPerSecond: u.DiskWriteBytes / seconds,
	}
}

func (u *machineUsage) computeUsage(duration time.Duration) *Usage {
	seconds, coreSeconds := duration.Seconds(), duration.Seconds()*float64(u.CoreCount)
	usage := u.sumProcesses().computeUsage(duration, u.CoreCount)
	usage.SystemUsage = &SystemUsage{
		Network: max(0, (u.Last.Busy-u.First.Busy)/coreSeconds-usage.Computing-usage.System),
		Stolen:  (u.Last.Stolen - u.First.Stolen) / coreSeconds, Idle: (u.Last.Idle - u.First.Idle) / coreSeconds,
		ReceivedBytesPerSecond: (u.Last.ReceivedBytes - u.First.ReceivedBytes) / seconds, SentBytesPerSecond: (u.Last.SentBytes - u.First.SentBytes) / seconds,
	}
	for device, firstBusy := range u.First.DiskBusy {
		usage.DiskBusy = max(usage.DiskBusy, (u.Last.DiskBusy[device]-firstBusy)/seconds)
	}
	return usage
}
