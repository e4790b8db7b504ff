package registrycopy

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// offerHistories gives a new copy each of histories in order, and reopens it as a node does. It returns
// the root of the resulting copy, and the error of the last history.
func offerHistories(t *testing.T, country *logtest.Country, histories ...*logtest.Log) (root entry.Hash, err error) {
	t.Helper()
	initial := testutil.Must(DecodeGenesis(country.Registry.GetRecord(1).Data))
	store := testutil.Must(storage.Open("registry", storage.Options{FileSystem: vfs.NewMem()}))
	defer func() { testutil.RequireNoError(t, store.Close()) }()
	c := testutil.Must(Open(store, initial, slog.New(slog.DiscardHandler)))
	for _, history := range histories {
		head := history.GetHead()
		if err = c.ExtendFrom(t.Context(), logtest.Copy{Log: history}, head.Encode()); c.IsSuperseded() {
			testutil.RequireNoError(t, c.InstallSuccessor(store))
			c = testutil.Must(Open(store, initial, slog.New(slog.DiscardHandler)))
		}
	}
	if forkErr := c.CheckFork(); !errors.Is(forkErr, err) {
		t.Fatalf("CheckFork returns %v, expected %v", forkErr, err)
	}
	return testutil.Must(c.GetStore().GetRoot(c.GetVersion().Size)), err
}

func appendCheckpoints(log *logtest.Log, count int) *logtest.Log {
	for range count {
		log.AppendCheckpoint()
	}
	return log
}

func TestCopyEndsOnTheLastRecoveryInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random, country := rand.New(rand.NewPCG(seed, 0)), logtest.NewCountry(t, "nl")
		histories := []*logtest.Log{appendCheckpoints(country.Registry, random.IntN(8))}
		var latest *logtest.Log
		for number := range uint64(3) {
			base := histories[random.IntN(len(histories))]
			latest = appendCheckpoints(base.Recover(1+random.Uint64N(base.GetPosition()), number+1), random.IntN(4))
			histories = append(histories, latest, latest.Fork(1+random.Uint64N(latest.GetPosition())))
		}
		random.Shuffle(len(histories), func(i, j int) { histories[i], histories[j] = histories[j], histories[i] })
		if root, err := offerHistories(t, country, histories...); err != nil || root != latest.GetHead().Root {
			t.Errorf("seed %d: the copy has root %s and error %v, expected the last recovery's root %s", seed, root, err, latest.GetHead().Root)
		}
	}
}

func requireFork(t *testing.T, country *logtest.Country, kept, other *logtest.Log) {
	t.Helper()
	root, err := offerHistories(t, country, kept, other)
	if testutil.RequireCode(t, err, entry.CodeForkDetected); root != kept.GetHead().Root {
		t.Fatalf("the copy has root %s, expected its earlier root %s", root, kept.GetHead().Root)
	}
}

func TestRecoveriesWithOneNumberAreAFork(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountry(t, "nl")
	appendCheckpoints(country.Registry, 3)
	shorter, longer := country.Registry.Recover(1, 5), country.Registry.Recover(3, 5)
	requireFork(t, country, shorter, longer)
	requireFork(t, country, longer, shorter)
}

func TestEpochOfRemovedNodesNeedsTheCurrentRootKeys(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountry(t, "nl")
	moved := country.BranchRegistry("successor.invalid:7400")
	moved.Configure(entry.EndReplicaSet{Shard: moved.Registry.Name, EndPosition: 2}, entry.RemoveNode{Number: 1}, entry.RemoveNode{Number: 2})
	current, recovered := endorseWithRoots(moved.Registry), country.Registry.Recover(1, 1)
	requireFork(t, country, current, recovered)

	if root, err := offerHistories(t, country, current, endorseWithRoots(recovered)); err != nil || root != recovered.GetHead().Root {
		t.Fatalf("the copy has root %s and error %v, expected the endorsed recovery", root, err)
	}
	again := recovered.Recover(recovered.GetPosition(), 2)
	if root, err := offerHistories(t, country, current, again); err != nil || root != again.GetHead().Root {
		t.Fatalf("the copy has root %s and error %v, expected the continuation of the endorsed recovery", root, err)
	}
	newRoots := entry.NewRoots(1, logtest.NewSigner("new root").GetPublicKey())
	current.Root.Append(entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: entry.RootGrant, Roots: newRoots}})
	requireFork(t, country, current, recovered)
}
