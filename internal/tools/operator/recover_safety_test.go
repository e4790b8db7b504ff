package operator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func TestEarlierReleaseGetsNoRequestThatNeedsALaterCheck(t *testing.T) {
	t.Parallel()
	candidates := []ReplicaStatus{
		{Name: "earlier", report: &api.ShardStatus{}, maxFeatureLevel: uint32(entry.FeatureLevelPrunedCreator)},
		{Name: "upgraded", report: &api.ShardStatus{}, maxFeatureLevel: uint32(entry.FeatureLevelProvedFacts)},
		{Name: "unreachable"},
	}
	heads := []proof.Head{{}}
	for name, test := range map[string]struct {
		options RecoveryOptions
		// expectedText is "" if no candidate is excluded.
		expectedText string
	}{
		"no accepted loss":                   {RecoveryOptions{IsRegistryRefused: true}, ""},
		"heads under a running registry":     {RecoveryOptions{KnownHeads: heads}, ""},
		"heads under a refused registry":     {RecoveryOptions{KnownHeads: heads, IsRegistryRefused: true}, recovery.StaleRegistryReason},
		"a lost node and a refused registry": {RecoveryOptions{LostNodes: []string{"lost"}, IsRegistryRefused: true}, recovery.StaleRegistryReason},
		"a position":                         {RecoveryOptions{AcceptLossAfter: new(uint64(1))}, "node earlier runs an earlier release"},
	} {
		safe, exclusions := test.options.excludeEarlierReleases("nl/rtm", candidates)
		isExcluded := test.expectedText != ""
		if (safe[0].Name != "earlier") != isExcluded || len(safe) < 2 || (exclusions != nil) != isExcluded || !strings.Contains(fmt.Sprint(exclusions), test.expectedText) {
			t.Errorf("%s: the candidates are %v with exclusions %v, expected %q", name, safe, exclusions, test.expectedText)
		}
	}
}
