package entry

import "github.com/ridgeway-exchange/chainlog/internal/codec"

// The kinds of entry that concern a key rather than one grant.
const (
	KindRevokeKey Kind = 12
	KindReinstate Kind = 13
	// KindTrackKeys has no fields. From its position on, the verifier keeps the keys that rotations replace.
	KindTrackKeys Kind = 15
)

// MaxRevocationFormerKeys bounds RevokeKey.FormerKeys.
const MaxRevocationFormerKeys = 64

// RevokeKey ends the grants of a key below those of Signer, and bars it from new ones there. Its entry names no
// grant and its digest no shard, so the same bytes are valid in every shard in which Signer has authority.
type RevokeKey struct {
	PublicKey PublicKey `json:"public_key"`
	// Signer is zero for the root keys.
	Signer PublicKey `json:"signer,omitzero"`
	// Country is empty for a revocation in one shard.
	Country string `json:"country,omitempty"`
	// ScopeID is the ID of that shard, or of the country's registry.
	ScopeID Hash `json:"scope_id"`
	// Nonce distinguishes a second revocation of a reinstated key.
	Nonce [16]byte `json:"-"`
	// FormerKeys preceded PublicKey in the grants of some shard. The revocation also ends the flattened copies below
	// Signer that have one of them as an issuer key. It neither bars these keys nor ends the grants that they hold.
	FormerKeys []PublicKey `json:"former_keys,omitempty"`
}

func (r *RevokeKey) appendEncoding(buffer []byte) []byte {
	if len(r.FormerKeys) > 0 {
		buffer = codec.AppendList(appendPublicKey(buffer, PublicKey{}), r.FormerKeys, appendPublicKey)
	}
	buffer = codec.AppendBytes(append(append(buffer, r.PublicKey[:]...), r.Signer[:]...), r.Country)
	return append(append(buffer, r.ScopeID[:]...), r.Nonce[:]...)
}

func readRevokeKey(reader *codec.Reader) *RevokeKey {
	revocation := &RevokeKey{PublicKey: readPublicKey(reader)}
	if revocation.PublicKey == (PublicKey{}) {
		if revocation.FormerKeys = codec.ReadList(reader, MaxRevocationFormerKeys, readPublicKey); len(revocation.FormerKeys) == 0 {
			reader.Fail("the list of former keys is empty")
		}
		revocation.PublicKey = readPublicKey(reader)
	}
	revocation.Signer, revocation.Country = readPublicKey(reader), reader.ReadString()
	reader.ReadInto(revocation.ScopeID[:])
	reader.ReadInto(revocation.Nonce[:])
	return revocation
}

func (r *RevokeKey) validate() error {
	if r.PublicKey == (PublicKey{}) {
		return newMalformedError("the revoked key is zero")
	}
	if name := ShardName(r.Country); name != "" && (!name.IsValid() || name.GetCountry() != r.Country) {
		return newMalformedError("country %.80q is not two lowercase letters", r.Country)
	}
	return validateCount("former key", len(r.FormerKeys), 0, MaxRevocationFormerKeys)
}

// GetSubstituteKey returns the PublicKey of a substitute for the revocation with digest. A shard that cannot accept that
// revocation records a substitute instead, which an issuer can then reinstate. Nobody holds this key, so a substitute
// ends no grant. No verdict depends on this.
func GetSubstituteKey(digest Hash) PublicKey { return PublicKey(digest) }

// Reinstate lets its signer, and the signer's renewals and descendants, grant a revoked key again.
type Reinstate struct {
	// Revocation is the digest of a revoke_key entry of the shard.
	Revocation Hash `json:"revocation"`
}

func (r *Reinstate) appendEncoding(buffer []byte) []byte { return append(buffer, r.Revocation[:]...) }

func (*Reinstate) validate() error { return nil }

type emptyFields struct{}

func (emptyFields) appendEncoding(buffer []byte) []byte { return buffer }

func (emptyFields) validate() error { return nil }

// IsExemptFromReserve reports whether nodes admit entries of kind k while their disks are nearly full. These end access, erase content or prevent an erasure.
func (k Kind) IsExemptFromReserve() bool {
	return k == KindRevoke || k == KindRevokeKey || k == KindRotate || k == KindTombstone || k == KindLegalHold
}
