package test

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestLostNodeDoesNotReplaceTheRecoveredRegistry(t *testing.T) {
	t.Parallel()
	cluster, lost := restoreBeforeMove(t)
	cluster.MustStart(lost)
	harness.WaitUntil(t, "the lost node reports registry_fork", func() bool { return strings.Contains(lost.ReadLogTail(), "registry_fork") })
	wipeNodes(t, lost)
	cluster.MustStart(lost)
	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/ams")
}
