package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// stopTimeout is how long a process may take to exit after SIGTERM.
	stopTimeout = 5 * time.Second
	// logTailBytes is how much of a process's log an error quotes.
	logTailBytes = 4 << 10
)

// Process is a node or a view of a cluster. Its methods are safe for concurrent use.
type Process struct {
	Name    string `json:"name"`
	Country string `json:"country"`
	Address string `json:"address"`
	// DataDirectory is a node's data directory, or a view's cache directory.
	DataDirectory string `json:"data_directory"`
	// Command is the argv that starts the process. Its paths are absolute.
	Command []string `json:"command"`
	// LogFile receives the standard error of every run.
	LogFile string `json:"log_file"`
	// MonitoringAddress serves a node's /metrics, /livez and /readyz.
	MonitoringAddress string `json:"monitoring_address,omitempty"`
	// MarkerDirectory holds a node's restart marker, and nothing else.
	MarkerDirectory string `json:"marker_directory,omitempty"`

	cpus  []int
	mutex sync.Mutex
	run   *run // the latest run, or nil
}

// run is one execution of a Process.
type run struct {
	process *os.Process
	ready   chan struct{} // closed when the process has printed its first line
	exited  chan struct{} // closed when the process has been reaped
	exitErr error         // valid after exited
	once    sync.Once
}

// Write receives the standard output, whose first line reports that the process serves.
func (r *run) Write(data []byte) (int, error) {
	if bytes.ContainsRune(data, '\n') {
		r.once.Do(func() { close(r.ready) })
	}
	return len(data), nil
}

func (r *run) hasExited() bool {
	select {
	case <-r.exited:
		return true
	default:
		return false
	}
}

// Start runs the process and waits until it prints "ready". If ctx ends first, it keeps running.
func (p *Process) Start(ctx context.Context) error {
	run, err := p.launch()
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	select {
	case <-run.ready:
		return nil
	case <-run.exited:
		return fmt.Errorf("%s exited before it was ready: %w; %s ends with:\n%s", p.Name, run.exitErr, p.LogFile, p.ReadLogTail())
	case <-ctx.Done():
		return fmt.Errorf("wait until %s is ready: %w; %s ends with:\n%s", p.Name, ctx.Err(), p.LogFile, p.ReadLogTail())
	}
}

func (p *Process) launch() (*run, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.run != nil && !p.run.hasExited() {
		return nil, fmt.Errorf("it is already running with pid %d", p.run.process.Pid)
	}
	logFile, err := os.OpenFile(p.LogFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()

	next := &run{ready: make(chan struct{}), exited: make(chan struct{})}
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr = next, logFile
	started := make(chan error)
	go func() {
		// The child inherits this thread's CPU affinity, and is killed when this thread ends.
		runtime.LockOSThread()
		if err := startChild(command, p.cpus); err != nil {
			started <- err
			return
		}
		next.process = command.Process
		started <- nil
		if next.exitErr = command.Wait(); next.exitErr == nil {
			next.exitErr = errors.New(command.ProcessState.String())
		}
		close(next.exited)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	p.run = next
	return next, nil
}

// getLiveRun returns nil unless the process is running or paused.
func (p *Process) getLiveRun() *run {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.run == nil || p.run.hasExited() {
		return nil
	}
	return p.run
}

// GetPID returns the process ID, or 0 unless the process is running or paused.
func (p *Process) GetPID() int {
	if run := p.getLiveRun(); run != nil {
		return run.process.Pid
	}
	return 0
}

// Signal sends a signal to the running process. If that has exited, the error names its exit status.
func (p *Process) Signal(signal os.Signal) error {
	p.mutex.Lock()
	run := p.run
	p.mutex.Unlock()
	if run == nil {
		return fmt.Errorf("send %q to %s: %w", signal, p.Name, os.ErrProcessDone)
	}
	err := run.process.Signal(signal)
	if errors.Is(err, os.ErrProcessDone) {
		<-run.exited
		return fmt.Errorf("send %q to %s: %w: %w", signal, p.Name, err, run.exitErr)
	}
	return err
}

// Pause sends SIGSTOP.
func (p *Process) Pause() error { return p.Signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.Signal(syscall.SIGCONT) }

// Kill sends SIGKILL, if the process runs, and returns when it has exited.
func (p *Process) Kill() {
	if run := p.getLiveRun(); run != nil {
		_ = run.process.Kill() // It fails only if the process has exited.
		<-run.exited
	}
}

// Stop sends SIGTERM, then SIGKILL after stopTimeout, and returns when the process has exited.
func (p *Process) Stop() {
	run := p.getLiveRun()
	if run == nil {
		return
	}
	// Signals fail only if the process has exited.
	_ = run.process.Signal(syscall.SIGTERM)
	_ = run.process.Signal(syscall.SIGCONT)
	select {
	case <-run.exited:
	case <-time.After(stopTimeout):
		p.Kill()
	}
}

// Wipe kills the process and deletes its data directory, as if its disk had been replaced.
func (p *Process) Wipe() error {
	p.Kill()
	return os.RemoveAll(p.DataDirectory)
}

// SimulateReboot kills a node and deletes its restart marker, as a reboot of its machine does.
func (p *Process) SimulateReboot() error {
	p.Kill()
	if err := os.RemoveAll(p.MarkerDirectory); err != nil {
		return err
	}
	return os.MkdirAll(p.MarkerDirectory, 0o700)
}

// ReadLogTail returns the last lines of the log, for a diagnostic message.
func (p *Process) ReadLogTail() string {
	file, err := os.Open(p.LogFile)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // It fails, and stays at the start, if the log is shorter.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	return string(tail)
}

// startAll starts processes concurrently and returns the first failure.
func startAll(ctx context.Context, processes []*Process) error {
	return wait.VisitConcurrently(ctx, len(processes), len(processes), func(ctx context.Context, index int) error { return processes[index].Start(ctx) })
}

func stopAll(processes []*Process) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(process.Stop)
	}
	group.Wait()
}
