package main

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestEveryViewQueryOfAProxyUsesItsConnections(t *testing.T) {
	app := &application{sharedViewClient: &viewservice.Client{}}
	if app.newViewClient() != app.sharedViewClient {
		t.Fatal("newViewClient returned another client than sharedViewClient, whose connections nothing closes")
	}
}

func TestViewIsNotReadyWhileAServingShardIsBehind(t *testing.T) {
	// A new port replays its shard, which must not make every view of the country unready.
	statuses := []view.ShardStatus{{Shard: "nl/ams", Progress: view.Progress{Phase: view.PhaseReplaying}, IsBehind: true}, {Shard: "nl/rtm", Progress: view.Progress{Phase: view.PhaseServing}}}
	if err := checkViewLag(statuses); err != nil {
		t.Errorf("checkViewLag = %v, expected nil", err)
	}
	if statuses[1].IsBehind = true; checkViewLag(statuses) == nil {
		t.Error("checkViewLag = nil, expected an error for nl/rtm")
	}
}
