package operator

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

func TestRecoverExcludesAnEarlierReleaseThatIsBehindSalvagedRecords(t *testing.T) {
	damaged := ReplicaStatus{Name: "n1", report: &api.ShardStatus{SalvagedPosition: new(uint64(100))}}
	for name, test := range map[string]struct {
		report     *api.ShardStatus
		lostNodes  []string
		isExcluded bool
	}{
		"earlier release behind":     {report: &api.ShardStatus{Position: 99}, isExcluded: true},
		"earlier release not behind": {report: &api.ShardStatus{Position: 100}},
		"damaged node named as lost": {report: &api.ShardStatus{Position: 99}, lostNodes: []string{"n1"}},
		"current release behind":     {report: &api.ShardStatus{Position: 99, SalvagedPosition: new(uint64(0))}},
		"unreachable node":           {},
	} {
		safe, exclusions := excludeUnsafeCandidates([]ReplicaStatus{damaged, {Name: "n2", report: test.report}}, test.lostNodes)
		isKept := slices.ContainsFunc(safe, func(replica ReplicaStatus) bool { return replica.Name == "n2" })
		if safe[0].Name != "n1" || isKept == test.isExcluded || (exclusions != nil) != test.isExcluded {
			t.Errorf("%s: %d candidates remain with error %v, expected isExcluded=%t", name, len(safe), exclusions, test.isExcluded)
		}
	}
}
