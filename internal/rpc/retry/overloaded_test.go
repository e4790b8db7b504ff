package retry

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestNotLeaderDoesNotReplaceOverloaded(t *testing.T) {
	overloaded, notLeader := entry.Errorf(entry.CodeOverloaded, "from the leader"), entry.Errorf(entry.CodeNotLeader, "from a follower")
	for _, selected := range []*entry.Error{SelectFailure(overloaded, notLeader), SelectFailure(notLeader, overloaded)} {
		if selected.Code != entry.CodeOverloaded {
			t.Errorf("SelectFailure returned %v, expected %v", selected, overloaded)
		}
	}
}
