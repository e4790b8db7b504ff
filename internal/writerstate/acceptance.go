package writerstate

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// trustedAssigners are those who already control a grant that the key has used, and so gain nothing
// by assigning it another.
type trustedAssigners struct {
	grants map[uint64]bool
	keys   map[entry.PublicKey]bool
	// subjects are those of the used grants.
	subjects     map[string]bool
	hasLiveGrant bool
}

// findAccepted reports for each held grant whether the key has accepted it. Anyone with a grant can
// issue or rotate one to any key, so only the key's signature under a grant shows its consent.
// A key that has used no grant accepts all.
func (q *Query) findAccepted(history History) ([]bool, error) {
	all := slices.Repeat([]bool{true}, len(q.held))
	previous := q.request.PreviousGrant
	if previous > q.position || slices.ContainsFunc(q.held, func(grant verifier.Grant) bool { return grant.Position == previous }) {
		previous = 0
	}
	if len(q.held) == 0 || (len(q.held) == 1 && previous == 0) {
		return all, nil
	}
	trusted := trustedAssigners{grants: map[uint64]bool{entry.RootGrant: true}, keys: map[entry.PublicKey]bool{q.key: true}, subjects: map[string]bool{}}
	err := trusted.addPrunedGrant(history, previous)
	isAccepted := make([]bool, len(q.held))
	for i := 0; i < len(q.held) && err == nil; i++ {
		if isAccepted[i], err = history.isUsed(&q.held[i]); isAccepted[i] {
			err = q.addUsedGrant(history, &trusted, &q.held[i])
		}
	}
	if len(trusted.subjects) == 0 {
		return all, err
	}
	for i := 0; i < len(q.held) && err == nil; i++ {
		var assigned assignment
		assigned, err = q.findAssignment(history, &q.held[i])
		isAccepted[i] = isAccepted[i] || trusted.grants[assigned.signerGrant] || trusted.keys[assigned.signerKey]
		if isAccepted[i] && q.held[i].IsLive(q.timestamp) && q.held[i].Permissions != entry.PermissionRead {
			trusted.hasLiveGrant = true
		}
	}
	// Another issuer may continue a subject whose grants have ended without a renewal, as when a scanner changes brokers.
	for i := range q.held {
		isAccepted[i] = isAccepted[i] || (!trusted.hasLiveGrant && trusted.subjects[q.held[i].Subject])
	}
	return isAccepted, err
}

// findAssignment returns the signer of the entry that gave grant its present key.
func (q *Query) findAssignment(history History, grant *verifier.Grant) (assignment, error) {
	// The present key of a rotated parent proves nothing: its holder can rotate it to any key.
	if parent := q.ancestors[grant.Parent]; len(grant.Rotations) == 0 && len(parent.Rotations) == 0 {
		return assignment{signerKey: parent.PublicKey, signerGrant: grant.Parent}, nil
	}
	return history.readAssignment(grant.GetAssignedAt())
}

func (q *Query) addUsedGrant(history History, trusted *trustedAssigners, grant *verifier.Grant) error {
	trusted.grants[grant.Position], trusted.subjects[grant.Subject] = true, true
	trusted.hasLiveGrant = trusted.hasLiveGrant || grant.IsLive(q.timestamp)
	for _, issuer := range grant.Issuers {
		trusted.grants[issuer.Grant], trusted.keys[q.ancestors[issuer.Grant].PublicKey] = true, true
	}
	assigned, err := q.findAssignment(history, grant)
	trusted.keys[assigned.signerKey] = true
	return err
}

// addPrunedGrant is addUsedGrant for the grant at position, by the entries that issued it and its ancestors.
func (t *trustedAssigners) addPrunedGrant(history History, position uint64) error {
	for first := position; position != entry.RootGrant; {
		assigned, err := history.readAssignment(position)
		if err != nil || assigned.subject == "" || assigned.signerGrant >= position {
			return err
		}
		if position == first {
			t.subjects[assigned.subject] = true
		}
		position = assigned.signerGrant
		t.grants[position], t.keys[assigned.signerKey] = true, true
	}
	return nil
}
