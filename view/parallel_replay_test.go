package view

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// appendHistory appends entryCount events to ten keys.
func (f *fixture) appendHistory(entryCount int) {
	for number := range entryCount {
		f.admin.AppendEvent("plain", fmt.Sprint("key", number%10), fmt.Sprint("e", number))
	}
}

func TestLongReplayReducesKeysConcurrentlyAndAttestsTheLastCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		sequential, parallel := f.newAttesterSource("sequential"), f.newAttesterSource("parallel")
		f.appendToKeys(0, 100, "plain", "x")
		checkpoint := f.Log.AppendCheckpoint()
		f.openView(sequential, Options{Attest: true}).computeDigestAtHead()
		synctest.Wait()
		f.definition.Reduce = func(state []byte, event *Event) ([]byte, error) {
			time.Sleep(time.Second)
			return reduceTrail(state, event)
		}
		startTime, v := time.Now(), f.openView(parallel, Options{Attest: true, MaxReplayLength: 1})
		for v.getStatus().AttestedCheckpoint != checkpoint && time.Since(startTime) < 90*time.Second {
			time.Sleep(time.Second)
		}
		if status := v.getStatus(); status.AttestedCheckpoint != checkpoint {
			t.Fatalf("100 events of a second each are not attested after 90 s: %+v", status)
		}
		f.definition.Reduce = reduceTrail
		restored := f.openView(f.Source, Options{})
		if restored.computeDigestAtHead() != v.computeDigestAtHead() || restored.getStatus().RestoredFrom != checkpoint {
			t.Errorf("a view has status %+v, expected both attesters' snapshot at %d", restored.getStatus(), checkpoint)
		}
	})
}

// stallingSource yields a range's batches at one record a second, and none beyond stallPosition. filter, if set, may change each record.
type stallingSource struct {
	viewsource.Source
	stallPosition uint64
	filter        func(*client.Record)
}

func (s stallingSource) ReadRange(ctx context.Context, state *verifier.Verifier, last uint64) iter.Seq2[viewsource.Batch, error] {
	return func(yield func(viewsource.Batch, error) bool) {
		for next, err := range s.Source.ReadRange(ctx, state, min(last, s.stallPosition)) {
			for index := 0; index < len(next.Records) && s.filter != nil; index++ {
				s.filter(&next.Records[index])
			}
			if wait.Sleep(ctx, time.Duration(len(next.Records))*time.Second); !yield(next, err) {
				return
			}
		}
		<-ctx.Done()
		yield(viewsource.Batch{}, ctx.Err())
	}
}

// killDuringReplay runs an attester up to position 30, and returns the options for its next start and the position of its last save.
func (f *fixture) killDuringReplay(t *testing.T, attester viewsource.Source, filter func(*client.Record)) (Options, uint64) {
	options := Options{Attest: true, MaxReplayLength: 1, CacheDirectory: t.TempDir(), SharedMemoryDirectory: t.TempDir()}
	v := f.openView(stallingSource{attester, 30, filter}, options)
	time.Sleep(time.Minute)
	savedPosition := v.shards.Load().byName[testShard].savedPosition.Load()
	if v.killProcess(t); savedPosition < 15 {
		t.Fatalf("the replay saved position %d, expected at least 15", savedPosition)
	}
	return options, savedPosition
}

func TestKilledReplayContinuesFromItsLastSave(t *testing.T) {
	for _, erasure := range []string{"none", "compacted", "not compacted"} {
		t.Run(erasure, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				attester := f.newAttesterSource("attester")
				erasedPosition := f.admin.AppendEvent("plain", "key0", "marker")
				f.Log.AppendCheckpoint()
				f.appendHistory(40)
				if erasure != "none" {
					f.admin.EraseEvent("key0", erasedPosition, 0)
				}
				if erasure == "compacted" {
					f.Compact()
				}
				checkpoint := f.Log.AppendCheckpoint()
				options, savedPosition := f.killDuringReplay(t, attester, nil)
				var repeatedCount atomic.Int64
				f.definition.Reduce = func(state []byte, event *Event) ([]byte, error) {
					if event.Position <= savedPosition && string(event.Key) != "key0" {
						repeatedCount.Add(1)
					}
					return reduceTrail(state, event)
				}
				v := f.openView(attester, options)
				f.definition.Reduce = reduceTrail
				if synctest.Wait(); erasure != "none" && (hasSharedMarker(options) || v.shards.Load().byName[testShard].savedPosition.Load() == savedPosition) {
					t.Error("the erased payload remains in shared memory, or the replay's saved state remains")
				}
				time.Sleep(time.Minute)
				if status := v.getStatus(); status.ResumedFrom != savedPosition || status.AttestedCheckpoint != checkpoint || repeatedCount.Load() != 0 {
					t.Errorf("status %+v after %d repeated events, expected to resume from %d and to attest %d", status, repeatedCount.Load(), savedPosition, checkpoint)
				}
				replayed := f.openView(f.Source, Options{IgnoreSnapshots: true})
				if v.computeDigestAtHead() != replayed.computeDigestAtHead() || !maps.Equal(v.listRows(), replayed.listRows()) {
					t.Error("the rows differ from those of a sequential replay")
				}
			})
		})
	}
}

func TestResumedReplayNoticesThatAnEarlierStubCitedARejectedTombstone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		attester, position := f.newAttesterSource("attester"), f.admin.AppendEvent("plain", "k", "kept")
		f.appendHistory(40)
		rejected := f.Log.NewWriter(entry.GenesisPosition, logtest.NewSigner("unauthorized")).AppendUnchecked(entry.Entry{
			Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{{KeyHash: entry.HashKey(f.Log.ID, []byte("k"))}}},
		})
		f.Log.AppendCheckpoint()
		options, _ := f.killDuringReplay(t, attester, func(record *client.Record) {
			if record.Position == position {
				*record = withStub([]client.Record{*record}, 0, rejected.Position)[0]
			}
		})
		v := f.openView(attester, options)
		v.requireState("kept;")
		if alarms := v.listAlarms(); len(alarms) != 1 || alarms[0].Code != entry.CodeInvalidStub {
			t.Errorf("alarms = %v, expected one with CodeInvalidStub", alarms)
		}
	})
}

func TestReplayServesIfItsLastEntryIsACitedTombstone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		position := f.admin.AppendEvent("plain", "k", "erased")
		f.admin.AppendEvent("plain", "k", "kept")
		f.Log.AppendCheckpoint()
		f.admin.EraseEvent("k", position, 0)
		f.Compact()
		f.openView(f.Source, Options{IgnoreSnapshots: true, MaxReplayLength: 1}).requireState("kept;")
	})
}

func TestParallelReplayRefusesFalsePages(t *testing.T) {
	for _, name := range []string{"altered payload", "stub citing an event", "stub citing a rejected tombstone"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fakecluster.Start(t, 3)
			log, admin := cluster.Log, cluster.Log.Admin
			erased, kept := admin.AppendEvent("plain", "k", "erased"), admin.AppendEvent("plain", "k", "kept")
			cited := admin.AppendEvent("plain", "other", "x")
			if name == "stub citing a rejected tombstone" {
				cited = log.NewWriter(entry.GenesisPosition, logtest.NewSigner("unauthorized")).AppendUnchecked(entry.Entry{
					Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{{KeyHash: entry.HashKey(log.ID, []byte("k"))}}},
				}).Position
			}
			admin.EraseEvent("k", erased, 0)
			log.Compact()
			head := log.AppendCheckpoint()
			// The first two copies are false, whichever replicas are asked.
			var copyCount atomic.Int64
			cluster.SetBehavior(fakecluster.Behavior{PageSize: 1, AlterMessage: func(message proto.Message) {
				if response, isRead := message.(*api.ReadResponse); isRead && response.Page.FirstPosition == kept && copyCount.Add(1) <= 2 {
					record := log.GetRecord(kept)
					if name == "altered payload" {
						record.Data = bytes.Replace(record.Data, []byte("kept"), []byte("KEPT"), 1)
					} else {
						record.Data, _ = entry.EraseEvents(log.ID, record.Data, func(int, entry.KeyHash) uint64 { return cited })
					}
					response.Page.Records = entry.AppendRecord(nil, record)
				}
			}})
			v := testutil.Must(Open(t.Context(), cluster.NewClient(admin.Signers[0]), newTrailDefinition(), []entry.ShardName{testShard}, Options{
				Logger: slog.New(slog.DiscardHandler), ReadTimeout: testTimeout, IgnoreSnapshots: true, MaxReplayLength: 1,
			}))
			t.Cleanup(func() { testutil.RequireNoError(t, v.Close()) })
			if requireStateAt(t, v, head, "kept;"); copyCount.Load() < 3 {
				t.Errorf("the replay read %d copies of position %d, expected at least 3", copyCount.Load(), kept)
			}
		})
	}
}
