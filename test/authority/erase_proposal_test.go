package authority

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/erasure"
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
		return erasure.SubmitProposal(t.Context(), f.Client, proposal, nil, func() []client.Result {
			if attemptCount++; attemptCount == 1 {
				f.MustRun(fmt.Sprintf(`{"key":%q,"type":%q}`, key, eventType), "append", "nl/rtm")
			}
			return f.Client.SubmitProposal(t.Context(), proposal)
		})
	}
	results, err := submitAfter("held", "customs_hold.vet")
	if testutil.RequireCode(t, err, entry.CodeUnsafeChange); results[0].Outcome != client.Refused {
		t.Errorf("the tombstone of the held key is %s, expected refused", results[0].Outcome)
	}
	testutil.RequireNoError(t, testutil.Must(submitAfter("moved", "gate_out"))[0].Err)
}
