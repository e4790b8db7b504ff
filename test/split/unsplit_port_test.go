package split

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

var singleNodeAtInitialLevel = devcluster.Options{NodeCount: 1, ReplicaCount: 1, FeatureLevel: entry.FeatureLevelInitial}

// claimInUnsplitPort opens the port as the previous release's command does, and gives key its first event there.
func (f *fixture) claimInUnsplitPort(key string) {
	f.CreatePortWithoutSplit(f.Client, port)
	f.MustRun(`{"key":"`+key+`","type":"claimed","if_last_position":0}`, "append", "NLAMS")
}

func TestWritersConditionCoversAPortThatOpenedWithoutASplit(t *testing.T) {
	f := startFixture(t, singleNodeAtInitialLevel)
	writers := []*client.Writer{f.openWriter(f.Client), f.openWriter(f.Client)}
	for _, writer := range writers {
		f.requireSavedIn(country, writer)
	}
	f.claimInUnsplitPort("drum")
	for _, writer := range writers {
		for range 20 {
			testutil.RequireNoError(t, writer.AppendAsync(t.Context(), []entry.Event{newEvent("box")}, func(result client.Result) {
				if result.Err != nil {
					t.Errorf("an event before the claim failed: %v", result.Err)
				}
			}))
		}
		_, err := writer.AppendIf(harness.NewContext(t), 0, newEvent("drum"))
		testutil.RequireCode(t, err, entry.CodeConditionFailed)
		f.requireSavedIn(port, writer)
		f.Migrate()
	}
}

func TestOutboxsConditionCoversAPortThatOpenedWithoutASplit(t *testing.T) {
	f := startFixture(t, singleNodeAtInitialLevel)
	outbox := testutil.Must(client.OpenOutbox(t.TempDir(), port))
	defer func() { testutil.RequireNoError(t, outbox.Close()) }()
	outbox.RoutesToCountry = true
	testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("first"), Events: []entry.Event{newEvent("box")}}))
	var results []client.OutboxResult
	testutil.RequireNoError(t, outbox.Upload(harness.NewContext(t), f.Client, func(result client.OutboxResult) {
		if results = append(results, result); len(results) == 1 {
			f.claimInUnsplitPort("drum")
			testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("claim"), Events: []entry.Event{newEvent("drum")}, IfLastPosition: new(uint64)}))
		}
	}))
	testutil.RequireCode(t, results[1].Err, entry.CodeConditionFailed)
}
