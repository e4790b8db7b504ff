package verifier

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// Revocation is an accepted revoke_key entry. It must not be modified.
type Revocation = authority.Revocation

// Revocations is the read-only view of a Verifier's revoked keys. It is valid until the next Apply.
type Revocations interface {
	IsTrackingKeys() bool
	HasUntrackedRotations() bool
	CountUntrackedRotations(grant *Grant) int
	AcceptsIssuerKeys(grant *Grant) bool
	HasIssuerKeys(position uint64) bool
	HasIssuerKey(position uint64, key entry.PublicKey) bool
	WasBelowKey(grant *Grant, key entry.PublicKey) bool
	HasSignerPath(revocation *Revocation, position uint64) bool
	HasFinalBackfill() bool
	CountCharges(revocation *entry.RevokeKey, timestamp int64) int
	ListRevocations() []*Revocation
	ListRevocationsOf(key entry.PublicKey) []*Revocation
	GetRevocation(digest entry.Hash) *Revocation
	GetCoverage(revocation *Revocation, issuerPosition uint64) authority.Coverage
	CheckBars(revocations []*Revocation, issuerPosition uint64) *entry.Error
	HasCurrentSigner(e *entry.Entry, timestamp int64) bool
	ListRevocationTargets(revocation *entry.RevokeKey, timestamp int64) []*Grant
	ListMissedGrants(revocation *Revocation, timestamp int64) []*Grant
	CheckMissedGrants(revocation *Revocation, issuerPosition uint64, timestamp int64) *entry.Error
	EndsOnlyReinstatedGrants(revocation *Revocation, timestamp int64) bool
}

// GetRevocations returns the shard's revoked keys.
func (v *Verifier) GetRevocations() Revocations { return v.authority }

// isKeyEntry reports whether kind is judged by checkKeyEntry.
func isKeyEntry(kind entry.Kind) bool {
	return kind == entry.KindRevokeKey || kind == entry.KindTrackKeys || kind == entry.KindBackfill
}

func (v *Verifier) checkKeyEntry(prepared *Prepared, timestamp int64) *entry.Error {
	switch revocation := prepared.Entry.RevokeKey; {
	case prepared.Entry.Kind == entry.KindBackfill:
		return v.authority.CheckBackfill(prepared.Entry.Backfill)
	case revocation == nil && v.authority.IsTrackingKeys():
		return entry.Errorf(entry.CodeInvalidTarget, "shard %s already tracks former keys", v.name)
	case revocation == nil:
		return nil
	case revocation.Country != v.name.GetCountry() && (revocation.Country != "" || revocation.ScopeID != v.shardID):
		return entry.Errorf(entry.CodeInvalidTarget, "the revocation for country %q and scope %s does not include shard %s", revocation.Country, revocation.ScopeID, v.name)
	}
	return v.authority.CheckRevocation(&prepared.Entry, prepared.Digest, timestamp)
}

// CheckBackfill is Check for a backfill entry that a replica has proposed.
func (v *Verifier) CheckBackfill(prepared *Prepared, timestamp int64) *entry.Error {
	_, err := v.judge(prepared, timestamp)
	return err
}

func (v *Verifier) encodeKeyFacts() []byte { return encodeFacts(v.authority.ListFacts()) }

func encodeFacts(facts [][]byte) []byte {
	if len(facts) > 0 {
		return codec.AppendList(nil, facts, codec.AppendBytes)
	}
	return nil
}

func (v *Verifier) readKeyFacts(reader *codec.Reader) {
	for count := reader.ReadCount(codec.NoLimit); count > 0 && reader.GetError() == nil; count-- {
		if err := v.authority.RestoreFact(reader.ReadBytes()); err != nil {
			reader.Fail("%v", err)
		}
	}
}
