package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// jobTimeout ends a job that hangs. It exceeds -test.timeout, at which a test prints its goroutines.
const jobTimeout = 16 * time.Minute

// lowPriorityNiceValue gives a session a fifth of the default share of the processors.
const lowPriorityNiceValue = "7"

type jobKind int

const (
	kindBuild jobKind = iota
	kindCommand
	// kindClusterTest is a test whose package can start real processes through the harness.
	kindClusterTest
	kindUnitTest
)

// job is one process.
type job struct {
	name        string
	kind        jobKind
	argv        []string
	directory   string
	environment []string
	// hasLowPriority makes the job yield processors to the others while all are busy.
	hasLowPriority bool
	// listSuccessors, if set, returns the jobs that can start once this one has succeeded with output.
	listSuccessors func(output string) []job
}

func (j job) isTest() bool { return j.kind == kindClusterTest || j.kind == kindUnitTest }

type result struct {
	job
	cost
	output string
	err    error
}

// executeJob runs j, and then kills the processes that it has left behind.
func executeJob(ctx context.Context, j job) result {
	// With a pipe, Wait would block until every such process has exited.
	outputFile, err := os.CreateTemp("", "chainlog-output-")
	if err != nil {
		return result{job: j, err: err}
	}
	defer os.Remove(outputFile.Name()) //nolint:errcheck // A leftover temporary file harms no test.
	defer outputFile.Close()
	ctx, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, j.argv[0], j.argv[1:]...)
	command.Dir, command.Stdout, command.Stderr = j.directory, outputFile, outputFile
	command.Env = append(command.Environ(), j.environment...)
	// With autogroups, Linux divides the processors among sessions, so a job with many threads starves no other.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	startTime := time.Now()
	if err := command.Start(); err != nil {
		return result{job: j, err: err}
	}
	if j.hasLowPriority {
		// Without autogroups, or above the kernel's rate limit for users, the job keeps its full share.
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", command.Process.Pid), []byte(lowPriorityNiceValue), 0)
	}
	err = command.Wait()
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It fails if the process group is empty.
	measured := cost{time.Since(startTime), command.ProcessState.UserTime() + command.ProcessState.SystemTime()}
	output, readErr := os.ReadFile(outputFile.Name())
	return result{j, measured, string(output), errors.Join(err, ctx.Err(), readErr)}
}
