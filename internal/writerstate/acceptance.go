package writerstate

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxSearchedTenures bounds the ended tenures of a key that are searched for its entries. Each takes at least
// 256 lookups, and anyone who may delegate can add any number.
const maxSearchedTenures = 128

// trustedAssigners are those who already control a grant that the key has used, and so gain nothing
// by assigning it another.
type trustedAssigners struct {
	grants map[uint64]bool
	keys   map[entry.PublicKey]bool
}

func (q *Query) newTrustedAssigners() *trustedAssigners {
	return &trustedAssigners{grants: map[uint64]bool{entry.RootGrant: true}, keys: map[entry.PublicKey]bool{q.key: true}}
}

func (t *trustedAssigners) containsSigner(assigned assignment) bool {
	return t.grants[assigned.signerGrant] || t.keys[assigned.signerKey]
}

// assignedTenure describes a tenure by the log alone, so that no checkpoint changes it.
type assignedTenure struct {
	tenure
	usage
	// assigned gave the grant to the key, and issued created it.
	assigned, issued assignment
	trusted          *trustedAssigners
	// endPosition is that of the rotation or revocation that ended the tenure, or math.MaxUint64.
	endPosition uint64
	// held is nil if the state has no such grant of the key.
	held *verifier.Grant
}

// hasEndedBefore reports whether t had ended when other began.
func (t *assignedTenure) hasEndedBefore(other *assignedTenure) bool {
	return t.endPosition < other.assignedAt || (t.issued.expiresAt != 0 && t.issued.expiresAt <= other.assigned.timestamp)
}

// findAccepted reports for each held grant whether the key has accepted it. Anyone with a grant can
// issue or rotate one to any key, so only the key's signature under a grant shows its consent.
func (q *Query) findAccepted(history History) ([]bool, error) {
	if q.request.IgnoreAcceptance {
		return slices.Repeat([]bool{true}, len(q.held)), nil
	}
	if isAccepted, isComplete, err := q.findAcceptedByState(history); err != nil || isComplete {
		return isAccepted, err
	}
	tenures, err := q.describeTenures(history)
	if err != nil {
		return nil, err
	}
	used, err := q.findUsedTenures(history, tenures)
	if err != nil {
		return nil, err
	}
	held := slices.DeleteFunc(slices.Clone(tenures), func(t *assignedTenure) bool { return t.held == nil })
	if len(held) != len(q.held) {
		return nil, fmt.Errorf("the index has %d of the %d grants of key %s", len(held), len(q.held), q.key)
	}
	if used.latest == nil {
		return q.findUnambiguous(held, tenures), nil
	}
	isAccepted, mayContinueSubject := make([]bool, len(held)), used.isLatestKnown
	for i, candidate := range held {
		hasKnownAssigner := slices.ContainsFunc(used.tenures, candidate.isTrustedBy)
		if q.allowsEntries(q.held[i]) {
			isAccepted[i] = used.acceptsTenure(candidate)
			mayContinueSubject = mayContinueSubject && !hasKnownAssigner
		} else {
			isAccepted[i] = hasKnownAssigner
		}
	}
	// Another issuer may continue a subject whose grants have ended without a renewal, as when a scanner changes brokers.
	for i := range held {
		isAccepted[i] = isAccepted[i] || (mayContinueSubject && q.held[i].Subject == used.latest.issued.subject)
	}
	return isAccepted, nil
}

// findAcceptedByState accepts the used grants and those that renewed them before they ended. No past tenure can
// change that, so a replica without history can answer. isComplete reports that no other grant allows entries.
func (q *Query) findAcceptedByState(history History) (isAccepted []bool, isComplete bool, err error) {
	isUsed := make([]bool, len(q.held))
	for i := 0; i < len(q.held) && err == nil; i++ {
		isUsed[i], err = history.isUsed(&q.held[i])
	}
	if err != nil || !slices.Contains(isUsed, false) {
		return isUsed, true, err
	}
	if !slices.Contains(isUsed, true) {
		return slices.Repeat([]bool{true}, len(q.held)), !slices.ContainsFunc(q.held, q.allowsEntries), nil
	}
	assignments := make([]assignment, len(q.held))
	for i := range q.held {
		if assignments[i], err = q.findAssignment(history, &q.held[i]); err != nil {
			return nil, false, err
		}
	}
	isAccepted = slices.Clone(isUsed)
	for usedIndex := range q.held {
		if !isUsed[usedIndex] {
			continue
		}
		used, trusted := &q.held[usedIndex], q.newTrustedAssigners()
		trusted.grants[used.Position], trusted.keys[assignments[usedIndex].signerKey] = true, true
		for _, issuer := range used.Issuers {
			trusted.grants[issuer.Grant], trusted.keys[q.ancestors[issuer.Grant].PublicKey] = true, true
		}
		for i := range q.held {
			switch grant := &q.held[i]; {
			case isAccepted[i] || !trusted.containsSigner(assignments[i]):
			case !q.allowsEntries(*grant) || (grant.Subject == used.Subject && used.IsLive(q.timestamp)):
				isAccepted[i] = true
			case grant.Subject == used.Subject && (used.RevokedAt == 0 || used.RevokedAt > grant.GetAssignedAt()):
				assigned, err := history.readAssignment(grant.GetAssignedAt())
				if err != nil {
					return nil, false, err
				}
				isAccepted[i] = !used.IsExpired(assigned.timestamp)
			}
		}
	}
	for i := range q.held {
		if !isAccepted[i] && q.allowsEntries(q.held[i]) {
			return nil, false, nil
		}
	}
	return isAccepted, true, nil
}

// allowsEntries reports whether grant is live and has another permission than read.
func (q *Query) allowsEntries(grant verifier.Grant) bool {
	return grant.IsLive(q.timestamp) && grant.Permissions != entry.PermissionRead
}

// describeTenures returns the key's present and past tenures without their usage, in the order of their assignment.
func (q *Query) describeTenures(history History) ([]*assignedTenure, error) {
	tenures, err := history.listTenures(q.key, q.position)
	readAssignment := func(position uint64) (assigned assignment) {
		if err == nil {
			assigned, err = history.readAssignment(position)
		}
		return assigned
	}
	heldByAssignment := map[uint64]*verifier.Grant{}
	for i := range q.held {
		heldByAssignment[q.held[i].GetAssignedAt()] = &q.held[i]
	}
	described := make([]*assignedTenure, len(tenures))
	for i, source := range tenures {
		t := &assignedTenure{
			tenure: source, assigned: readAssignment(source.assignedAt), issued: readAssignment(source.grant), trusted: q.newTrustedAssigners(),
			endPosition: min(source.getEnd(), history.Index.getRevocation(source.grant)), held: heldByAssignment[source.assignedAt],
		}
		described[i], t.trusted.grants[t.grant], t.trusted.keys[t.assigned.signerKey] = t, true, true
		for issuer := t.issued.signerGrant; issuer != entry.RootGrant; issuer = readAssignment(issuer).signerGrant {
			assignedAt := issuer
			if rotations := history.Index.listRotations(issuer, 0, q.position); len(rotations) > 0 {
				assignedAt = rotations[len(rotations)-1]
			}
			t.trusted.grants[issuer], t.trusted.keys[readAssignment(assignedAt).key] = true, true
			t.endPosition = min(t.endPosition, history.Index.getRevocation(issuer))
		}
	}
	return described, err
}

// findUsedTenures sets the usage of the held tenures, of the request's previous grant, and of the first and last
// maxSearchedTenures/2 of the others.
func (q *Query) findUsedTenures(history History, tenures []*assignedTenure) (_ *usedTenures, err error) {
	var omitted []*assignedTenure
	isOmitted := map[*assignedTenure]bool{}
	past := slices.DeleteFunc(slices.Clone(tenures), func(t *assignedTenure) bool { return t.held != nil || t.grant == q.request.PreviousGrant })
	if len(past) > maxSearchedTenures {
		omitted = past[maxSearchedTenures/2 : len(past)-maxSearchedTenures/2]
	}
	for _, t := range omitted {
		isOmitted[t] = true
	}
	for _, t := range tenures {
		if !isOmitted[t] {
			if t.usage, err = history.findUsage(t.tenure, t.held); err != nil {
				return nil, err
			}
		}
	}
	used := newUsedTenures(tenures)
	used.isLatestKnown = used.latest != nil && (len(omitted) == 0 || omitted[len(omitted)-1].assignedAt < used.latest.lastPosition)
	return used, nil
}

// findUnambiguous reports for each held grant whether the key would accept it whichever of its present and
// past grants its holder had asked for. At least one held grant must allow entries.
func (q *Query) findUnambiguous(held, tenures []*assignedTenure) []bool {
	firstIndex := slices.IndexFunc(q.held, q.allowsEntries)
	first, needsSameSubject := &q.held[firstIndex], false
	common := &trustedAssigners{grants: maps.Clone(held[firstIndex].trusted.grants), keys: maps.Clone(held[firstIndex].trusted.keys)}
	// One grant may trust first's signer by key and another by grant, and then common contains neither.
	isFirstTrusted := true
	// Nothing depends on the choice between first and an equivalent grant: one with its subject that has ended, or has its parent.
	intersectAssigners := func(trusted *trustedAssigners, isEquivalent bool) {
		if isEquivalent && !trusted.containsSigner(held[firstIndex].assigned) {
			needsSameSubject = true
			return
		}
		isFirstTrusted = isFirstTrusted && trusted.containsSigner(held[firstIndex].assigned)
		maps.DeleteFunc(common.grants, func(grant uint64, _ bool) bool { return !trusted.grants[grant] })
		maps.DeleteFunc(common.keys, func(key entry.PublicKey, _ bool) bool { return !trusted.keys[key] })
	}
	hasOneSubject := true
	for _, t := range tenures {
		if t.issued.permissions != entry.PermissionRead {
			hasOneSubject = hasOneSubject && t.issued.subject == first.Subject
			intersectAssigners(t.trusted, t.issued.subject == first.Subject && (t.held == nil || t.held.Parent == first.Parent || !t.held.IsLive(q.timestamp)))
		}
	}
	// If the holder asked for first, a later grant with another subject would misattribute its entries.
	needsSameSubject = needsSameSubject || !common.containsSigner(held[firstIndex].assigned)
	isAccepted := make([]bool, len(q.held))
	for i := range q.held {
		isAccepted[i] = common.containsSigner(held[i].assigned) && (!needsSameSubject || q.held[i].Subject == first.Subject)
		// The signer of a rotation chooses neither the subject nor the issuer.
		isAccepted[i] = isAccepted[i] || (hasOneSubject && q.held[i].Subject == first.Subject && common.grants[q.held[i].Parent])
	}
	isAccepted[firstIndex] = isAccepted[firstIndex] || (hasOneSubject && isFirstTrusted)
	return isAccepted
}

// findAssignment returns the signer of the entry that gave grant its present key.
func (q *Query) findAssignment(history History, grant *verifier.Grant) (assignment, error) {
	// The present key of a rotated parent proves nothing: its holder can rotate it to any key.
	if parent := q.ancestors[grant.Parent]; len(grant.Rotations) == 0 && len(parent.Rotations) == 0 {
		return assignment{signerKey: parent.PublicKey, signerGrant: grant.Parent}, nil
	}
	return history.readAssignment(grant.GetAssignedAt())
}
