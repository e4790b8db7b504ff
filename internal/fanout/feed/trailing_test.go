package feed

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

func TestReplicaSkipsOnlyPagesThatMostMachinesHave(t *testing.T) {
	type memberReports struct {
		machine         string
		earlier, latest uint64
	}
	for name, test := range map[string]struct {
		members                       []memberReports
		wasCaughtUp, expectedCaughtUp bool
		expectedNext                  uint64
	}{
		"returning":                   {[]memberReports{{"a", 0, 90}, {"b", 0, 90}, {"c", 0, 0}}, false, false, 21},
		"reaching the members":        {[]memberReports{{"a", 0, 90}, {"b", 0, 15}, {"c", 0, 0}}, false, true, 11},
		"slightly late":               {[]memberReports{{"a", 0, 90}, {"b", 0, 90}, {"c", 0, 90}}, true, true, 1},
		"resuming after a pause":      {[]memberReports{{"a", 80, 90}, {"b", 80, 90}, {"c", 80, 90}}, true, false, 21},
		"false reports of a minority": {[]memberReports{{"a", 90, 90}, {"a", 90, 90}, {"a", 90, 90}, {"b", 0, 0}}, true, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			set := memberSet{members: map[uint64]*member{}, machineMemberCounts: map[string]int{}, hasCaughtUp: test.wasCaughtUp}
			for _, reports := range test.members {
				added := &member{machine: reports.machine}
				added.storeReport(&api.TreeReport{VerifiedPosition: reports.earlier})
				added.storeReport(&api.TreeReport{VerifiedPosition: reports.latest})
				set.addMember(added)
			}
			pages, next := set.skipDeliveredPages([]*page{{first: 1, last: 10}, {first: 11, last: 20}}, 1, 20)
			if next != test.expectedNext || len(pages) != int(21-next)/10 || set.hasCaughtUp != test.expectedCaughtUp {
				t.Errorf("got %d pages, next %d and hasCaughtUp %t; expected next %d and hasCaughtUp %t", len(pages), next, set.hasCaughtUp, test.expectedNext, test.expectedCaughtUp)
			}
		})
	}
}
