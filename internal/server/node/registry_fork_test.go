package node

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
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
