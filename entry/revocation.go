package entry

import "github.com/ridgeway-exchange/chainlog/internal/codec"

// The kinds of entry that concern a key rather than one grant.
const (
	KindRevokeKey Kind = 12
	KindReinstate Kind = 13
	// KindTrackKeys has no fields. From its position on, the verifier keeps the keys that rotations replace.
	KindTrackKeys Kind = 15
)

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
}

func (r *RevokeKey) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(append(buffer, r.PublicKey[:]...), r.Signer[:]...), r.Country)
	return append(append(buffer, r.ScopeID[:]...), r.Nonce[:]...)
}

func readRevokeKey(reader *codec.Reader) *RevokeKey {
	revocation := &RevokeKey{PublicKey: readPublicKey(reader), Signer: readPublicKey(reader), Country: reader.ReadString()}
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
	return nil
}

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
