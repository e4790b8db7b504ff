package audit

import (
	"cmp"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// PolicyErasure describes what the audited tombstones erased under one retention policy.
type PolicyErasure struct {
	PolicyPosition uint64                `json:"policy_position"`
	EraseAfter     entry.RetentionPeriod `json:"erase_after_seconds"`
	// EventCount events were erased, from FirstPosition to LastPosition.
	EventCount    uint64 `json:"event_count"`
	FirstPosition uint64 `json:"first_position,omitempty"`
	LastPosition  uint64 `json:"last_position,omitempty"`
}

// countRetention takes an accepted entry, and the retention state after it.
func (f *Findings) countRetention(e *entry.Entry, state *verifier.Verifier) {
	if e.Kind != entry.KindRetention && !e.IsRetentionTombstone() {
		return
	}
	policy := state.GetRetention()
	erasure := PolicyErasure{PolicyPosition: policy.PolicyPosition, EraseAfter: policy.EraseAfter}
	if f.addPolicyErasure(erasure); e.Tombstone == nil {
		return
	}
	var previous entry.Target
	for _, target := range e.Tombstone.Targets {
		// A hold reference repeats the position and index of the target before it.
		if target.Position != previous.Position || target.Index != previous.Index {
			erasure.EventCount, erasure.FirstPosition, erasure.LastPosition = 1, target.Position, target.Position
			f.addPolicyErasure(erasure)
		}
		previous = target
	}
}

// addPolicyErasure takes an erasure under the last policy of f.Retention, or under a later one.
func (f *Findings) addPolicyErasure(added PolicyErasure) {
	if len(f.Retention) == 0 || f.Retention[len(f.Retention)-1].PolicyPosition != added.PolicyPosition {
		f.Retention = append(f.Retention, added)
	} else if sum := &f.Retention[len(f.Retention)-1]; added.EventCount > 0 {
		sum.EventCount += added.EventCount
		sum.FirstPosition, sum.LastPosition = min(cmp.Or(sum.FirstPosition, added.FirstPosition), added.FirstPosition), max(sum.LastPosition, added.LastPosition)
	}
}
