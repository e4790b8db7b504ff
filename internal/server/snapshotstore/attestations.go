package snapshotstore

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// attestationLevel orders snapshots by how many independent attesters they have.
type attestationLevel int

const (
	unattested attestationLevel = iota
	singlyAttested
	// fullyAttested is what a starting view requires by default: two independent attesters.
	fullyAttested
)

// manifestOwner is the party whose limit a snapshot counts against.
type manifestOwner struct {
	level attestationLevel
	grant uint64
}

func (s *shardStore) getLevel(m *storedManifest) attestationLevel {
	if len(m.attesters) == 0 {
		return unattested
	}
	for index, signer := range m.attesters {
		if slices.ContainsFunc(m.attesters[:index], func(other snapshot.Attester) bool { return s.holders.AreIndependent(signer, other) }) {
			return fullyAttested
		}
	}
	return singlyAttested
}

// getOwner returns the uploader's grant for an unattested snapshot, and the attester's for a
// singly attested one. All fully attested snapshots have one owner.
func (s *shardStore) getOwner(m *storedManifest) manifestOwner {
	owner := manifestOwner{level: s.getLevel(m)}
	switch owner.level {
	case unattested:
		owner.grant = m.uploaderGrant
	case singlyAttested:
		owner.grant = m.attesters[0].Grant
	}
	return owner
}

// updateAttestations applies the attest and revoke entries after attestedThrough. Applying one twice has no effect.
func (s *shardStore) updateAttestations(log Log) error {
	position := log.GetPosition()
	start := max(s.attestedThrough, s.getOldestCheckpoint(position))
	// A grant's attestations precede its revocation.
	for _, kind := range []entry.Kind{entry.KindAttest, entry.KindRevoke, entry.KindRevokeKey, entry.KindBackfill} {
		for after := start; after < position; {
			var err error
			if after, err = visitEntries(log, kind, after, position, s.applyEntry); err != nil {
				return err
			}
		}
	}
	s.attestedThrough = max(start, position)
	return nil
}

// updateHolders reads the subjects and keys of the attesters' grants.
func (s *shardStore) updateHolders(log Log) {
	getRecords := func(positions []uint64) (records []entry.Record, err error) {
		records = make([]entry.Record, len(positions))
		for index := 0; index < len(positions) && err == nil; index++ {
			records[index], err = log.GetRecord(positions[index])
		}
		return records, err
	}
	// An unreadable old record must not stop erasure, so an error only ends the reads until the next call.
	var err error
	for _, manifest := range s.manifests {
		for _, signer := range manifest.attesters {
			if err == nil {
				err = s.holders.AddGrant(new(s.getGrant(signer.Grant)), getRecords)
			}
		}
	}
}

func (s *shardStore) applyEntry(position uint64, decoded *entry.Entry) {
	if decoded.Kind != entry.KindAttest {
		isRevoked := func(a snapshot.Attester) bool {
			// The zero state is that of a pruned grant, which has ended. A revocation of an ancestor sets RevokedAt too.
			grant := s.getGrant(a.Grant)
			return grant.RevokedAt == position || grant.Position != a.Grant
		}
		for _, manifest := range s.manifests {
			manifest.attesters = slices.DeleteFunc(manifest.attesters, isRevoked)
		}
		return
	}
	attest, signer := decoded.Attest, snapshot.Attester{Key: decoded.Signatures[0].PublicKey, Grant: decoded.Grant}
	manifest := s.manifests[attest.ManifestHash]
	// Views ignore an attestation that misdescribes its manifest.
	if manifest != nil && !manifest.isStaged && attest.Checkpoint == manifest.Checkpoint && attest.ViewName == manifest.ViewName &&
		attest.ViewVersion == manifest.ViewVersion && !slices.Contains(manifest.attesters, signer) {
		manifest.attesters = append(manifest.attesters, signer)
	}
}
