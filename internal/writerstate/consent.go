package writerstate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// issuerSet identifies signers by their grant or their key. It always contains the root keys.
type issuerSet struct {
	grants map[uint64]bool
	keys   map[entry.PublicKey]bool
}

func newIssuerSet() issuerSet {
	return issuerSet{grants: map[uint64]bool{entry.RootGrant: true}, keys: map[entry.PublicKey]bool{}}
}

// containsSigner uses the key that signed. The present key of its grant proves nothing, since a holder can rotate to any key.
func (s issuerSet) containsSigner(signed assignment) bool {
	return s.grants[signed.signerGrant] || s.keys[signed.signerKey]
}

// candidate is a tenure as the log alone describes it, so that no checkpoint changes a decision.
type candidate struct {
	tenure
	// assigned gave the grant to the key, and issued created it.
	assigned, issued assignment
	// issuers has the signer of issued, and the grant's ancestors with their present keys.
	issuers issuerSet
	usage
	isLive, isInherited bool
}

func (c *candidate) allowsEntries() bool { return !c.issued.permissions.IsReadOnly() }

func (c *candidate) isSelfIssued() bool { return c.issued.signerKey == c.assigned.key }

// pinSet has the issuers from which a key takes grants, by subject.
type pinSet map[string]issuerSet

func (p pinSet) getIssuers(subject string) issuerSet {
	if _, found := p[subject]; !found {
		p[subject] = newIssuerSet()
	}
	return p[subject]
}

func (p pinSet) addCandidate(accepted *candidate) {
	issuers := p.getIssuers(accepted.issued.subject)
	maps.Copy(issuers.grants, accepted.issuers.grants)
	maps.Copy(issuers.keys, accepted.issuers.keys)
}

// consent is everything that decides under which of its grants a key signs. Anyone with a grant can issue or rotate
// one to any key, so only a pin or the key's own signature shows that its holder asked for it.
type consent struct {
	// candidates are all the key's tenures, in the order of their assignment.
	candidates []*candidate
	// pins are those of the request, and those that the country's shard reports.
	pins []*api.Pin
	// isPinned reports that the request has pins. Nothing else then counts.
	isPinned     bool
	creatorGrant uint64
}

// findAccepted returns the candidates that the key accepts.
func (c *consent) findAccepted() map[*candidate]bool {
	isAccepted := c.findPinned()
	if c.isPinned {
		return isAccepted
	}
	used := c.listUsed()
	c.acceptUnambiguous(used, isAccepted)
	for _, current := range c.candidates {
		if len(used) > 0 {
			isAccepted[current] = isAccepted[current] && (current.firstUse != 0 || !hasReplacedSubject(current.issued.fields, used)) || isIssuerOfAll(current.assigned, used)
		} else if !current.allowsEntries() {
			isAccepted[current] = isAccepted[current] || c.candidates[0].issuers.containsSigner(current.issued)
		}
	}
	return isAccepted
}

// hasReplacedSubject reports whether those of used with the subject of current have all ended, and the key has
// begun after their last entry to use a grant from which current could take entries.
func hasReplacedSubject(current *entry.Grant, used []*candidate) bool {
	var lastUse uint64
	for _, other := range used {
		if other.issued.subject == current.Subject {
			if other.isLive {
				return false
			}
			lastUse = max(lastUse, other.lastUse)
		}
	}
	return lastUse != 0 && slices.ContainsFunc(used, func(other *candidate) bool {
		return other.firstUse > lastUse && allowCommonEntry(other.issued.fields, current)
	})
}

// allowCommonEntry reports whether first and second share an event type, or a permission other than append, hold and those to read.
func allowCommonEntry(first, second *entry.Grant) bool {
	if common := first.Permissions & second.Permissions &^ (entry.ReadPermissions | entry.PermissionHold); common != entry.PermissionAppend {
		return common != 0
	}
	return len(first.TypePrefixes) == 0 || slices.ContainsFunc(first.TypePrefixes, second.AllowsType) || slices.ContainsFunc(second.TypePrefixes, first.AllowsType)
}

// listUsed returns the candidates under which the key has signed, in the order of their first entries.
func (c *consent) listUsed() []*candidate {
	used := slices.DeleteFunc(slices.Clone(c.candidates), func(other *candidate) bool { return other.firstUse == 0 })
	slices.SortFunc(used, func(a, b *candidate) int { return cmp.Compare(a.firstUse, b.firstUse) })
	return used
}

// isIssuerOfAll reports whether the signer of assigned is an issuer of each of used, or of a later one that renewed it.
// A key that has had only one line of issuers takes any subject from them.
func isIssuerOfAll(assigned assignment, used []*candidate) bool {
	signers := []assignment{assigned}
	for _, other := range slices.Backward(used) {
		if !slices.ContainsFunc(signers, other.issuers.containsSigner) {
			return false
		}
		signers = append(signers, other.issued)
	}
	return true
}

// findPinned returns the candidates that match a pin, and their renewals. Unless c.isPinned, each used one is a pin.
func (c *consent) findPinned() map[*candidate]bool {
	pinned, isAccepted := pinSet{}, map[*candidate]bool{}
	for _, pin := range c.pins {
		issuers := pinned.getIssuers(pin.GetSubject())
		issuers.keys[entry.PublicKey(pin.GetIssuer())], issuers.grants[c.creatorGrant] = true, true
	}
	for previousCount := -1; previousCount != len(isAccepted); {
		previousCount = len(isAccepted)
		for _, current := range c.candidates {
			issuers := pinned[current.issued.subject]
			if !isAccepted[current] && (current.isSelfIssued() || current.firstUse != 0 && !c.isPinned || issuers.containsSigner(current.issued) || issuers.containsSigner(current.assigned)) {
				isAccepted[current] = true
				pinned.addCandidate(current)
			}
		}
	}
	return isAccepted
}

// acceptUnambiguous is trust on first use. The holder asked for one of the grants that preceded its first entry, so
// it accepts those that it would whichever one that was.
func (c *consent) acceptUnambiguous(used []*candidate, isAccepted map[*candidate]bool) {
	initial := slices.DeleteFunc(slices.Clone(c.candidates), func(other *candidate) bool {
		return !other.allowsEntries() || len(used) > 0 && other.assignedAt > used[0].firstUse
	})
	isAcceptable := func(first, current *candidate) bool {
		// A port lacks the grants that were pruned before its split, so an inherited one may not be the key's first.
		return isAccepted[first] || current.issued.subject == first.issued.subject && (!first.isInherited || c.isAssignedByOperator(current))
	}
	// A stranger can add any number of equal candidates.
	hasRival := map[[2]assignment]bool{}
	for _, current := range initial {
		if !isAcceptable(initial[0], current) {
			continue
		}
		origin := [2]assignment{current.assigned.getOrigin(), current.issued.getOrigin()}
		if _, isKnown := hasRival[origin]; !isKnown {
			hasRival[origin] = slices.ContainsFunc(initial, func(other *candidate) bool {
				isRenewed := other.issued.subject == current.issued.subject && (other.issuers.containsSigner(current.issued) || len(used) == 0 && !other.isLive)
				return !isRenewed && !other.issuers.containsSigner(current.assigned) && other.assigned.signerKey != current.assigned.signerKey
			})
		}
		isAccepted[current] = isAccepted[current] || !hasRival[origin]
	}
}
