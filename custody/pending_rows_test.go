package custody

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// blockedRebuildSource completes no rebuild of a single row once isBlocked is set. With blocksBatches, it then
// completes no read of several histories either.
type blockedRebuildSource struct {
	viewsource.Source
	isBlocked     atomic.Bool
	blocksBatches bool
}

func (s *blockedRebuildSource) ReadHistory(ctx context.Context, keyHash entry.KeyHash, from, to uint64, consume func(viewsource.History) error) error {
	if !s.isBlocked.Load() {
		return s.Source.ReadHistory(ctx, keyHash, from, to, consume)
	}
	<-ctx.Done()
	return ctx.Err()
}

func (s *blockedRebuildSource) ReadHistories(ctx context.Context, keyHashes []entry.KeyHash, from, to uint64, consume func(viewsource.History) error) error {
	if !s.isBlocked.Load() || !s.blocksBatches {
		return s.Source.ReadHistories(ctx, keyHashes, from, to, consume)
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestHoldingsDuringRebuildsMatchModelOrAreRefused(t *testing.T) {
	checkHoldingsDuringRebuilds(t, false)
}

func TestHoldingsWithoutHistoriesMatchModelOrAreRefused(t *testing.T) {
	checkHoldingsDuringRebuilds(t, true)
}

func checkHoldingsDuringRebuilds(t *testing.T, blocksBatches bool) {
	testutil.SkipIfShort(t)
	t.Parallel()
	testutil.LimitProcessors(t)
	answerCount := 0
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			definition, maxFactCount := NewDefinition(), rapid.SampledFrom([]int{MaxFactCount, MaxFactCount, 1, 2}).Draw(t, "maxFactCount")
			definition.Reduce = func(state []byte, event *view.Event) ([]byte, error) {
				return reduceWithLimit(state, event, maxFactCount)
			}
			m := newCustodyMachine(t, definition, rapid.IntRange(0, 3).Draw(t, "relations") != 3, rapid.Bool().Draw(t, "hasExpiry"))
			for range 8 {
				m.deliverNew(t)
				rapid.SampledFrom([]func(*rapid.T){m.deliverNew, m.deliverWithoutTime, m.deliverAgain, m.appendSnapshot}).Draw(t, "action")(t)
				m.Publish()
				source := &blockedRebuildSource{Source: m.Source, blocksBatches: blocksBatches}
				v := m.openView(t, source, view.Options{IgnoreSnapshots: true})
				testutil.Must(ListHoldings(t.Context(), v, viewtest.Shard, modelParties[0], 0, 1))
				testutil.Must(v.ComputeDigest(t.Context(), viewtest.Shard, 0))
				source.isBlocked.Store(true)
				m.eraseDelivery(t)
				m.Publish()
				answerCount += m.countCorrectHoldings(t, v)
				m.Compact()
			}
		})
	})
	if answerCount == 0 {
		t.Error("no call of ListHoldings was answered while a row was pending")
	}
}

// countCorrectHoldings fails for a wrong answer, and returns the number of answers if v has a pending row.
func (m *custodyMachine) countCorrectHoldings(t *rapid.T, v *view.View) (answerCount int) {
	reference := buildModel(m.deliveries)
	for _, party := range modelParties {
		expected := slices.DeleteFunc(slices.Clone(modelKeys), func(key string) bool {
			shipment := reference.getShipment(key)
			return shipment == nil || shipment.Holder != party
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		page, err := ListHoldings(ctx, v, viewtest.Shard, party, m.Log.GetPosition(), len(modelKeys))
		if cancel(); entry.GetCode(err) == entry.CodeNotReady {
			continue
		}
		if answerCount++; err != nil || !slices.Equal(page.Keys, expected) {
			t.Fatalf("the holdings of %s are %v, %v; expected %v", party, page.Keys, err, expected)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	// ReadAt is refused while any row is pending.
	if _, err := v.ReadAt(ctx, view.Positions{viewtest.Shard: 0}, func(*view.Reader) error { return nil }); entry.GetCode(err) != entry.CodeNotReady {
		return 0
	}
	return answerCount
}
