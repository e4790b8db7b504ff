package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestNodeWithoutAFreeDescriptorResumesOnceItHasOne(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	writer := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{Timeout: time.Minute})
	defer writer.Close()
	appendEvent := func(ctx context.Context, index int) error {
		_, err := writer.Append(ctx, entry.NewEvent("scan", fmt.Append(nil, index), []byte(harness.GenerateRandomText(512<<10))))
		return err
	}
	testutil.RequireNoError(t, appendEvent(t.Context(), 0))
	pid := cluster.Nodes[0].GetPID()
	var limit unix.Rlimit
	testutil.RequireNoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit))
	testutil.RequireNoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}, nil))
	// The appends stop once they need a further file.
	var err error
	for index := 1; err == nil; index++ {
		if index > 200 {
			t.Fatal("200 appends have needed no file descriptor")
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		err = appendEvent(ctx, index)
		cancel()
	}
	if cluster.Nodes[0].GetPID() != pid {
		t.Fatalf("the node has exited: %s", cluster.Nodes[0].ReadLogTail())
	}
	testutil.RequireNoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &limit, nil))
	testutil.RequireNoError(t, appendEvent(t.Context(), 0))
	cluster.MustRun("", "status", "--wait")
}
