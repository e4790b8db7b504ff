package migration

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// This file plans the replacement of a shard's flattened copies. It performs no I/O.
//
// An *original* is a flattened copy or one of its descendants. Its *replacement* is an equal grant, whose parent is the
// operator's grant or the replacement of the original's parent. A replacement is issued to a *staging key*, and then
// *activated* by a rotation to the original's holder. Only the operator's key derives the staging key of an original.
// That key links the two grants in the log, and signs the replacements of the original's children.
//
// planStep returns the first of these steps that has entries:
//  1. Revoke each replacement whose original has ended, unless the revocation of step 5 ended it after the activation.
//  2. Revoke each original that a revocation has missed.
//  3. Issue the missing replacements.
//  4. Rotate each replacement to its original's present key.
//  5. Revoke the flattened copies, which ends their descendants.
//
// Invariants:
//  1. A step depends only on the log, so a run can stop or fail after any entry.
//  2. The holder of an original that nobody else ends always has the original or its replacement.
//  3. Once no step is left, no flattened copy is live. Nor is a replacement whose original had ended or was missed before
//     the activation, and none has a key that its original has lost.

// EndedGrant is a flattened copy, or a descendant of one, that the migration has ended.
type EndedGrant struct {
	Position  uint64          `json:"position"`
	Subject   string          `json:"subject"`
	PublicKey entry.PublicKey `json:"public_key"`
	// Replacement is the position of the holder's other grant. It is 0 if a revocation had missed the grant,
	// or if its holder had not accepted it.
	Replacement uint64 `json:"replacement,omitempty"`
	// IsAdopted is true if the replacement is a new grant from the operator. It outlasts the revocation of the former broker.
	IsAdopted bool `json:"adopted"`
}

// copyFacts is what one step depends on. The caller reads isMissed before state, and history up to the position of state.
type copyFacts struct {
	state   *verifier.Verifier
	history keyhistory.History
	// isMissed has the positions of the grants that a revocation was meant to end.
	isMissed map[uint64]bool
	// isAccepted reports whether the holder of a live grant signs under it without `chainlog accept`.
	isAccepted func(*verifier.Grant) bool
}

// copyStep has entries for the operator's key to sign, or else encodings that staging keys have signed.
type copyStep struct {
	entries []entry.Entry
	signed  [][]byte
	// originals are all those of the operator, as if the step were the last.
	originals []EndedGrant
	// adoptions are the flattened copies that lack a replacement and need one from the operator, whichever step this is.
	adoptions []EndedGrant
	// foreignCopies are the positions of the live flattened copies that another operator has issued.
	foreignCopies []uint64
}

// copyPlanner plans the steps of one shard.
type copyPlanner struct {
	operator       *entry.Signer
	shardID        entry.Hash
	stagingSigners map[uint64]*entry.Signer
}

func newCopyPlanner(operator *entry.Signer, shardID entry.Hash) *copyPlanner {
	return &copyPlanner{operator: operator, shardID: shardID, stagingSigners: map[uint64]*entry.Signer{}}
}

func (p *copyPlanner) getStagingSigner(originalPosition uint64) *entry.Signer {
	if p.stagingSigners[originalPosition] == nil {
		input := slices.Concat([]byte("chainlog staging key\x00"), p.operator.GetPrivateKey().Seed(), p.shardID[:])
		seed := sha256.Sum256(binary.BigEndian.AppendUint64(input, originalPosition))
		p.stagingSigners[originalPosition] = entry.NewSigner(ed25519.NewKeyFromSeed(seed[:]))
	}
	return p.stagingSigners[originalPosition]
}

// original is a live or ended original.
type original struct {
	*keyhistory.Grant
	position uint64
	// parent is nil for a flattened copy. top is the flattened copy at or above the original.
	parent, top *original
	// live is nil once the original has ended.
	live         *verifier.Grant
	hasLiveChild bool
	// isMissed is also true below a missed original.
	isMissed bool
	// replacement is the first live one, and duplicates are those of a concurrent run.
	replacement *verifier.Grant
	duplicates  []*verifier.Grant
}

// listOriginals returns the operator's flattened copies that are live or have a live replacement, and their descendants.
// A parent precedes its children.
func (p *copyPlanner) listOriginals(facts copyFacts) (originals []*original, foreignCopies []uint64) {
	liveGrants, byFirstKey := map[uint64]*verifier.Grant{}, map[entry.PublicKey][]*verifier.Grant{}
	for _, grant := range facts.state.ListGrants() {
		if past := facts.history[grant.Position]; past != nil && grant.IsLive(facts.state.GetTimestamp()) {
			liveGrants[grant.Position], byFirstKey[past.Keys[0]] = &grant, append(byFirstKey[past.Keys[0]], &grant)
		}
	}
	isOperator := func(position uint64) bool {
		grant := liveGrants[position]
		return grant != nil && grant.Parent == entry.RootGrant && grant.PublicKey == p.operator.GetPublicKey()
	}
	byPosition := map[uint64]*original{}
	for _, position := range slices.Sorted(maps.Keys(facts.history)) {
		current := &original{Grant: facts.history[position], position: position, live: liveGrants[position], isMissed: facts.isMissed[position]}
		current.parent, current.top = byPosition[current.Parent], current
		isLiveCopy := current.live != nil && facts.state.GetRevocations().HasIssuerKeys(position)
		if parent := current.parent; parent != nil {
			current.top, current.isMissed, parent.hasLiveChild = parent.top, current.isMissed || parent.isMissed, parent.hasLiveChild || current.live != nil
		} else if !isOperator(current.Parent) {
			if isLiveCopy {
				foreignCopies = append(foreignCopies, position)
			}
			continue
		}
		// The log shows a staging key from its first use, and any broker can then issue a grant to it.
		for _, grant := range byFirstKey[p.getStagingSigner(position).GetPublicKey()] {
			switch parent := current.parent; {
			case parent == nil && !isOperator(grant.Parent), parent != nil && (parent.replacement == nil || parent.replacement.Position != grant.Parent):
			case current.replacement == nil:
				current.replacement = grant
			default:
				current.duplicates = append(current.duplicates, grant)
			}
		}
		if current.parent != nil || isLiveCopy || current.replacement != nil {
			originals, byPosition[position] = append(originals, current), current
		}
	}
	return originals, foreignCopies
}

func (p *copyPlanner) planStep(facts copyFacts) copyStep {
	originals, foreignCopies := p.listOriginals(facts)
	step := copyStep{foreignCopies: foreignCopies}
	var withdrawals, missedRevocations, grants, rotations, copyRevocations []entry.Entry
	var childGrants [][]byte
	childCounts := map[uint64]uint64{}
	for _, current := range originals {
		for _, duplicate := range current.duplicates {
			withdrawals = append(withdrawals, buildRevocation(duplicate.Position))
		}
		ended := EndedGrant{Position: current.position, Subject: current.Subject, PublicKey: current.getLastKey()}
		switch replacement := current.replacement; {
		case replacement != nil && !current.keepsReplacement(facts.state):
			withdrawals = append(withdrawals, buildRevocation(replacement.Position))
		case replacement != nil:
			ended.Replacement, ended.IsAdopted = replacement.Position, current.parent == nil
			if key := current.getLastKey(); replacement.PublicKey != key && (len(replacement.Rotations) == 0 || slices.Contains(current.Keys, replacement.PublicKey)) {
				rotations = append(rotations, entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: replacement.Position, PublicKey: key}})
			}
		case current.live == nil:
		case current.isMissed:
			if facts.isMissed[current.position] {
				missedRevocations = append(missedRevocations, buildRevocation(current.position))
			}
		default:
			if ended.Replacement = current.findEqualGrant(facts); ended.Replacement != 0 {
				break
			}
			switch issued, parent := p.buildReplacement(facts, current), current.parent; {
			case issued == nil:
			case parent == nil:
				grants, step.adoptions = append(grants, entry.Entry{Kind: entry.KindGrant, NewGrant: issued}), append(step.adoptions, ended)
			case parent.replacement == nil: // An earlier entry of this step issues it.
			case len(parent.replacement.Rotations) == 0:
				childCounts[parent.position]++
				childGrants = append(childGrants, p.signChildGrant(parent, childCounts[parent.position], issued))
			default: // The original is newer than the activation of its parent's replacement, which only its holder can use now.
				withdrawals = append(withdrawals, buildRevocation(parent.replacement.Position))
			}
		}
		if current.live != nil && current.parent == nil {
			copyRevocations = append(copyRevocations, buildRevocation(current.position))
		}
		if current.live != nil || current.hasEndedWithCopy(facts.state) {
			step.originals = append(step.originals, ended)
		}
	}
	for _, entries := range [][]entry.Entry{withdrawals, missedRevocations, grants} {
		if step.entries = entries; len(entries) > 0 {
			return step
		}
	}
	if step.signed = childGrants; len(childGrants) > 0 {
		return step
	}
	if step.entries = rotations; len(rotations) == 0 {
		step.entries = copyRevocations
	}
	return step
}

func buildRevocation(position uint64) entry.Entry {
	return entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: position}}
}

// buildReplacement returns nil if the live original needs none. A holder would accept a grant from the operator in place
// of one that it has not accepted, so the replacement of that has only the permission read, which needs no acceptance.
func (p *copyPlanner) buildReplacement(facts copyFacts, current *original) *entry.Grant {
	issued := current.live.Grant
	issued.PublicKey = p.getStagingSigner(current.position).GetPublicKey()
	isFromOperator := current.parent == nil && len(current.Keys) == 1
	if isFromOperator || current.hasLiveChild || facts.isAccepted(current.live) {
		return &issued
	}
	if issued.Permissions, issued.TypePrefixes, issued.Depth = issued.Permissions&entry.PermissionRead, nil, 0; issued.Permissions == 0 {
		return nil
	}
	return &issued
}

// signChildGrant returns the entry that issues child under the replacement of parent, as the number-th of this step.
func (p *copyPlanner) signChildGrant(parent *original, number uint64, child *entry.Grant) []byte {
	signed := entry.Entry{Kind: entry.KindGrant, Grant: parent.replacement.Position, Sequence: parent.replacement.GetStream(0).LastSequence + number, NewGrant: child}
	signed.Sign(p.shardID, p.getStagingSigner(parent.position))
	return signed.Encode()
}

func (o *original) getLastKey() entry.PublicKey { return o.Keys[len(o.Keys)-1] }

// hasEndedWithCopy reports whether the original was live until a revoke entry named its flattened copy.
func (o *original) hasEndedWithCopy(state *verifier.Verifier) bool {
	if grant, isFound := state.GetGrant(o.position); isFound {
		return grant.RevokedAt != 0 && grant.RevokedAt == o.top.RevokedAt
	}
	return o.top.RevokedAt != 0 && (o.parent == nil || o.RevokedAt == 0 && o.replacement != nil)
}

// keepsReplacement is the rule of step 1.
func (o *original) keepsReplacement(state *verifier.Verifier) bool {
	if o.live != nil {
		return !o.isMissed
	}
	rotations := o.replacement.Rotations
	return o.hasEndedWithCopy(state) && len(rotations) > 0 && rotations[0] < o.top.RevokedAt
}

// findEqualGrant returns the position of an accepted grant that makes a replacement of the live original redundant, or 0.
func (o *original) findEqualGrant(facts copyFacts) uint64 {
	if o.hasLiveChild {
		return 0
	}
	for _, other := range facts.state.ListGrantsOf(o.live.PublicKey) {
		if !other.IsLive(facts.state.GetTimestamp()) || other.Subject != o.Subject || o.live.CheckWithin(&other.Grant) != nil {
			continue
		}
		isEnding := false
		for position := other.Position; position != entry.RootGrant && !isEnding; position = facts.history[position].Parent {
			isEnding = facts.isMissed[position] || facts.state.GetRevocations().HasIssuerKeys(position)
		}
		if !isEnding && facts.isAccepted(&other) {
			return other.Position
		}
	}
	return 0
}
