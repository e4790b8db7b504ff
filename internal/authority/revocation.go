package authority

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// maxSignerPaths bounds the subject paths that one revocation records. Anyone can give its signer more grants.
const maxSignerPaths = 16

// Revocation is an accepted revoke_key entry. No checkpoint prunes it, and its exported fields never change.
type Revocation struct {
	entry.RevokeKey
	Digest entry.Hash
	// Data is the signed entry.
	Data []byte
	// Position is 0 for a revocation that a port has inherited.
	Position uint64
	// SignerPaths are the subject paths of the grants under which the signer could delegate.
	SignerPaths []entry.Hash

	// reinstaters are the identities that have signed a reinstate entry for it.
	reinstaters map[entry.Hash]bool
}

// HasReinstaters reports whether any issuer has lifted the revocation.
func (r *Revocation) HasReinstaters() bool { return len(r.reinstaters) > 0 }

func (r *Revocation) isSignedBy(identity entry.Hash) bool {
	return identity == entry.Hash(r.Signer) || slices.Contains(r.SignerPaths, identity)
}

// computeSubjectPath hashes the subjects from the root keys to grant. A renewal has the same path, whatever its key.
func computeSubjectPath(grant *Grant) (path entry.Hash) {
	if grant.Position == entry.RootGrant {
		return path
	}
	for _, issuer := range slices.Backward(grant.Issuers[:len(grant.Issuers)-1]) {
		path = extendSubjectPath(path, issuer.Subject)
	}
	return extendSubjectPath(path, grant.Subject)
}

func extendSubjectPath(path entry.Hash, subject string) entry.Hash {
	return codec.HashTagged("CL1P", append(path[:], subject...))
}

// listIdentities returns the key and the subject path of each of grants. Both are zero for the root keys.
func listIdentities(grants ...*Grant) (identities []entry.Hash) {
	for _, grant := range grants {
		identities = append(identities, entry.Hash(grant.PublicKey), computeSubjectPath(grant))
	}
	return identities
}

// ListRevocations returns all revocations, oldest first. Later entries only extend the read-only result.
func (s *State) ListRevocations() []*Revocation { return s.revocations }

// ListRevocationsOf is ListRevocations for one revoked key.
func (s *State) ListRevocationsOf(key entry.PublicKey) []*Revocation { return s.revocationsByKey[key] }

// GetRevocation returns the revocation with digest, or nil.
func (s *State) GetRevocation(digest entry.Hash) *Revocation { return s.revocationsByDigest[digest] }

// checkRecipient checks that key may hold a child of the grant at issuerPosition.
func (s *State) checkRecipient(key entry.PublicKey, issuerPosition uint64) *entry.Error {
	if err := CheckKeys(key); err != nil {
		return err
	}
	return s.CheckBars(s.revocationsByKey[key], issuerPosition)
}

// HasCurrentSigner reports whether the signer of e, a revoke_key entry, has authority at timestamp.
func (s *State) HasCurrentSigner(e *entry.Entry, timestamp int64) bool {
	if e.RevokeKey.Signer == (entry.PublicKey{}) {
		_, err := s.Authenticate(e, timestamp)
		return err == nil
	}
	return len(e.Signatures) == 1 && e.Signatures[0].PublicKey == e.RevokeKey.Signer && s.HasPermission(e.RevokeKey.Signer, 0, timestamp)
}

// CheckRevocation checks a revoke_key entry whose scope includes the shard.
func (s *State) CheckRevocation(e *entry.Entry, digest entry.Hash, timestamp int64) (err *entry.Error) {
	switch {
	case s.revocationsByDigest[digest] != nil:
		err = entry.Errorf(entry.CodeInvalidTarget, "the shard already has revocation %s", digest)
	case e.RevokeKey.Signer == entry.PublicKey{}:
		_, err = s.Authenticate(e, timestamp)
	case !s.HasCurrentSigner(e, timestamp):
		err = entry.Errorf(entry.CodeWrongKey, "key %s is not the only signer of the revocation, or holds no live grant", e.RevokeKey.Signer)
	}
	return err
}

// ListRevocationTargets returns the live grants that revocation ends, without their descendants.
func (s *State) ListRevocationTargets(revocation *entry.RevokeKey, timestamp int64) []*Grant {
	key, signer := revocation.PublicKey, revocation.Signer
	return slices.DeleteFunc(s.listDependentGrants(revocation), func(grant *Grant) bool {
		isBelowSigner := slices.ContainsFunc(s.ListPath(grant.Parent), func(ancestor *Grant) bool { return ancestor.PublicKey == signer })
		return !grant.IsLive(timestamp) || !isBelowSigner && (key != signer || grant.PublicKey != key)
	})
}

// ApplyRevocation records the effects of an entry that passed CheckRevocation.
func (s *State) ApplyRevocation(e *entry.Entry, position uint64, timestamp int64) {
	revocation := newRevocation(e, position)
	account, _ := s.selectAccount(e.RevokeKey, timestamp)
	s.chargeAccount(account, 1)
	for _, grant := range s.ListGrantsOf(revocation.Signer) {
		if grant.IsLive(timestamp) && grant.CanDelegate() && len(revocation.SignerPaths) < maxSignerPaths {
			if path := computeSubjectPath(grant); !slices.Contains(revocation.SignerPaths, path) {
				revocation.SignerPaths = append(revocation.SignerPaths, path)
			}
		}
	}
	for _, grant := range s.ListRevocationTargets(e.RevokeKey, timestamp) {
		s.revokeSubtree(grant, position)
	}
	s.addRevocation(revocation)
}

func newRevocation(e *entry.Entry, position uint64) *Revocation {
	return &Revocation{RevokeKey: *e.RevokeKey, Digest: e.ComputeDigest(entry.Hash{}), Data: e.Encode(), Position: position}
}

func (s *State) addRevocation(revocation *Revocation) {
	if s.revocations == nil {
		s.revocationsByDigest, s.revocationsByKey = map[entry.Hash]*Revocation{}, map[entry.PublicKey][]*Revocation{}
	}
	s.revocations, s.revocationsByDigest[revocation.Digest] = append(s.revocations, revocation), revocation
	s.revocationsByKey[revocation.PublicKey] = append(s.revocationsByKey[revocation.PublicKey], revocation)
	s.revocationBytes += maxFactHeaderBytes + len(revocation.Data) + len(revocation.SignerPaths)*len(entry.Hash{})
}

// CheckReinstatement is the check of a reinstate entry that a subset of the log cannot make.
func (s *State) CheckReinstatement(reinstate *entry.Reinstate) *entry.Error {
	if s.revocationsByDigest[reinstate.Revocation] == nil {
		return entry.Errorf(entry.CodeInvalidTarget, "the shard has no revocation with digest %s", reinstate.Revocation)
	}
	return nil
}

func (s *State) addReinstaters(revocation *Revocation, identities ...entry.Hash) {
	if revocation.reinstaters == nil {
		revocation.reinstaters = map[entry.Hash]bool{}
	}
	for _, identity := range identities {
		if !revocation.reinstaters[identity] {
			revocation.reinstaters[identity] = true
			s.revocationBytes += maxFactHeaderBytes + 2*len(identity)
		}
	}
}
