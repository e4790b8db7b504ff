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
	testutil.RequireNoError(t, n.checkAllowlistIsKnown())
	testutil.RequireCode(t, offerHistory(recovered), entry.CodeForkDetected)
	testutil.RequireCode(t, n.checkAllowlistIsKnown(), entry.CodeForkDetected)
	n.examinedFork.Store(new(n.registry.CheckFork()))
	testutil.RequireNoError(t, n.checkAllowlistIsKnown())
}

func TestAllowlistIsUnknownAfterAPauseAtTheFirstFeatureLevel(t *testing.T) {
	for _, level := range []entry.FeatureLevel{entry.FeatureLevelInitial, entry.LatestFeatureLevel} {
		log := logtest.NewCountryAtLevel(t, level, "nl").Registry
		store := testutil.Must(storage.Open("registry", storage.Options{FileSystem: vfs.NewMem()}))
		t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
		initial, head := testutil.Must(registrycopy.DecodeGenesis(log.GetRecord(1).Data)), log.GetHead()
		n := &Node{registry: testutil.Must(registrycopy.Open(store, initial, slog.New(slog.DiscardHandler)))}
		testutil.RequireNoError(t, n.registry.ExtendFrom(t.Context(), logtest.Copy{Log: log}, head.Encode()))
		synctest.Test(t, func(t *testing.T) {
			refresher := revocations.NewRefresher(func() map[replica.NodeID]replica.Peer { return nil }, nil)
			n.env.Revocations = &revocations.Pool{Refresher: refresher}
			requireKnown := func(expected bool) {
				t.Helper()
				if err := n.checkAllowlistIsKnown(); (err == nil) != expected {
					t.Fatalf("at level %d, checkAllowlistIsKnown returned %v, expected success: %t", level, err, expected)
				}
			}
			n.examinedRefresh.Store(refresher.GetRefresh())
			requireKnown(true)
			time.Sleep(time.Minute) // The Refresher does not run, as in a paused process.
			requireKnown(level != entry.FeatureLevelInitial)
			go refresher.Run(t.Context())
			time.Sleep(time.Minute)
			requireKnown(level != entry.FeatureLevelInitial)
			n.examinedRefresh.Store(refresher.GetRefresh())
			requireKnown(true)
		})
	}
}
