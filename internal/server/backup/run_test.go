package backup

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

type runFixture struct {
	*fakecluster.Cluster
	t         *testing.T
	directory string
}

func startRunFixture(t *testing.T) *runFixture {
	t.Parallel()
	return &runFixture{fakecluster.Start(t, 3), t, t.TempDir()}
}

func (f *runFixture) useBackup(use func(*Backup)) {
	b := testutil.Must(Create(f.directory, "nl", f.Country.Registry.ID, slog.New(slog.DiscardHandler)))
	use(b)
	testutil.RequireNoError(f.t, b.Close())
}

// runBackup backs up the whole country with a new client, and calls onResult if it is not nil.
func (f *runFixture) runBackup(onResult func(UpdateResult)) (err error) {
	options := RunOptions{CoversCountry: true, OnResult: onResult}
	if onResult == nil {
		options.OnResult = func(UpdateResult) {}
	}
	for _, shard := range f.Country.GetRegistry().ListShards() {
		options.Shards = append(options.Shards, shard.Name)
	}
	f.useBackup(func(b *Backup) { err = b.Run(f.t.Context(), f.NewClient(f.Country.AdminSigner), options) })
	return err
}

// interruptRun copies the new records of log, as a run does that is killed before its end.
func (f *runFixture) interruptRun(log *logtest.Log) {
	f.useBackup(func(b *Backup) {
		shard, saved, err := b.openShard(log.Name, log.ID)
		testutil.RequireNoError(f.t, err)
		u := &update{shard: shard, progress: saved}
		testutil.Must(u.appendBatch(log.GetBatch(shard.GetPosition()+1, log.GetPosition())))
		testutil.RequireNoError(f.t, u.sync())
		testutil.RequireNoError(f.t, shard.Close())
	})
}

// requireRestore fails the test unless the backup passes Check and restores all of each log.
func (f *runFixture) requireRestore(logs ...*logtest.Log) {
	f.t.Helper()
	reports, _, err := Check(f.t.Context(), f.directory, nil, func(int) {})
	if err != nil || slices.ContainsFunc(reports, func(report storage.Report) bool { return !report.IsIntact() }) {
		f.t.Fatalf("Check returned %+v and error %v", reports, err)
	}
	store := testutil.Must(storage.Open(f.t.TempDir(), storage.Options{}))
	defer store.Close() //nolint:errcheck // The restored records are not used.
	f.useBackup(func(b *Backup) {
		state := testutil.Must(b.VerifyRegistry(f.t.Context(), "nl", f.Country.Registry.ID))
		for _, log := range logs {
			var restored *verifier.Verifier
			restored, err = b.RestoreShard(f.t.Context(), state, log.Name, testutil.Must(store.OpenShard(log.Name, log.ID)), func(int) {})
			if err != nil || restored.GetChainHash() != log.GetChainHash(log.GetPosition()) {
				f.t.Errorf("%s does not restore to position %d: error %v", log.Name, log.GetPosition(), err)
			}
		}
	})
}

func appendEvents(log *logtest.Log, count int, payload string) {
	for range count {
		log.Admin.AppendEvent("scan", "box", payload)
	}
}

func TestRunKeepsTheRegistryThatVerifiesALostHistory(t *testing.T) {
	f := startRunFixture(t)
	other := f.CreateShard("nl/ams")
	appendEvents(f.Log, 5, "only copy")
	f.SetBehavior(fakecluster.Behavior{HeadSigners: f.Country.NodeSigners[:2]})
	testutil.RequireNoError(t, f.runBackup(nil))

	// Both shards move to the third node, and the first loses its events. The other's head then needs the new registry.
	for _, name := range []entry.ShardName{f.Log.Name, other.Name} {
		f.Country.Configure(entry.AddReplicaSet{Shard: name, Nodes: []uint16{3}, StartPosition: 2}, entry.EndReplicaSet{Shard: name, EndPosition: 1})
	}
	appendEvents(f.ServeLog(f.Log.Fork(1)), 1, "new history")
	appendEvents(f.ServeLog(other.Fork(1)), 1, "extension")
	f.SetBehavior(fakecluster.Behavior{HeadSigners: f.Country.NodeSigners[2:]})
	if err := f.runBackup(nil); entry.GetCode(err) != entry.CodeTruncated && entry.GetCode(err) != entry.CodeForkDetected {
		t.Errorf("the run returned %v, expected it to report the lost history", err)
	}
	f.requireRestore(f.Log, other)
}

func TestRunCopiesAShardThatIsCreatedDuringIt(t *testing.T) {
	f := startRunFixture(t)
	var created *logtest.Log
	testutil.RequireNoError(t, f.runBackup(func(UpdateResult) {
		if created == nil {
			created = f.CreateShard("nl/ams")
		}
	}))
	f.requireRestore(f.Log, created)
}

func TestRunDiscardsOnlyTheLostRecordsOfAnInterruptedRun(t *testing.T) {
	for name, test := range map[string]struct {
		hasCompleteRun, isLost bool
		laterCount             int
		expectedCopiedCount    uint64
	}{
		"same history":          {true, false, 1, 1},
		"shorter history":       {true, true, 1, 1},
		"longer history":        {true, true, 7, 7},
		"first run":             {false, false, 1, 1},
		"first run of lost one": {false, true, 7, 10},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRunFixture(t)
			if appendEvents(f.Log, 2, "kept"); test.hasCompleteRun {
				testutil.RequireNoError(t, f.runBackup(nil))
			}
			appendEvents(f.Log, 4, "interrupted")
			f.Log.AppendCheckpoint()
			if f.interruptRun(f.Log); test.isLost {
				f.Log = f.ServeLog(f.Log.Fork(3))
			}
			appendEvents(f.Log, test.laterCount, "later")
			testutil.RequireNoError(t, f.runBackup(func(result UpdateResult) {
				if result.Shard == f.Log.Name && result.CopiedCount != test.expectedCopiedCount {
					t.Errorf("the run copied %d entries, expected %d", result.CopiedCount, test.expectedCopiedCount)
				}
			}))
			f.requireRestore(f.Log)
		})
	}
}

func TestRunRemovesTheIncompleteCopyOfALostShard(t *testing.T) {
	for name, isCreatedAgain := range map[string]bool{"lost": false, "created again": true} {
		t.Run(name, func(t *testing.T) {
			f := startRunFixture(t)
			predecessor := f.CreateShard("nl")
			testutil.RequireNoError(t, f.runBackup(nil))
			size, expected := f.Country.Registry.GetPosition(), []*logtest.Log{f.Log}
			f.interruptRun(predecessor.CreatePendingPort("nl/ams"))
			if f.TruncateRegistry(size); isCreatedAgain {
				expected = append(expected, f.CreateShard("nl/ams"))
			}
			testutil.RequireNoError(t, f.runBackup(nil))
			f.requireRestore(expected...)
			f.useBackup(func(b *Backup) {
				if stored := testutil.Must(b.ListStoredShards()); slices.Contains(stored, "nl/ams") != isCreatedAgain {
					t.Errorf("the backup has files of %v", stored)
				}
			})
		})
	}
}

func TestRunKeepsTheCompleteCopyOfALostShard(t *testing.T) {
	f := startRunFixture(t)
	predecessor := f.CreateShard("nl")
	size := f.Country.Registry.GetPosition()
	lost := f.CreateShard("nl/ams")
	testutil.RequireNoError(t, f.runBackup(nil))
	f.TruncateRegistry(size)
	f.ServeLog(predecessor.CreatePendingPort("nl/ams"))
	testutil.RequireCode(t, f.runBackup(nil), entry.CodeForkDetected)
	f.requireRestore(f.Log, lost)
}
