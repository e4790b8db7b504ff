package snapshotstore

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// attestationLevel orders snapshots by how many independent attesters they have.
type attestationLevel int

const (
	unattested attestationLevel = iota
	singlyAttested
	// fullyAttested is what a starting view requires by default: two grants that no one key has held.
	fullyAttested
)

// attester is the signer of an attest entry. A rotation changes its key, but not its grant.
type attester struct {
	key   entry.PublicKey
	grant uint64
	// heldKeys is nil unless the grant was rotated.
	heldKeys []entry.PublicKey
}

func (a attester) hasHeld(key entry.PublicKey) bool {
	return a.key == key || slices.Contains(a.heldKeys, key)
}

func (a attester) isIndependentOf(other attester) bool {
	return a.grant != other.grant && !a.hasHeld(other.key) && !slices.ContainsFunc(other.heldKeys, a.hasHeld)
}

// manifestOwner is the party whose limit a snapshot counts against.
type manifestOwner struct {
	level attestationLevel
	grant uint64
}

func (m *storedManifest) getLevel() attestationLevel {
	if len(m.attesters) == 0 {
		return unattested
	}
	for index, signer := range m.attesters {
		if slices.ContainsFunc(m.attesters[:index], signer.isIndependentOf) {
			return fullyAttested
		}
	}
	return singlyAttested
}

// getOwner returns the uploader's grant for an unattested snapshot, and the attester's for a
// singly attested one. All fully attested snapshots have one owner.
func (m *storedManifest) getOwner() manifestOwner {
	owner := manifestOwner{level: m.getLevel()}
	switch owner.level {
	case unattested:
		owner.grant = m.uploaderGrant
	case singlyAttested:
		owner.grant = m.attesters[0].grant
	}
	return owner
}

// updateAttestations applies the attest and revoke entries after attestedThrough. Applying one twice has no effect.
func (s *shardStore) updateAttestations(log *storage.ShardStore) error {
	position := log.GetPosition()
	start := max(s.attestedThrough, s.getOldestCheckpoint(position))
	// A grant's attestations precede its revocation.
	for _, kind := range []entry.Kind{entry.KindAttest, entry.KindRevoke} {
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

// updateHeldKeys reads the keys of the attesters whose grants were rotated.
func (s *shardStore) updateHeldKeys(log *storage.ShardStore) {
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
		for index := range manifest.attesters {
			signer := &manifest.attesters[index]
			if err == nil {
				err = s.heldKeys.AddGrant(new(s.getGrant(signer.grant)), getRecords)
			}
			signer.heldKeys = s.heldKeys[signer.grant]
		}
	}
}

func (s *shardStore) applyEntry(_ uint64, decoded *entry.Entry) {
	if decoded.Kind == entry.KindRevoke {
		for _, manifest := range s.manifests {
			manifest.attesters = slices.DeleteFunc(manifest.attesters, func(a attester) bool { return a.grant == decoded.Revoke.Grant })
		}
		return
	}
	attest, signer := decoded.Attest, attester{key: decoded.Signatures[0].PublicKey, grant: decoded.Grant}
	isRepetition := func(other attester) bool { return other.key == signer.key && other.grant == signer.grant }
	manifest := s.manifests[attest.ManifestHash]
	// Views ignore an attestation that misdescribes its manifest.
	if manifest != nil && !manifest.isStaged && attest.Checkpoint == manifest.Checkpoint && attest.ViewName == manifest.ViewName &&
		attest.ViewVersion == manifest.ViewVersion && !slices.ContainsFunc(manifest.attesters, isRepetition) {
		manifest.attesters = append(manifest.attesters, signer)
	}
}
