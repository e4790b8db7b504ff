package custody

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// keyCountingSource counts the keys of all searches.
type keyCountingSource struct {
	*memorysource.Source
	keyCount atomic.Int64
}

func (s *keyCountingSource) FindKeyRecords(ctx context.Context, keys [][]byte, to uint64) iter.Seq2[*client.Record, error] {
	s.keyCount.Add(int64(len(keys)))
	return s.Source.FindKeyRecords(ctx, keys, to)
}

func TestFirstHoldingsOfAnOldShardSearchNoRowOfAnotherParty(t *testing.T) {
	const otherRowCount = 100
	source := &keyCountingSource{Source: memorysource.NewShard(logtest.NewLog(t))}
	source.Log.Admin.AppendEvent("delivered", "expired", `{}`)
	source.Log.AdvanceClock(2 * day)
	source.Log.AppendCheckpoint()
	for number := range otherRowCount {
		source.Log.Admin.AppendEvent("loaded", fmt.Sprint("other", number), `{"holder":"carrier"}`)
	}
	position := source.Log.Admin.AppendEvent("loaded", "box", `{"holder":"importer"}`)
	source.Publish()
	v := testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: source},
		view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
	t.Cleanup(func() { _ = v.Close() })
	if page := testutil.Must(ListHoldings(t.Context(), v, viewtest.Shard, "importer", position, 5)); len(page.Keys) != 1 {
		t.Fatalf("Keys = %v, expected only box", page.Keys)
	}
	if keyCount := source.keyCount.Load(); keyCount != 0 {
		t.Errorf("holdings of one key waited for searches of %d keys, expected 0", keyCount)
	}
}

func TestContentsOfADepartedContainerLeaveMemory(t *testing.T) {
	c := newTester(t)
	c.appendEPCIS(formatPacking("ADD", "urn:tote", "box"))
	c.Append("urn:tote", "departed", `{}`)
	c.AdvanceClock(365 * day)
	if c.Get("urn:tote").Found {
		t.Fatal("the departed container has a row after a year")
	}
	var err error
	if row := c.Get("box"); row.Found {
		err = fmt.Errorf("its item keeps a row with %d bytes of state after a year", len(row.State))
	}
	testutil.ExpectFailure(t, "its item keeps a row", err)
}
