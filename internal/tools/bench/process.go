package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Launcher starts workers as child processes. A worker prints a line when it is
// ready, and then reads the start time, in Unix microseconds, from its standard input.
type Launcher struct {
	// WorkerCommand is the argv of a worker, to which its flags are appended.
	WorkerCommand []string
	// PlanDirectory holds the plan. The other two are those of WorkerOptions.
	PlanDirectory, CacheDirectory, OutputDirectory string
	// Stderr receives the workers' logs.
	Stderr io.Writer

	// machines, in a run on one machine, has an element for each worker of the plan.
	machines []*localMachine
}

// runWorkers runs the workers with the given indexes. It calls getStartTime once all are ready.
func (l *Launcher) runWorkers(ctx context.Context, indexes []int, getStartTime func() time.Time) error {
	group, ctx := errgroup.WithContext(ctx)
	var unready sync.WaitGroup
	unready.Add(len(indexes))
	waitForStartTime := sync.OnceValue(func() time.Time {
		unready.Wait()
		return getStartTime()
	})
	stderr := &lockedWriter{writer: l.Stderr}
	for _, index := range indexes {
		group.Go(func() error {
			markReady := sync.OnceFunc(unready.Done)
			defer markReady()
			err := l.runWorker(ctx, index, stderr, func() time.Time {
				markReady()
				return waitForStartTime()
			})
			if err != nil {
				return fmt.Errorf("worker %d: %w", index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (l *Launcher) runWorker(ctx context.Context, index int, stderr io.Writer, waitForStartTime func() time.Time) error {
	argv := l.WorkerCommand
	if l.machines != nil {
		argv = l.machines[index].command
	}
	command := exec.CommandContext(ctx, argv[0], slices.Concat(argv[1:], []string{
		"--directory", l.PlanDirectory, "--index", strconv.Itoa(index), "--cache-directory", l.CacheDirectory, "--output-directory", l.OutputDirectory,
	})...)
	command.Stderr = stderr
	stdin, err := command.StdinPipe()
	if err != nil {
		return err
	}
	stdout, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	if l.machines != nil {
		l.machines[index].getPID, l.machines[index].signal = func() int { return command.Process.Pid }, command.Process.Signal
	}
	if bufio.NewScanner(stdout).Scan() {
		// If the worker has exited, Wait reports why.
		fmt.Fprintln(stdin, waitForStartTime().UnixMicro())
	}
	return command.Wait()
}

// WatchLauncher is a worker's side of the Launcher's protocol. It returns a context
// that ends if the launcher exits, and a function that waits for the start time.
func WatchLauncher(ctx context.Context, stdin io.Reader) (context.Context, func() (time.Time, error)) {
	ctx, cancel := context.WithCancelCause(ctx)
	startTimes := make(chan time.Time, 1)
	go func() {
		var microseconds int64
		if _, err := fmt.Fscanln(stdin, &microseconds); err == nil {
			startTimes <- time.UnixMicro(microseconds)
			_, _ = io.Copy(io.Discard, stdin)
		}
		cancel(errors.New("the benchmark's standard input was closed"))
	}()
	return ctx, func() (time.Time, error) {
		select {
		case startTime := <-startTimes:
			return startTime, nil
		case <-ctx.Done():
			return time.Time{}, context.Cause(ctx)
		}
	}
}

// lockedWriter lets several processes share a writer.
type lockedWriter struct {
	mutex  sync.Mutex
	writer io.Writer
}

func (w *lockedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.writer.Write(data)
}
