package writerstate

import (
	"maps"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxSearchedTenures bounds the ended tenures of a key that are searched for its entries. Each takes up to
// 256 lookups, and anyone who may delegate can add any number.
const maxSearchedTenures = 128

// trustedAssigners are those who already control a grant that the key has used, and so gain nothing
// by assigning it another.
type trustedAssigners struct {
	grants map[uint64]bool
	keys   map[entry.PublicKey]bool
	// subjects are those of the used grants.
	subjects     map[string]bool
	hasLiveGrant bool
}

func (q *Query) newTrustedAssigners() *trustedAssigners {
	return &trustedAssigners{grants: map[uint64]bool{entry.RootGrant: true}, keys: map[entry.PublicKey]bool{q.key: true}, subjects: map[string]bool{}}
}

func (t *trustedAssigners) containsSigner(assigned assignment) bool {
	return t.grants[assigned.signerGrant] || t.keys[assigned.signerKey]
}

// findAccepted reports for each held grant whether the key has accepted it. Anyone with a grant can
// issue or rotate one to any key, so only the key's signature under a grant shows its consent.
func (q *Query) findAccepted(history History) ([]bool, error) {
	all := slices.Repeat([]bool{true}, len(q.held))
	if q.request.IgnoreAcceptance {
		return all, nil
	}
	isUsed := make([]bool, len(q.held))
	var err error
	for i := 0; i < len(q.held) && err == nil; i++ {
		isUsed[i], err = history.isUsed(&q.held[i])
	}
	if err != nil || !slices.Contains(isUsed, false) {
		return all, err
	}
	trusted, previous := q.newTrustedAssigners(), q.request.PreviousGrant
	if previous <= q.position && !slices.ContainsFunc(q.held, func(grant verifier.Grant) bool { return grant.Position == previous }) {
		_, err = trusted.addPrunedGrant(history, previous)
	}
	assignments := make([]assignment, len(q.held))
	for i := 0; i < len(q.held) && err == nil; i++ {
		if assignments[i], err = q.findAssignment(history, &q.held[i]); isUsed[i] {
			q.addUsedGrant(trusted, &q.held[i], assignments[i])
		}
	}
	switch {
	case err != nil:
		return nil, err
	case len(trusted.subjects) > 0:
		return q.findTrustedByAllTenures(history, trusted, assignments)
	case !slices.ContainsFunc(q.held, q.allowsEntries):
		return all, nil
	}
	return q.findAcceptedByHistory(history, assignments)
}

// allowsEntries reports whether grant is live and has another permission than read.
func (q *Query) allowsEntries(grant verifier.Grant) bool {
	return grant.IsLive(q.timestamp) && grant.Permissions != entry.PermissionRead
}

// findTrusted is findAccepted for a key that has used a grant. assignments has that of each held grant.
func (q *Query) findTrusted(history History, trusted *trustedAssigners, assignments []assignment) ([]bool, error) {
	isAccepted, hasLiveGrant := make([]bool, len(q.held)), trusted.hasLiveGrant
	getTenuresBySubject := sync.OnceValues(func() (map[string][]subjectTenure, error) { return q.groupTenures(history, trusted.subjects) })
	for i := range q.held {
		isAccepted[i] = trusted.containsSigner(assignments[i])
		if isAccepted[i] && q.allowsEntries(q.held[i]) && !trusted.subjects[q.held[i].Subject] {
			tenures, err := getTenuresBySubject()
			if err == nil {
				isAccepted[i], err = history.allowsNewSubject(tenures, assignments[i])
			}
			if err != nil {
				return nil, err
			}
		}
		hasLiveGrant = hasLiveGrant || (isAccepted[i] && q.allowsEntries(q.held[i]))
	}
	// Another issuer may continue a subject whose grants have ended without a renewal, as when a scanner changes brokers.
	for i := range q.held {
		isAccepted[i] = isAccepted[i] || (!hasLiveGrant && trusted.subjects[q.held[i].Subject])
	}
	return isAccepted, nil
}

// findTrustedByAllTenures is findTrusted that adds the key's past tenures to trusted if they can change the result.
func (q *Query) findTrustedByAllTenures(history History, trusted *trustedAssigners, assignments []assignment) ([]bool, error) {
	isAccepted, err := q.findTrusted(history, trusted, assignments)
	hasUnrelatedGrant := false
	for i := range isAccepted {
		hasUnrelatedGrant = hasUnrelatedGrant || (q.allowsEntries(q.held[i]) && (!isAccepted[i] || !trusted.containsSigner(assignments[i])))
	}
	if !hasUnrelatedGrant {
		return isAccepted, err
	}
	past, err := q.listPastTenures(history)
	if err == nil {
		err = q.addUsedTenures(history, trusted, past)
	}
	if err != nil {
		return nil, err
	}
	return q.findTrusted(history, trusted, assignments)
}

// findAcceptedByHistory is findAccepted for a key that has used none of the grants that it holds.
func (q *Query) findAcceptedByHistory(history History, assignments []assignment) ([]bool, error) {
	past, err := q.listPastTenures(history)
	if err != nil {
		return nil, err
	}
	isUnambiguous, err := q.findUnambiguous(history, assignments, past)
	if err != nil || !slices.Contains(isUnambiguous, false) {
		return isUnambiguous, err
	}
	trusted := q.newTrustedAssigners()
	// The issuer of an omitted tenure may have renewed it, so no other issuer may continue a subject.
	trusted.hasLiveGrant = len(past) > maxSearchedTenures
	if err := q.addUsedTenures(history, trusted, past); err != nil {
		return nil, err
	}
	if len(trusted.subjects) == 0 {
		return isUnambiguous, nil
	}
	return q.findTrusted(history, trusted, assignments)
}

// listPastTenures returns the key's tenures that a rotation or a checkpoint has ended.
func (q *Query) listPastTenures(history History) ([]tenure, error) {
	tenures, err := history.listTenures(q.key, q.position)
	isHeld := map[uint64]bool{}
	for i := range q.held {
		isHeld[q.held[i].GetAssignedAt()] = true
	}
	return slices.DeleteFunc(tenures, func(held tenure) bool { return isHeld[held.assignedAt] }), err
}

// addUsedTenures adds to trusted each tenure in which the key has signed, among the first and last maxSearchedTenures/2 of past.
func (q *Query) addUsedTenures(history History, trusted *trustedAssigners, past []tenure) error {
	if len(past) > maxSearchedTenures {
		past = slices.Delete(past, maxSearchedTenures/2, len(past)-maxSearchedTenures/2)
	}
	for _, ended := range past {
		wasUsed, err := history.wasUsed(ended)
		if wasUsed {
			_, err = q.addTenure(history, trusted, ended)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findUnambiguous reports for each held grant whether the key would accept it whichever of its present and
// past grants its holder had asked for. At least one held grant must allow entries.
func (q *Query) findUnambiguous(history History, assignments []assignment, past []tenure) ([]bool, error) {
	firstIndex := slices.IndexFunc(q.held, q.allowsEntries)
	first, common, needsSameSubject := &q.held[firstIndex], q.newTrustedAssigners(), false
	q.addUsedGrant(common, first, assignments[firstIndex])
	// One grant may trust first's signer by key and another by grant, and then common contains neither.
	isFirstTrusted := true
	// Nothing depends on the choice between first and an equivalent grant: one with its subject that has ended, or has its parent.
	intersectAssigners := func(trusted *trustedAssigners, isEquivalent bool) {
		if isEquivalent && !trusted.containsSigner(assignments[firstIndex]) {
			needsSameSubject = true
			return
		}
		isFirstTrusted = isFirstTrusted && trusted.containsSigner(assignments[firstIndex])
		maps.DeleteFunc(common.grants, func(grant uint64, _ bool) bool { return !trusted.grants[grant] })
		maps.DeleteFunc(common.keys, func(key entry.PublicKey, _ bool) bool { return !trusted.keys[key] })
	}
	hasOneSubject := true
	for i := range q.held {
		if grant := &q.held[i]; grant.Permissions != entry.PermissionRead {
			hasOneSubject = hasOneSubject && grant.Subject == first.Subject
			trusted := q.newTrustedAssigners()
			q.addUsedGrant(trusted, grant, assignments[i])
			intersectAssigners(trusted, grant.Subject == first.Subject && (grant.Parent == first.Parent || !grant.IsLive(q.timestamp)))
		}
	}
	for _, ended := range past {
		trusted := q.newTrustedAssigners()
		issued, err := q.addTenure(history, trusted, ended)
		if err != nil {
			return nil, err
		}
		if issued.permissions != entry.PermissionRead {
			hasOneSubject = hasOneSubject && issued.subject == first.Subject
			intersectAssigners(trusted, issued.subject == first.Subject)
		}
	}
	// If the holder asked for first, a later grant with another subject would misattribute its entries.
	needsSameSubject = needsSameSubject || !common.containsSigner(assignments[firstIndex])
	isAccepted := make([]bool, len(q.held))
	for i := range q.held {
		isAccepted[i] = common.containsSigner(assignments[i]) && (!needsSameSubject || q.held[i].Subject == first.Subject)
		// The signer of a rotation chooses neither the subject nor the issuer.
		isAccepted[i] = isAccepted[i] || (hasOneSubject && q.held[i].Subject == first.Subject && common.grants[q.held[i].Parent])
	}
	isAccepted[firstIndex] = isAccepted[firstIndex] || (hasOneSubject && isFirstTrusted)
	return isAccepted, nil
}

// findAssignment returns the signer of the entry that gave grant its present key.
func (q *Query) findAssignment(history History, grant *verifier.Grant) (assignment, error) {
	// The present key of a rotated parent proves nothing: its holder can rotate it to any key.
	if parent := q.ancestors[grant.Parent]; len(grant.Rotations) == 0 && len(parent.Rotations) == 0 {
		return assignment{signerKey: parent.PublicKey, signerGrant: grant.Parent}, nil
	}
	return history.readAssignment(grant.GetAssignedAt())
}

func (q *Query) addUsedGrant(trusted *trustedAssigners, grant *verifier.Grant, assigned assignment) {
	trusted.grants[grant.Position], trusted.subjects[grant.Subject], trusted.keys[assigned.signerKey] = true, true, true
	trusted.hasLiveGrant = trusted.hasLiveGrant || grant.IsLive(q.timestamp)
	for _, issuer := range grant.Issuers {
		trusted.grants[issuer.Grant], trusted.keys[q.ancestors[issuer.Grant].PublicKey] = true, true
	}
}

// addTenure is addUsedGrant for a grant that the key no longer holds. It returns the assignment that issued the grant.
func (q *Query) addTenure(history History, trusted *trustedAssigners, ended tenure) (assignment, error) {
	assigned, err := history.readAssignment(ended.assignedAt)
	if err != nil {
		return assignment{}, err
	}
	trusted.grants[ended.grant], trusted.keys[assigned.signerKey] = true, true
	issuers, err := trusted.addPrunedGrant(history, ended.grant)
	if err != nil {
		return assignment{}, err
	}
	for _, issuer := range issuers {
		if rotations := history.Index.listRotations(issuer, 0, q.position); len(rotations) > 0 {
			latest, err := history.readAssignment(rotations[len(rotations)-1])
			if err != nil {
				return assignment{}, err
			}
			trusted.keys[latest.key] = true
		}
	}
	return history.readAssignment(ended.grant)
}

// addPrunedGrant is addUsedGrant for the grant at position, by the entries that issued it and its ancestors.
// It returns the positions of the ancestors.
func (t *trustedAssigners) addPrunedGrant(history History, position uint64) (issuers []uint64, _ error) {
	for first := position; position != entry.RootGrant; {
		assigned, err := history.readAssignment(position)
		if err != nil || assigned.subject == "" || assigned.signerGrant >= position {
			return issuers, err
		}
		if position == first {
			t.subjects[assigned.subject] = true
		}
		position, issuers = assigned.signerGrant, append(issuers, assigned.signerGrant)
		t.grants[position], t.keys[assigned.signerKey] = true, true
	}
	return issuers, nil
}
