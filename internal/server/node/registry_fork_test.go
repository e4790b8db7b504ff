package node

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/revocations"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func newIdleRefresher() *revocations.Refresher {
	return revocations.NewRefresher(func() map[replica.NodeID]replica.Peer { return nil }, nil)
}

func TestAllowlistIsUnknownUntilAnotherHistoryOfTheRegistryIsExamined(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	recovered := country.Registry.Fork(country.Registry.GetPosition())
	country.Configure(entry.SetNetworks{})
	recovered.AppendCheckpoint()
	store := testutil.Must(storage.Open("registry", storage.Options{FileSystem: vfs.NewMem()}))
	defer func() { testutil.RequireNoError(t, store.Close()) }()
	initial := testutil.Must(registrycopy.DecodeGenesis(recovered.GetRecord(1).Data))
	n := &Node{registry: testutil.Must(registrycopy.Open(store, initial, slog.New(slog.DiscardHandler)))}
	offerHistory := func(log *logtest.Log) error {
		head := log.GetHead()
		return n.registry.ExtendFrom(t.Context(), logtest.Copy{Log: log}, head.Encode())
	}
	testutil.RequireNoError(t, offerHistory(country.Registry))
	// No time passes in a synctest bubble, so a slow machine causes no pause.
	runWithoutPause := func(check func()) {
		synctest.Test(t, func(*testing.T) {
			n.env.Revocations = &revocations.Pool{Refresher: newIdleRefresher()}
			check()
		})
	}
	runWithoutPause(func() {
		testutil.RequireNoError(t, n.checkAllowlistIsKnown())
	})
	testutil.RequireCode(t, offerHistory(recovered), entry.CodeForkDetected)
	runWithoutPause(func() {
		testutil.RequireCode(t, n.checkAllowlistIsKnown(), entry.CodeForkDetected)
		n.examinedFork.Store(new(n.registry.CheckFork()))
		testutil.RequireNoError(t, n.checkAllowlistIsKnown())
	})
}

func TestAllowlistIsUnknownAfterAPause(t *testing.T) {
	log := logtest.NewCountry(t, "nl").Registry
	store := testutil.Must(storage.Open("registry", storage.Options{FileSystem: vfs.NewMem()}))
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	initial, head := testutil.Must(registrycopy.DecodeGenesis(log.GetRecord(1).Data)), log.GetHead()
	n := &Node{registry: testutil.Must(registrycopy.Open(store, initial, slog.New(slog.DiscardHandler)))}
	testutil.RequireNoError(t, n.registry.ExtendFrom(t.Context(), logtest.Copy{Log: log}, head.Encode()))
	synctest.Test(t, func(t *testing.T) {
		refresher := newIdleRefresher()
		n.env.Revocations = &revocations.Pool{Refresher: refresher}
		testutil.RequireNoError(t, n.checkAllowlistIsKnown())
		time.Sleep(time.Minute) // The Refresher does not run, as in a paused process.
		testutil.RequireCode(t, n.checkAllowlistIsKnown(), entry.CodeNotReady)
		go refresher.Run(t.Context())
		time.Sleep(time.Minute)
		testutil.RequireCode(t, n.checkAllowlistIsKnown(), entry.CodeNotReady)
		n.examinedPauseCount.Store(refresher.CountPauses())
		testutil.RequireNoError(t, n.checkAllowlistIsKnown())
	})
}
