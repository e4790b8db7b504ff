package node

import (
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestReplicaRestartedWithAnEarlierClockServesNoRecordsWithoutAMajority(t *testing.T) {
	t.Run("default limit", func(t *testing.T) { checkRestartWithEarlierClock(t, nil) })
	t.Run("raised limit", func(t *testing.T) {
		checkRestartWithEarlierClock(t, func(config *Config) { config.MaxStaleness = Duration(time.Hour) })
	})
}

func checkRestartWithEarlierClock(t *testing.T, configure func(*Config)) {
	c := startCluster(t, 3, configure)
	restarted, writer := c.nodes[0], c.writers[testShard]
	writer.appendEntry(newEventEntry("erased", "payload"))
	c.checkReceipts(c.nodes, writer)
	// This is what the process records if its clock is an hour ahead of the next one's.
	log := restarted.running.env.Log
	log.RaiseBootTime(log.RaiseBootTime(0) + 3600)
	c.stopNodes(restarted)
	writer.eraseKey("erased")
	c.stopNodes(c.nodes[1:]...)
	c.startNodes(restarted)
	readRecords := func() error {
		_, err := readPage(restarted, c.admin, &api.ReadRequest{Shard: string(testShard), FromPosition: 1})
		return err
	}
	testutil.WaitUntil(t, "the replica refuses a read as stale", func() bool {
		err := readRecords()
		testutil.RequireCode(t, err, entry.CodeNotReady)
		return strings.Contains(err.Error(), "max_staleness")
	})
	c.startNodes(c.nodes[1])
	waitUntil(t, "the replica serves records", readRecords)
}
