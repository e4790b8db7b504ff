package entry

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// KindHoldRule is the kind of the entry that starts the hold rule in a shard whose genesis lacks it.
const KindHoldRule Kind = 17

// MaxHoldRuleGrants limits HoldRule.Grants.
const MaxHoldRuleGrants = 1 << 16

// HoldRule starts the hold rule: from its position on, only a grant with PermissionHold places or releases a customs hold.
// The root keys sign it, and a shard accepts one.
type HoldRule struct {
	// Grants get PermissionHold. They are in strictly ascending order, and include the issuers of each.
	Grants []uint64 `json:"grants"`
}

// NamesGrant reports whether Grants has position.
func (r *HoldRule) NamesGrant(position uint64) bool {
	_, found := slices.BinarySearch(r.Grants, position)
	return found
}

func (r *HoldRule) appendEncoding(buffer []byte) []byte {
	return codec.AppendList(buffer, r.Grants, binary.AppendUvarint)
}

func readHoldRule(reader *codec.Reader) *HoldRule {
	return &HoldRule{Grants: codec.ReadList(reader, MaxHoldRuleGrants, (*codec.Reader).ReadUvarint)}
}

func (r *HoldRule) validate() error {
	if !isStrictlyAscending(r.Grants, cmp.Compare) || r.NamesGrant(RootGrant) {
		return newMalformedError("the grants of a hold rule are not above 0 and in strictly ascending order")
	}
	return validateCount("hold rule grant", len(r.Grants), 0, MaxHoldRuleGrants)
}

// StartHoldRule records in s, the state of the root keys, that the entry at position has started the hold rule.
func (s *GrantState) StartHoldRule(position uint64) {
	s.HoldRulePosition, s.Permissions = position, s.Permissions|PermissionHold
}

// startHoldRule is the change that encodes Genesis.HasHoldRule. It is valid nowhere else.
type startHoldRule struct{}

const changeStartHoldRule = 18

func (startHoldRule) appendEncoding(buffer []byte) []byte { return append(buffer, changeStartHoldRule) }

func (startHoldRule) validate() error {
	return newMalformedError("change type %d must be the last change of a genesis, or precede a last one of type %d", changeStartHoldRule, changeProveFacts)
}

// usesHoldRule reports whether e, or the record that it inherits, starts the hold rule.
func (e *Entry) usesHoldRule() bool {
	if e.Inherit != nil && e.Inherit.End != nil {
		return e.Inherit.End.HoldRuleIndex != 0
	}
	e = e.GetAuthorityEntry()
	return e.HoldRule != nil || e.Genesis != nil && e.Genesis.HasHoldRule
}
