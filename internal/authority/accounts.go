package authority

import "github.com/ridgeway-exchange/chainlog/entry"

// An account is the subject path of a grant from an operator. It is charged for each revocation and reinstatement in
// that subtree, whose holder can create keys and subjects, but no account. The root keys and operators have the zero
// account, which is never charged.

// Limits of admission. They are no part of a verdict.
const (
	// maxChargeCount bounds the charges of all accounts. An account gets another only while it has fewer than remain.
	maxChargeCount = 1 << 17
	// maxChargeBytes bounds the facts of one charge: a revocation with its paths, and a new account.
	maxChargeBytes = 2*maxFactHeaderBytes + 256 + (maxSignerPaths+1)*32
)

func (s *State) startCharging() { s.charges = map[entry.Hash]int{} }

func (s *State) getAccount(grant *Grant) entry.Hash {
	if path := s.ListPath(grant.Position); len(path) >= 3 {
		return computeSubjectPath(path[len(path)-3])
	}
	return entry.Hash{}
}

// selectAccount returns the least charged account of the grants that allow revocation, so that a grant from a stranger
// cannot deprive the signer of its own account. It reports whether there is such a grant.
func (s *State) selectAccount(revocation *entry.RevokeKey, timestamp int64) (selected entry.Hash, isFound bool) {
	for _, grant := range s.ListGrantsOf(revocation.Signer) {
		if !grant.IsLive(timestamp) || !grant.CanDelegate() && revocation.Signer != revocation.PublicKey {
			continue
		}
		if account := s.getAccount(grant); account == (entry.Hash{}) {
			return account, true
		} else if !isFound || s.charges[account] < s.charges[selected] {
			selected, isFound = account, true
		}
	}
	return selected, isFound || revocation.Signer == entry.PublicKey{}
}

// CountCharges returns an upper bound for the earlier charges of the account that revocation would use.
func (s *State) CountCharges(revocation *entry.RevokeKey, timestamp int64) int {
	account, _ := s.selectAccount(revocation, timestamp)
	if account != (entry.Hash{}) && !s.HasFinalBackfill() {
		return len(s.revocations)
	}
	return s.charges[account]
}

func (s *State) chargeAccount(account entry.Hash, count int) {
	if !s.HasFinalBackfill() || account == (entry.Hash{}) {
		return
	}
	// Nodes pass on a revocation that ends a grant even beyond its account's limit. That excess costs no other account.
	previous := s.charges[account]
	s.charges[account] += count
	s.chargeCount += count
	s.limitedChargeCount += min(previous+count, maxChargeCount/2) - min(previous, maxChargeCount/2)
}

// checkAccount returns CodeLimitExceeded if account may record no further revocation or reinstatement.
func (s *State) checkAccount(account entry.Hash) *entry.Error {
	var isFull bool
	switch {
	case account == entry.Hash{}:
		isFull = s.revocationBytes-s.chargeCount*maxChargeBytes >= maxRevocationBytes
	case s.HasFinalBackfill():
		isFull = s.charges[account] >= maxChargeCount-s.limitedChargeCount
	default:
		isFull = s.revocationBytes >= maxRevocationBytes/4*3
	}
	if isFull {
		return entry.Errorf(entry.CodeLimitExceeded, "the shard's %d revoked keys reach the limit for this signer: revoke with --grant, or with the operator's key", len(s.revocations))
	}
	return nil
}
