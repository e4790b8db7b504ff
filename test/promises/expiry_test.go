package promises

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/test/promises/checker"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/view"
)

// No run on real processes lasts for a retention period, so this log has a simulated clock.
func TestCheckerAndViewExpireTheSameRows(t *testing.T) {
	log, random := logtest.NewLog(t), rand.New(rand.NewPCG(1, 1))
	source := memorysource.NewShard(log)
	v := testutil.Must(view.OpenSources(custody.NewDefinition(), map[entry.ShardName]viewsource.Source{mainShard: source}, view.Options{Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { _ = v.Close() })
	shard := &history.Shard{Finals: []history.Final{{ShardID: log.ID}}, Pages: [][]byte{nil}}
	eventTypes := []string{"scanned", "delivered", "departing", "hold", "released", "customs_hold.vet", "customs_release.vet"}
	for range 300 {
		key := fmt.Sprint("key-", random.IntN(10))
		switch position := log.Admin.AppendEvent(eventTypes[random.IntN(len(eventTypes))], key, ""); random.IntN(10) {
		case 0:
			log.Admin.EraseKey(fmt.Sprint("key-", random.IntN(10)))
		case 1, 2:
			log.Admin.EraseEvent(key, position, 0)
		}
		log.AdvanceClock(time.Duration(random.IntN(100)) * time.Hour)
		checkpoint := log.AppendCheckpoint()
		source.Publish()
		rowCount := testutil.Must(v.ComputeDigest(t.Context(), mainShard, checkpoint)).RowCount
		shard.Digests = append(shard.Digests, history.Digest{ViewQuery: history.ViewQuery{Position: checkpoint}, RowCount: uint64(rowCount)})
	}
	for _, record := range log.ListRecords(1, log.GetPosition()) {
		shard.Pages[0] = entry.AppendRecord(shard.Pages[0], record)
	}
	for _, isValid := range []bool{true, false} {
		if violations := checker.Check(history.History{string(mainShard): shard})[0].Violations[checker.ExactViews]; (violations == nil) != isValid {
			t.Errorf("violations = %+v for a history with isValid = %t", violations, isValid)
		}
		getLast(shard.Digests).RowCount++
	}
}
