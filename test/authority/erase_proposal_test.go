package authority

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

func TestSubmitRefusesATombstoneForAKeyThatWasHeldSinceItsPreparation(t *testing.T) {
	f := startFixture(t)
	f.MustRun(`{"key":"box","type":"gate_in"}`, "append", "nl/rtm")
	erasure := f.signAsRoot("erase", "nl/rtm", "--key", "box")
	f.MustRun(`{"key":"box","type":"customs_hold.vet"}`, "append", "nl/rtm")
	f.requireRefusal("customs_hold.vet", "admin", "submit", erasure)
	f.MustRun("", "submit", erasure, "--remove-hold", "customs_hold.vet")
	f.MustRun(`{"key":"box","type":"customs_hold.vet"}`, "append", "nl/rtm")
	f.MustRun("", "submit", erasure)
}

func TestSubmitChecksAgainAfterAnEventBetweenItsCheckAndItsTombstone(t *testing.T) {
	f := startFixture(t)
	submitAfter := func(key, eventType string) ([]client.Result, error) {
		f.MustRun(fmt.Sprintf(`{"key":%q,"type":"gate_in"}`, key), "append", "nl/rtm")
		proposal, attemptCount := testutil.Must(client.LoadProposal(f.signAsRoot("erase", "nl/rtm", "--key", key))), 0
		return f.Client.SubmitCheckedProposal(t.Context(), proposal, nil, func() []client.Result {
			if attemptCount++; attemptCount == 1 {
				f.MustRun(fmt.Sprintf(`{"key":%q,"type":%q}`, key, eventType), "append", "nl/rtm")
			}
			return f.Client.SubmitProposal(t.Context(), proposal)
		})
	}
	results, err := submitAfter("held", "customs_hold.vet")
	if testutil.RequireCode(t, err, entry.CodeUnsafeChange); results[0].Outcome != client.Unknown {
		t.Errorf("the tombstone of the held key is %s, expected unknown, since a copy may lack the condition", results[0].Outcome)
	}
	if history := f.MustRun("", "history", "nl/rtm", "held").Stdout; !strings.Contains(history, "customs_hold.vet") || strings.Contains(history, "erased") {
		t.Errorf("the history is %q, expected the hold and no erased event", history)
	}
	testutil.RequireNoError(t, testutil.Must(submitAfter("moved", "gate_out"))[0].Err)
}

func TestSubmitCoversTheHoldsInEveryNamedShard(t *testing.T) {
	f := startFixture(t)
	f.MustRun("", "shard", "create", "nl/ams")
	prepareErasure := func(key string) string {
		const line = `{"key":%q,"type":"loading","payload":{"type":"AggregationEvent","action":"ADD","eventTime":"2026-01-01T00:00:00Z","parentID":"tote-of-%[2]s","childEPCs":[%[2]q]}}` + "\n"
		f.MustRun(fmt.Sprintf(line, "tote-of-"+key, key), "append", "nl/rtm")
		events := filepath.Join(t.TempDir(), "events.jsonl")
		f.MustRun(fmt.Sprintf(line, key, key), "append", "nl/rtm")
		testutil.RequireNoError(t, os.WriteFile(events, []byte(f.MustRun("", "history", "nl/rtm,nl/ams", key, "--json").Stdout), 0o600))
		return f.signAsRoot("erase", "nl/rtm,nl/ams", "--from-file", events)
	}
	openHold := func(key string) {
		f.MustRun(fmt.Sprintf(`{"key":"tote-of-%s","type":"customs_hold.vet"}`, key), "append", "nl/ams")
	}
	path := prepareErasure("early")
	openHold("early")
	f.requireRefusal("customs_hold.vet", "admin", "submit", path)
	f.MustRun("", "submit", path, "--remove-hold", "customs_hold.vet")

	// No condition covers a hold in another shard between the check and the tombstone.
	proposal := testutil.Must(client.LoadProposal(prepareErasure("late")))
	results, err := f.Client.SubmitCheckedProposal(t.Context(), proposal, nil, func() []client.Result {
		openHold("late")
		return f.Client.SubmitProposal(t.Context(), proposal)
	})
	if testutil.RequireCode(t, err, entry.CodeUnsafeChange); results[0].Outcome != client.Saved || !strings.Contains(err.Error(), "customs_hold.vet") {
		t.Errorf("Outcome = %s and err = %v, expected a saved tombstone and a report of the hold", results[0].Outcome, err)
	}
	// The erasure should lift no hold.
	testutil.ExpectFailure(t, "is saved, but concurrent events made it remove", err)
}

func TestSubmitReportsAConcurrentHoldAtTheFirstFeatureLevel(t *testing.T) {
	f := startFixtureWith(t, devcluster.Options{Shards: []entry.ShardName{"nl", "nl/rtm"}, FeatureLevel: entry.FeatureLevelInitial})
	f.MustRun(`{"key":"box","type":"gate_in"}`, "append", "nl/rtm")
	proposal := testutil.Must(client.LoadProposal(f.signAsRoot("erase", "nl/rtm", "--key", "box")))
	_, err := f.Client.SubmitCheckedProposal(t.Context(), proposal, nil, func() []client.Result {
		f.MustRun(`{"key":"box","type":"customs_hold.vet"}`, "append", "nl/rtm")
		defer f.MustRun(`{"key":"box","type":"customs_hold.police"}`, "append", "nl/rtm")
		return f.Client.SubmitProposal(t.Context(), proposal)
	})
	if testutil.RequireCode(t, err, entry.CodeUnsafeChange); !strings.Contains(err.Error(), "customs_hold.vet") || strings.Contains(err.Error(), "police") {
		t.Errorf("err = %v, expected a report of only the hold before the tombstone", err)
	}
}

func TestTombstoneIsRefusedForAConcurrentHoldAtTheFirstFeatureLevel(t *testing.T) {
	f := startFixtureWith(t, devcluster.Options{Shards: []entry.ShardName{"nl", "nl/rtm"}, FeatureLevel: entry.FeatureLevelInitial})
	f.MustRun(`{"key":"box","type":"gate_in"}`, "append", "nl/rtm")
	proposal := testutil.Must(client.LoadProposal(f.signAsRoot("erase", "nl/rtm", "--key", "box")))
	var failure error
	_, err := f.Client.SubmitCheckedProposal(t.Context(), proposal, nil, func() []client.Result {
		f.MustRun(`{"key":"box","type":"customs_hold.vet"}`, "append", "nl/rtm")
		results := f.Client.SubmitProposal(t.Context(), proposal)
		if results[0].Outcome == client.Saved {
			failure = errors.New("the tombstone is saved after the hold")
		}
		return results
	})
	testutil.RequireCode(t, err, entry.CodeUnsafeChange)
	testutil.ExpectFailure(t, "the tombstone is saved after the hold", failure)
}

func TestSubmitReportsAConcurrentPackingAtTheFirstFeatureLevel(t *testing.T) {
	const packing = `{"key":%q,"type":"loading","payload":{"type":"AggregationEvent","action":"ADD","eventTime":"2026-01-01T00:00:00Z","parentID":"tote","childEPCs":["box"]}}` + "\n"
	f := startFixtureWith(t, devcluster.Options{Shards: []entry.ShardName{"nl", "nl/rtm"}, FeatureLevel: entry.FeatureLevelInitial})
	f.MustRun(`{"key":"box","type":"gate_in"}`+"\n"+`{"key":"tote","type":"customs_hold.vet"}`, "append", "nl/rtm")
	proposal := testutil.Must(client.LoadProposal(f.signAsRoot("erase", "nl/rtm", "--key", "box")))
	_, err := f.Client.SubmitCheckedProposal(t.Context(), proposal, nil, func() []client.Result {
		f.MustRun(fmt.Sprintf(packing+packing, "tote", "box"), "append", "nl/rtm")
		return f.Client.SubmitProposal(t.Context(), proposal)
	})
	if testutil.RequireCode(t, err, entry.CodeUnsafeChange); !strings.Contains(err.Error(), "that the check had not read") {
		t.Errorf("err = %v, expected a report of the erased packing", err)
	}
}
