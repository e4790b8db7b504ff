package recovery

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

func TestAcceptedLossResumesNoShardUnderAStaleRegistry(t *testing.T) {
	t.Parallel()
	history, errLaterCopy := History{Position: 10, Roots: map[uint64]entry.Hash{10: {1}}}, errors.New("a later copy")
	for name, test := range map[string]struct {
		request replica.RecoveryRequest
		// refusingErrors are the values of LaterRegistryErr with which a refusal is expected.
		refusingErrors []error
	}{
		"no accepted loss": {replica.RecoveryRequest{}, nil},
		"a lost node":      {replica.RecoveryRequest{LostNodes: []replica.NodeID{3}}, []error{errLaterCopy, ErrRegistryRefused}},
		"heads":            {replica.RecoveryRequest{AcceptsLossAfterHeads: true}, []error{errLaterCopy, ErrRegistryRefused}},
		"another position": {acceptLossAfter(9), []error{errLaterCopy, ErrRegistryRefused}},
		"the position":     {acceptLossAfter(history.Position), []error{ErrRegistryRefused}},
	} {
		for _, laterErr := range []error{nil, errLaterCopy, ErrRegistryRefused} {
			evidence := &Evidence{Survey: testReview{}, Applied: history, Log: history, Current: Prefix{History: history}, LaterRegistryErr: laterErr}
			test.request.Shard = "nl/rtm"
			_, refusal := Decide(evidence, test.request)
			if expected := slices.Contains(test.refusingErrors, laterErr); expected != (refusal != nil) || expected && !strings.Contains(refusal.Error(), StaleRegistryReason) {
				t.Errorf("%s, with %v: the refusal is %v, expected one: %t", name, laterErr, refusal, expected)
			}
		}
	}
}

func TestRefusalThatOffersAPositionNamesTheLaterRegistry(t *testing.T) {
	t.Parallel()
	history, errMoved := History{Position: 10, Roots: map[uint64]entry.Hash{10: {1}}}, errors.New("has moved shard nl/rtm")
	current := Prefix{History: History{Position: 5, Roots: map[uint64]entry.Hash{5: {2}}}}
	evidence := &Evidence{Survey: testReview{}, Applied: history, Log: history, Current: current, LaterRegistryErr: errMoved}
	_, refusal := Decide(evidence, replica.RecoveryRequest{Shard: "nl/rtm"})
	for _, expected := range []string{"--accept-loss-after nl/rtm=5", errMoved.Error(), "recover nl/_registry first"} {
		if refusal == nil || !strings.Contains(refusal.Error(), expected) {
			t.Errorf("the refusal is %v, expected one with %q", refusal, expected)
		}
	}
}
