package view

import (
	"context"
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestEventsAreServedWhileExpiredRowsAreRemovedAndIndexQueriesWait(t *testing.T) {
	const keyCount = 20_000
	f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
	f.appendToKeys(0, keyCount, "expiring", "old")
	v := f.openView(f.Source, options)
	v.getAtHead("k")
	testutil.RequireNoError(t, v.Close())
	f.Log.AdvanceClock(31 * day)
	f.Log.AppendCheckpoint()
	for index := range 10 {
		f.admin.AppendEvent("plain", fmt.Sprint("key", index), "new")
	}

	opened, indexedCounts := make(chan *testView, 1), make(chan int, 2)
	options.OnReadable = func(_ entry.ShardName, position uint64) {
		v := <-opened
		opened <- v
		countIndexed := func(index Index) int { return len(index.(*mirrorIndex).states) }
		var unsweptCount, sweptCount int
		_, err := v.ReadRows(context.Background(), Positions{testShard: position}, func(reader *Reader) error {
			unsweptCount = countIndexed(reader.GetKeyIndex(testShard))
			if recreated, expired := reader.Get(testShard, []byte("key1")), reader.Get(testShard, []byte("key11")); string(recreated.State) != "new;" || expired.Found {
				return fmt.Errorf("the states are %q and %q, expected new; and none", recreated.State, expired.State)
			}
			return nil
		})
		if err == nil {
			_, err = v.ReadAt(context.Background(), Positions{testShard: position}, func(reader *Reader) error {
				sweptCount = countIndexed(reader.GetIndex(testShard))
				return nil
			})
		}
		if err != nil {
			t.Error(err)
		}
		indexedCounts <- unsweptCount
		indexedCounts <- sweptCount
	}
	v = f.openView(f.Source, options)
	opened <- v
	if unsweptCount, sweptCount := <-indexedCounts, <-indexedCounts; unsweptCount <= 10 || sweptCount != 10 {
		t.Errorf("the index had %d rows at the first read and %d in a query, expected more than 10, and 10", unsweptCount, sweptCount)
	}
	testutil.RequireNoError(t, v.Close())
	f.requireStart(f.Source, Options{CacheDirectory: options.CacheDirectory}, f.Log.GetPosition())
}
