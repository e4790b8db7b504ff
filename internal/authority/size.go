package authority

import "github.com/ridgeway-exchange/chainlog/entry"

// Limits of admission, which keep a state below MaxAdmittedBytes. They are no part of a verdict.
const (
	// maxBytesForGrants is the size from which new grants are refused.
	maxBytesForGrants = 256 << 20
	// maxBytesForGrowth is the size from which a grant gets only its reserved streams and rotations.
	maxBytesForGrowth     = 512 << 20
	reservedStreamCount   = 8
	reservedRotationCount = 4

	maxStreamBytes = 15
	// maxRotationBytes covers the position, the former key and the header of a key history.
	maxRotationBytes   = 10 + 32 + maxFactHeaderBytes
	maxFactHeaderBytes = 20
	maxIssuerKeyBytes  = 32 + maxFactHeaderBytes
	// maxRevocationBytes bounds the revoked keys that are charged to no account. Only the root keys and their direct children may use its last quarter.
	maxRevocationBytes = 64 << 20

	// MaxAdmittedBytes bounds the encoding of a state whose entries each passed CheckGrowth.
	MaxAdmittedBytes = maxBytesForGrowth + maxRevocationBytes + maxChargeCount*maxChargeBytes + MaxGrants*(reservedStreamCount*maxStreamBytes+reservedRotationCount*maxRotationBytes)
)

// computeMaxBytes bounds the grant's encoded size, whatever its sequence numbers and revocation become.
func (g *Grant) computeMaxBytes() int64 {
	const fixedBytes, prefixHeaderBytes = 96, 3
	size := fixedBytes + len(g.Subject) + len(g.Roots.Keys)*len(entry.PublicKey{}) + len(g.Streams)*maxStreamBytes + len(g.Rotations)*maxRotationBytes
	for _, prefix := range g.TypePrefixes {
		size += prefixHeaderBytes + len(prefix)
	}
	return int64(size)
}

// CheckGrowth returns CodeLimitExceeded if an entry under grant would enlarge a state that is full.
func (s *State) CheckGrowth(grant *Grant, e *entry.Entry) *entry.Error {
	var addition string
	switch {
	case e.Kind == entry.KindReinstate:
		return s.checkAccount(s.getAccount(grant))
	case e.Kind == entry.KindGrant && s.maxEncodedBytes >= maxBytesForGrants:
		addition = "grant"
	case s.maxEncodedBytes < maxBytesForGrowth || e.IsUnsequencedSplit():
		return nil
	case len(grant.Streams) >= reservedStreamCount && grant.Position > entry.GenesisPosition && grant.GetStream(e.Stream).LastSequence == 0:
		addition = "stream of this grant"
	case e.Kind == entry.KindRotate && e.Rotate.Grant != entry.RootGrant && s.countRotations(e.Rotate.Grant) >= reservedRotationCount:
		addition = "rotation of this grant"
	default:
		return nil
	}
	return entry.Errorf(entry.CodeLimitExceeded, "the shard's %d grants take %d MiB, too much for another %s: revoke some and write a checkpoint",
		len(s.grants), s.maxEncodedBytes>>20, addition)
}

func (s *State) countRotations(position uint64) int {
	if grant := s.grants[position]; grant != nil {
		return len(grant.Rotations)
	}
	return 0
}

// CheckRevocationAdmission refuses a valid revocation for which the state has no room. No checkpoint frees that room,
// so a signer that cannot delegate, and thus has no grant below it, may revoke only itself.
func (s *State) CheckRevocationAdmission(revocation *entry.RevokeKey, timestamp int64) *entry.Error {
	account, isAllowed := s.selectAccount(revocation, timestamp)
	if !isAllowed {
		return entry.Errorf(entry.CodeWrongKey, "key %s holds no live grant that can delegate, so it can revoke only itself", revocation.Signer)
	}
	// maxChargeBytes has no room for former keys.
	if len(revocation.FormerKeys) > 0 && account != (entry.Hash{}) {
		return entry.Errorf(entry.CodeWrongKey, "key %s holds no live grant from the root keys, so its revocation can list no former keys", revocation.Signer)
	}
	return s.checkAccount(account)
}
