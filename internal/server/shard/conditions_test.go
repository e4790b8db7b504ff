package shard

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestTombstoneConditionFindsTheSameEventsInStubsAsInContent(t *testing.T) {
	t.Parallel()
	const storedKey = "HTTPS://ID.GS1.ORG/00/195212340000000010"
	log := logtest.NewLog(t)
	eventPosition := log.Admin.AppendEvent("scan", storedKey, "")
	size := log.Admin.EraseKey(storedKey)
	unlistedHash := spelling.HashLink(log.ID, epcis.NormalizeIdentifier(storedKey))
	keyHashes, expected := []entry.KeyHash{unlistedHash, entry.HashKey(log.ID, []byte(storedKey))}, []uint64{0, eventPosition}
	for _, form := range []string{"content", "a stub"} {
		store := testutil.Must(storage.Open(t.TempDir(), storage.Options{}))
		runner := &Runner{id: log.ID, store: testutil.Must(store.OpenShard("nl/rtm", log.ID))}
		testutil.RequireNoError(t, runner.store.Append(log.GetBatch(1, size)))
		if actual := testutil.Must(runner.findRecentEvents(keyHashes, 1, size, true)); !slices.Equal(actual, expected) {
			t.Errorf("a replica that received %s finds positions %v, expected %v", form, actual, expected)
		}
		testutil.RequireNoError(t, store.Close())
		log.Compact()
	}
}
