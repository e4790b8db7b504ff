package node

import (
	"log/slog"
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRestoreFromTheStoreContinuesAfterAKill(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.stopNodes(c.nodes...)
	config, logger := c.nodes[0].config, slog.New(slog.DiscardHandler)
	testutil.RequireNoError(t, os.RemoveAll(config.DataDirectory))
	// A kill releases the storage's lock, and deletes nothing.
	testutil.RequireNoError(t, testutil.Must(OpenEmptyDisk(config, nil, logger)).store.Close())
	_, err := OpenEmptyDisk(config, nil, logger)
	testutil.ExpectFailure(t, "may hold records that the object store lacks", err)
}
