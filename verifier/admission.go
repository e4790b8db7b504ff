package verifier

import (
	"cmp"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
)

const (
	// MaxStateBytes bounds the encoded state of a shard whose entries passed CheckAuthority.
	MaxStateBytes = authority.MaxAdmittedBytes + maxRegistryBytes + maxInFlightBytes
	// maxRegistryBytes bounds a registry's configure entries, and exceeds any other shard's legal holds. Only the root keys may use its last quarter.
	maxRegistryBytes = 128 << 20
	// maxInFlightBytes is the allowance for entries that were admitted but not yet applied.
	maxInFlightBytes = 218 << 20
)

// CheckAuthority is Check for an entry whose predecessors may still be on their way to the log. It
// returns the reason why the signer lacks the authority, why the sequence number is used, or why the
// state has no room for the entry, or nil. The entry has passed Prepared.CheckSubmission.
func (v *Verifier) CheckAuthority(prepared *Prepared, timestamp int64) *entry.Error {
	e := &prepared.Entry
	if e.Kind == entry.KindGenesis || v.GetPosition() == 0 || v.inheritance.IsPending {
		return v.Check(prepared, timestamp)
	}
	if isKeyEntry(e.Kind) {
		if err := v.checkKeyEntry(prepared, timestamp); err != nil || e.RevokeKey == nil {
			return err
		}
		return v.authority.CheckRevocationAdmission(e.RevokeKey, timestamp)
	}
	grant, err := v.authority.Authenticate(e, timestamp)
	if err != nil {
		return err
	}
	if !e.IsUnsequencedSplit() && e.Sequence <= grant.GetStream(e.Stream).LastSequence {
		return grant.CheckSequence(e)
	}
	if err := v.authority.CheckAction(grant, e, v.GetPosition()+1, timestamp); err != nil && err.Code != entry.CodeInvalidTarget && err.Code != entry.CodeLimitExceeded {
		return err
	}
	if err := v.authority.CheckGrowth(grant, e); err != nil {
		return err
	}
	if e.Kind == entry.KindConfigure {
		for _, change := range e.Configure.Changes {
			if creation, isCreation := change.(entry.CreateShard); isCreation {
				if err := cmp.Or(CheckShardCreator(grant.Position, grant.Parent), v.checkKeepsHoldRule(creation)); err != nil {
					return err
				}
			}
		}
		if v.registry != nil {
			if err := v.registry.CheckAdmission(e.Configure.Changes); err != nil {
				return err
			}
		}
		return v.checkRegistrySize(prepared)
	}
	return v.checkEventsAllowed(e)
}

// CheckShardCreator fails unless the registry's grant at position, a child of parent, may create a shard.
// A creator answers only to the root keys in its shard, so a delegate would escape its issuer there.
// Nodes check this before they admit an entry; it is no part of a verdict.
func CheckShardCreator(position, parent uint64) *entry.Error {
	if parent == entry.RootGrant {
		return nil
	}
	return entry.Errorf(entry.CodePermissionDenied, "grant %d cannot create a shard, where its issuer, grant %d, could not revoke it; use a key whose grant is from the root keys", position, parent)
}

// checkKeepsHoldRule fails if the registry has the hold rule, and the genesis of creation lacks it.
func (v *Verifier) checkKeepsHoldRule(creation entry.CreateShard) *entry.Error {
	if decoded, err := entry.Decode(creation.Genesis); err == nil && decoded.Genesis != nil && v.HasHoldRule() && !decoded.Genesis.HasHoldRule {
		return entry.Errorf(entry.CodeInvalidConfiguration, "the genesis of %s lacks the hold rule of %s; run 'chainlog shard create %[1]s' again", decoded.Genesis.Name, v.name)
	}
	return nil
}

func (v *Verifier) checkRegistrySize(prepared *Prepared) *entry.Error {
	size, limit := len(prepared.Data), maxRegistryBytes
	for _, record := range v.registryRecords {
		size += len(record.Data)
	}
	if prepared.Entry.Grant != entry.RootGrant {
		limit -= maxRegistryBytes / 4
	}
	if size > limit {
		return entry.Errorf(entry.CodeLimitExceeded, "registry %s would hold %d bytes of changes, and the limit for grant %d is %d", v.name, size, prepared.Entry.Grant, limit)
	}
	return nil
}

func (v *Verifier) checkEventsAllowed(e *entry.Entry) *entry.Error {
	if v.registry != nil && (len(e.Events) > 0 || e.Kind == entry.KindLegalHold) {
		return entry.Errorf(entry.CodePermissionDenied, "shard %s is a registry, which anyone may read, so it takes no events or legal holds: append to another shard", v.name)
	}
	return nil
}
