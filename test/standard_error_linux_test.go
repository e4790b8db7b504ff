package test

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// fillPipe returns once writer, whose reader reads nothing, takes no further byte.
func fillPipe(t *testing.T, writer *os.File) {
	var err error
	testutil.RequireNoError(t, testutil.Must(writer.SyscallConn()).Write(func(descriptor uintptr) bool {
		for err == nil {
			_, err = syscall.Write(int(descriptor), []byte{'\n'})
		}
		return true
	}))
	if !errors.Is(err, syscall.EAGAIN) {
		t.Fatalf("the last write failed with %v, expected EAGAIN", err)
	}
}

func TestNodeServesAndStopsWithAFaultyStandardError(t *testing.T) {
	for _, fault := range []string{"blocked", "closed"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
			cluster.Nodes[0].Stop()
			reader, writer, err := os.Pipe()
			testutil.RequireNoError(t, err)
			defer reader.Close()
			defer writer.Close()
			if fillPipe(t, writer); fault == "closed" {
				reader.Close()
			}
			command := exec.CommandContext(harness.NewContext(t), cluster.Nodes[0].Command[0], cluster.Nodes[0].Command[1:]...)
			command.Stdout, command.Stderr = writer, writer
			testutil.RequireNoError(t, command.Start())
			cluster.MustRun(`{"key":"box","type":"scan"}`, "append", "nl/rtm", "--timeout", time.Minute.String())
			testutil.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
			testutil.RequireNoError(t, command.Wait())
		})
	}
}

func TestProxyServesAndStopsWithAFaultyStandardError(t *testing.T) {
	for _, fault := range []string{"blocked", "closed"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
			reader, writer, err := os.Pipe()
			testutil.RequireNoError(t, err)
			defer reader.Close()
			defer writer.Close()
			if fillPipe(t, writer); fault == "closed" {
				reader.Close()
			}
			ctx, address := harness.NewContext(t), testutil.Must(cluster.Ports.AllocateAddress())
			command := exec.CommandContext(ctx, harness.GetExecutable(t), "proxy", "--config", cluster.ConfigPath, "--listen", address, "--state-directory", t.TempDir())
			command.Stdout, command.Stderr = writer, writer
			testutil.RequireNoError(t, command.Start())
			for request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address, nil)); ; time.Sleep(10 * time.Millisecond) {
				if response, err := http.DefaultClient.Do(request); err == nil {
					testutil.RequireNoError(t, response.Body.Close())
					break
				}
				testutil.RequireNoError(t, ctx.Err())
			}
			testutil.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
			testutil.RequireNoError(t, command.Wait())
		})
	}
}
