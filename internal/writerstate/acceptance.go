package writerstate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// maxSearchedTenures bounds the ended tenures below one broker that are searched for the key's entries. Each takes
	// at least 256 lookups, and a broker can add any number.
	maxSearchedTenures = 128
	// maxPins bounds the pins of one request or response.
	maxPins = 1000
)

// checkPins returns entry.CodeInvalidArgument unless pins are well-formed.
func checkPins(pins []*api.Pin) error {
	if len(pins) > maxPins || slices.ContainsFunc(pins, func(pin *api.Pin) bool { return len(pin.GetIssuer()) != len(entry.PublicKey{}) }) {
		return entry.Errorf(entry.CodeInvalidArgument, "pins has %d elements, expected at most %d, each with an issuer of 32 bytes", len(pins), maxPins)
	}
	return nil
}

// findAccepted reports for each held grant whether the key has accepted it. With isIncomplete, the country's
// shard did not answer, and a grant counts as accepted only if it would with any answer.
func (q *Query) findAccepted(history History) (_ []bool, isIncomplete bool, _ error) {
	if q.request.IgnoreAcceptance || len(q.request.Pins) == 0 && q.holdsOnlyUsedGrants(history) {
		return slices.Repeat([]bool{true}, len(q.held)), false, nil
	}
	evidence, err := q.collectConsent(history)
	if err != nil {
		return nil, false, err
	}
	isAccepted := evidence.findAccepted()
	if history.FetchCountryPins != nil {
		isAccepted, isIncomplete = evidence.applyCountryPins(isAccepted, history.FetchCountryPins)
	}
	isFirstUse := !evidence.isPinned && !slices.ContainsFunc(evidence.candidates, func(c *candidate) bool { return c.firstUse != 0 })
	hasLiveGrant, result := slices.ContainsFunc(q.held, q.allowsEntries), make([]bool, len(q.held))
	for i := range q.held {
		index, found := slices.BinarySearchFunc(evidence.candidates, q.held[i].GetAssignedAt(), func(c *candidate, position uint64) int { return cmp.Compare(c.assignedAt, position) })
		if !found {
			return nil, false, fmt.Errorf("the index lacks grant %d of key %s", q.held[i].Position, q.key)
		}
		result[i] = isAccepted[evidence.candidates[index]] || isFirstUse && !hasLiveGrant
	}
	return result, isIncomplete, nil
}

// ListPins returns the pins that the request's key has in this shard, with the present keys of their issuers. Those of listWildcardPins are first.
func (q *Query) ListPins(history History) (pins []*api.Pin, _ error) {
	evidence, err := q.collectConsent(history)
	if err != nil {
		return nil, err
	}
	pins = evidence.listWildcardPins()
	pinned, used := pinSet{}, evidence.listUsed()
	for accepted, isAccepted := range evidence.findAccepted() {
		// A pin matches a grant with any types and permissions.
		unrestricted := &entry.Grant{Subject: accepted.issued.subject, Permissions: entry.AllPermissions}
		if isAccepted && accepted.allowsEntries() && !hasReplacedSubject(unrestricted, used) {
			pinned.addCandidate(accepted)
		}
	}
	for _, subject := range slices.Sorted(maps.Keys(pinned)) {
		for _, key := range slices.SortedFunc(maps.Keys(pinned[subject].keys), entry.PublicKey.Compare) {
			pins = append(pins, &api.Pin{Issuer: key[:], Subject: subject})
		}
	}
	return pins[:min(len(pins), maxPins)], nil
}

// allowsEntries reports whether grant is live and not read-only.
func (q *Query) allowsEntries(grant verifier.Grant) bool {
	return grant.IsLive(q.timestamp) && !grant.Permissions.IsReadOnly()
}

// holdsOnlyUsedGrants reports whether each held grant is used, or has the subject of a live used one and one of its ancestors
// as its parent, or whether none is used or allows entries. A replica without history can then answer.
func (q *Query) holdsOnlyUsedGrants(history History) bool {
	isPinned, usedGrants := map[entry.Issuer]bool{}, map[uint64]bool{}
	for i := range q.held {
		if isUsed, _ := history.isUsed(&q.held[i]); isUsed { // collectConsent reports an error.
			usedGrants[q.held[i].Position] = true
			for _, issuer := range q.held[i].Issuers {
				pin := entry.Issuer{Grant: issuer.Grant, Subject: q.held[i].Subject}
				isPinned[pin] = isPinned[pin] || q.held[i].IsLive(q.timestamp)
			}
		}
	}
	return !slices.ContainsFunc(q.held, func(grant verifier.Grant) bool {
		return !usedGrants[grant.Position] && !isPinned[entry.Issuer{Grant: grant.Parent, Subject: grant.Subject}] && (len(usedGrants) > 0 || q.allowsEntries(grant))
	})
}

func (q *Query) collectConsent(history History) (*consent, error) {
	tenures, err := history.listTenures(q.key, q.position)
	if err != nil {
		return nil, err
	}
	evidence := &consent{
		pins: q.request.Pins, isPinned: len(q.request.Pins) > 0, creatorGrant: max(q.inheritedCreator, entry.GenesisPosition),
	}
	held := map[uint64]*verifier.Grant{}
	for i := range q.held {
		held[q.held[i].GetAssignedAt()] = &q.held[i]
	}
	var searched []*candidate
	endedByBroker := map[uint64][]*candidate{}
	for _, source := range tenures {
		described, broker, err := q.describeTenure(history, source)
		if err != nil {
			return nil, err
		}
		grant := held[source.assignedAt]
		described.isLive, evidence.candidates = grant != nil && grant.IsLive(q.timestamp), append(evidence.candidates, described)
		if grant != nil || source.grant == q.request.PreviousGrant {
			searched = append(searched, described)
		} else {
			endedByBroker[broker] = append(endedByBroker[broker], described)
		}
	}
	for _, ended := range endedByBroker {
		if len(ended) > maxSearchedTenures {
			ended = slices.Delete(ended, maxSearchedTenures/2, len(ended)-maxSearchedTenures/2)
		}
		searched = append(searched, ended...)
	}
	for i := 0; i < len(searched) && err == nil && !evidence.isPinned; i++ {
		searched[i].usage, err = history.findUsage(searched[i].tenure, held[searched[i].assignedAt])
	}
	return evidence, err
}

// describeTenure also returns the grant's ancestor two levels below the root keys, or else its parent.
func (q *Query) describeTenure(history History, source tenure) (_ *candidate, broker uint64, err error) {
	readAssignment := func(position uint64) (assigned assignment) {
		if err == nil {
			assigned, err = history.readAssignment(position)
		}
		return assigned
	}
	c := &candidate{
		tenure: source, assigned: readAssignment(source.assignedAt), issued: readAssignment(source.grant), issuers: newIssuerSet(), isInherited: source.assignedAt < q.openedAt,
	}
	c.issuers.keys[c.issued.signerKey] = true
	ancestors := []uint64{c.issued.signerGrant}
	for issuer := ancestors[0]; issuer != entry.RootGrant; issuer = ancestors[len(ancestors)-1] {
		assignedAt := issuer
		if rotations := history.Index.listRotations(issuer, 0, q.position); len(rotations) > 0 {
			assignedAt = rotations[len(rotations)-1]
		}
		c.issuers.grants[issuer], c.issuers.keys[readAssignment(assignedAt).key] = true, true
		ancestors = append(ancestors, readAssignment(issuer).signerGrant)
	}
	return c, ancestors[max(len(ancestors)-3, 0)], err
}
