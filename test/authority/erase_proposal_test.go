package authority

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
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

func TestSubmitCoversTheHoldsInEveryNamedShard(t *testing.T) {
	f := startFixture(t)
	f.MustRun("", "shard", "create", "nl/ams")
	prepareErasure := func(key string, flags ...string) string {
		const line = `{"key":%q,"type":"loading","payload":{"type":"AggregationEvent","action":"ADD","eventTime":"2026-01-01T00:00:00Z","parentID":"tote-of-%[2]s","childEPCs":[%[2]q]}}` + "\n"
		f.MustRun(fmt.Sprintf(line, "tote-of-"+key, key), "append", "nl/rtm")
		events := filepath.Join(t.TempDir(), "events.jsonl")
		f.MustRun(fmt.Sprintf(line, key, key), "append", "nl/rtm")
		testutil.RequireNoError(t, os.WriteFile(events, []byte(f.MustRun("", "history", "nl/rtm,nl/ams", key, "--json").Stdout), 0o600))
		return f.signAsRoot(append([]string{"erase", "nl/rtm,nl/ams", "--from-file", events}, flags...)...)
	}
	openHold := func(key string) {
		f.MustRun(fmt.Sprintf(`{"key":"tote-of-%s","type":"customs_hold.vet"}`, key), "append", "nl/ams")
	}
	path := prepareErasure("early", "--no-links")
	openHold("early")
	f.requireRefusal("customs_hold.vet", "admin", "submit", path)
	f.MustRun("", "submit", path, "--remove-hold", "customs_hold.vet")

	// The root keys sign the link too, so the key keeps a hold that follows its preparation.
	path = prepareErasure("linked")
	openHold("linked")
	f.MustRun("", "submit", path)
	f.requireRefusal("customs_hold.vet", "admin", "erase", "nl/rtm,nl/ams", "--key", "linked")
}

func TestSubmittedTombstoneRemovesNoHoldThatFollowsItsCheck(t *testing.T) {
	for _, level := range []entry.FeatureLevel{entry.FeatureLevelProvedFacts, entry.FeatureLevelCustodyControls} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			f := startFixtureWith(t, devcluster.Options{Shards: []entry.ShardName{"nl", "nl/rtm"}, FeatureLevel: level})
			f.MustRun(`{"key":"box","type":"gate_in"}`, "append", "nl/rtm")
			proposal := testutil.Must(client.LoadProposal(f.signAsRoot("erase", "nl/rtm", "--key", "box")))
			testutil.RequireNoError(t, checkProposal(t.Context(), f.Client, proposal, nil))
			f.MustRun(`{"key":"box","type":"customs_hold.vet"}`, "append", "nl/rtm")
			if result := f.Client.SubmitProposal(t.Context(), proposal)[0]; (result.Outcome == client.Saved) != (level == entry.FeatureLevelCustodyControls) {
				t.Errorf("the tombstone is %s, expected saved only with a bounded target", result.Outcome)
			}
			f.requireRefusal("customs_hold.vet", "admin", "erase", "nl/rtm", "--key", "box")
		})
	}
}

// checkProposal returns the error of the check that precedes a submission.
func checkProposal(ctx context.Context, logClient *client.Client, proposal *client.Proposal, removable client.RemovableHolds) error {
	_, err := logClient.SubmitCheckedProposal(ctx, proposal, removable, func() []client.Result { return nil })
	return err
}
