package view

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// batchSource takes a millisecond for each batch. It has no history of unavailableKey, and its batches omit omittedPosition.
type batchSource struct {
	viewsource.Source
	unavailableKey  entry.KeyHash
	omittedPosition uint64
	requestCount    atomic.Int64
}

func (s *batchSource) ReadHistory(ctx context.Context, keyHash entry.KeyHash, from, to uint64, consume func(viewsource.History) error) error {
	if s.requestCount.Add(1); keyHash == s.unavailableKey {
		<-ctx.Done()
		return ctx.Err()
	}
	return s.Source.ReadHistory(ctx, keyHash, from, to, consume)
}

func (s *batchSource) ReadHistories(ctx context.Context, keyHashes []entry.KeyHash, from, to uint64, consume func(viewsource.History) error) error {
	s.requestCount.Add(1)
	if time.Sleep(time.Millisecond); slices.Contains(keyHashes, s.unavailableKey) {
		return entry.Errorf(entry.CodeUnavailable, "the object store is down")
	}
	return s.Source.ReadHistories(ctx, keyHashes, from, to, func(history viewsource.History) error {
		return consume(func(yield func(*client.Record, error) bool) {
			history(func(record *client.Record, err error) bool {
				return record.Position == s.omittedPosition || yield(record, err)
			})
		})
	})
}

func TestRowsOfATombstoneAreRebuiltInBatches(t *testing.T) {
	const keyCount = 200
	for fault, maxRequestCount := range map[string]int64{"none": maxConcurrentRebuilds, "unavailable history": keyCount / 4, "false history": 2 * keyCount} {
		t.Run(fault, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				f := newFixture(t)
				source := &batchSource{Source: f.Source}
				var positions []uint64
				for _, payload := range []string{"erased", "kept"} {
					var events []entry.Event
					for index := range keyCount {
						events = append(events, f.admin.NewEvent("plain", fmt.Sprint("k", index), payload))
					}
					positions = append(positions, f.admin.AppendEvents(events...))
				}
				var targets []entry.Target
				for index := range keyCount {
					targets = append(targets, entry.Target{KeyHash: entry.HashKey(f.Log.ID, fmt.Append(nil, "k", index)), Position: positions[0], Index: index})
				}
				switch fault {
				case "unavailable history":
					source.unavailableKey = targets[0].KeyHash
				case "false history":
					source.omittedPosition = positions[1]
				}
				v := f.openView(source, Options{})
				v.getAtHead("other")
				f.admin.AppendUnchecked(entry.NewTombstones(targets)[0])
				for index := 1; index < keyCount; index++ {
					if row := v.getAtHead(fmt.Sprint("k", index)); string(row.State) != "kept;" {
						t.Fatalf("row %d has state %q, expected kept;", index, row.State)
					}
				}
				if count := source.requestCount.Load(); count > maxRequestCount {
					t.Errorf("the view made %d requests, expected at most %d", count, maxRequestCount)
				}
				if f.Compact(); fault != "unavailable history" && f.openView(f.Source, Options{}).computeDigestAtHead() != v.computeDigestAtHead() {
					t.Error("the view's digest differs from that of a replay")
				}
			})
		})
	}
}
