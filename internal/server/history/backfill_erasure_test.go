package history

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// Before each attempt, the peer compacts a tombstone that the replica has not applied, so the attempt fails.
func TestBackfillKeepsItsProgressWhileThePeerErasesAhead(t *testing.T) {
	const eventCount, erasureStride = 300, 50
	log := testLog{Log: logtest.NewLog(t)}
	for index := range eventCount {
		log.Admin.AppendEvent("scan", fmt.Sprint(index), "payload")
	}
	f, chain := newRepairFixture(t, log), log.CopyVerifier().GetChain()
	store := f.config.Store
	testutil.RequireNoError(t, store.StartAt(storage.Start{Position: log.GetPosition(), ChainHash: chain.GetChainHash(), Frontier: chain.GetFrontier()}, nil))
	var fetchedPosition atomic.Uint64
	f.peers = []Peer{testPeer{Copy: logtest.Copy{Log: log.Log, AlterRecord: func(record *entry.Record) {
		if position := fetchedPosition.Load(); record.Position <= position {
			t.Errorf("position %d was fetched again, expected only positions after %d", record.Position, position)
		}
	}}}}
	for index := erasureStride; index < eventCount; index += erasureStride {
		tombstone := log.Admin.EraseKey(fmt.Sprint(index))
		log.Compact()
		_, err := f.performStep(t.Context())
		testutil.RequireCode(t, err, entry.CodeInvalidStub)
		fetchedPosition.Store(uint64(index - erasureStride/2))
		testutil.RequireNoError(t, errors.Join(store.Append(log.GetBatch(tombstone, tombstone)), store.Sync(tombstone, nil)))
	}
	testutil.Must(f.performStep(t.Context()))
	page, _, err := store.ReadRecords(1, log.GetPosition(), math.MaxInt)
	testutil.RequireNoError(t, err)
	if !bytes.Equal(page, log.EncodePage(1, log.GetPosition())) {
		t.Error("the store differs from the log")
	}
}
