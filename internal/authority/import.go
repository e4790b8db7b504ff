package authority

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// Import rebuilds a predecessor's grants in a port from their signed records. Each Prepare method changes
// nothing, and returns the function that applies its argument.
type Import struct {
	// State has the grants so far, at the port's positions. None is revoked before Finish.
	State *State

	predecessor entry.Hash
	// lastPosition is the predecessor's position of the last record.
	lastPosition uint64
	// portPositions maps each record's position in the predecessor to that in the port. origins is its inverse.
	portPositions map[uint64]uint64
	origins       map[uint64]recordOrigin
}

// recordOrigin has the predecessor's positions of a record, and of the revocation of its grant.
type recordOrigin struct{ position, revokedAt uint64 }

// NewImport returns an import without records from the shard with the ID predecessor.
func NewImport(predecessor entry.Hash) *Import {
	return &Import{
		State: NewState(), predecessor: predecessor,
		portPositions: map[uint64]uint64{entry.RootGrant: entry.RootGrant}, origins: map[uint64]recordOrigin{},
	}
}

// PrepareRecord checks e, an inherit entry with a record, at the port's position. The caller has verified the
// record's signatures.
func (i *Import) PrepareRecord(e *entry.Entry, position uint64) (apply func(), err *entry.Error) {
	record, translated := e.Inherit.Record, e.GetAuthorityEntry()
	if translated.HoldRule != nil {
		translated.HoldRule = i.translateHoldRule(translated.HoldRule)
	}
	signer, err := i.authorizeRecord(record, translated, position)
	if err != nil {
		return nil, entry.Errorf(entry.CodeInvalidInheritance, "inherited record of position %d is not valid: %v", record.Position, err.Message)
	}
	return func() {
		i.lastPosition, i.portPositions[record.Position], i.origins[position] = record.Position, position, recordOrigin{record.Position, record.RevokedAt}
		if translated.Genesis == nil {
			i.State.applyAction(signer, translated, position)
			return
		}
		// The predecessor's genesis replaces the root keys of the port's, so it is their first rotation.
		root := entry.NewRootState(translated.Genesis.Roots)
		root.Rotations = []uint64{position}
		i.State.addCreator(root, translated.Genesis, position)
	}, nil
}

func (i *Import) authorizeRecord(record *entry.InheritedRecord, translated *entry.Entry, position uint64) (*Grant, *entry.Error) {
	resolved := i.ResolveGrants(*record)
	switch {
	case record.ShardID != i.predecessor:
		return nil, entry.Errorf(entry.CodeInvalidInheritance, "it is signed for shard %s, expected %s", record.ShardID, i.predecessor)
	case record.Position <= i.lastPosition:
		return nil, entry.Errorf(entry.CodeInvalidInheritance, "it follows that of position %d", i.lastPosition)
	case record.SignerGrant != resolved.SignerGrant || record.TargetGrant != resolved.TargetGrant:
		return nil, entry.Errorf(entry.CodeInvalidInheritance, "it names grants %d and %d, expected %d and %d", record.SignerGrant, record.TargetGrant, resolved.SignerGrant, resolved.TargetGrant)
	case translated.GetCreatedGrant() == nil && record.RevokedAt != 0:
		return nil, entry.Errorf(entry.CodeInvalidInheritance, "it is a %s entry with revoked_at %d, expected 0", translated.Kind, record.RevokedAt)
	case translated.Genesis != nil:
		if record.Position != entry.GenesisPosition || entry.ComputeShardID(record.Data) != i.predecessor {
			return nil, entry.Errorf(entry.CodeInvalidInheritance, "it is not the genesis of shard %s", i.predecessor)
		}
		return nil, CheckGenesis(translated)
	}
	signer, err := i.State.Authenticate(translated, record.Timestamp)
	if err != nil {
		return nil, err
	}
	return signer, i.State.CheckAction(signer, translated, position, record.Timestamp)
}

func (i *Import) mapPosition(position uint64) (uint64, bool) {
	portPosition, found := i.portPositions[position]
	return portPosition, found
}

// ResolveGrants returns the well-formed record with the SignerGrant and TargetGrant that its data implies. A grant
// that was not inherited resolves to the position of the port's genesis, at which i.State has no grant.
func (i *Import) ResolveGrants(record entry.InheritedRecord) entry.InheritedRecord {
	resolveGrant := func(position uint64) uint64 {
		if portPosition, found := i.mapPosition(position); found {
			return portPosition
		}
		return entry.GenesisPosition
	}
	if original, err := entry.Decode(record.Data); err == nil {
		if record.SignerGrant, record.TargetGrant = resolveGrant(original.Grant), entry.RootGrant; original.Rotate != nil {
			record.TargetGrant = resolveGrant(original.Rotate.Grant)
		}
	}
	return record
}

// PrepareFact checks an element of the predecessor's State.ListFacts.
func (i *Import) PrepareFact(fact []byte) (apply func(), err *entry.Error) {
	return i.State.PrepareFact(fact, i.mapPosition)
}

// CheckComplete checks that the records define exactly the grants of the predecessor's checkpoint.
func (i *Import) CheckComplete(checkpoint *entry.Checkpoint) *entry.Error {
	var tree proof.Frontier
	var leaf []byte
	for _, grant := range i.State.ordered {
		original, rotations := grant.GrantState, grant.Rotations
		if grant.Position == entry.RootGrant {
			rotations, original.HoldRulePosition = rotations[1:], i.origins[grant.HoldRulePosition].position
		}
		origin := i.origins[grant.Position]
		if origin == (recordOrigin{entry.GenesisPosition, entry.RevokedAtPruned}) {
			continue // Finish removes it like any revoked grant.
		}
		original.Position, original.RevokedAt, original.Parent, original.Rotations = origin.position, origin.revokedAt, i.origins[grant.Parent].position, nil
		for _, position := range rotations {
			original.Rotations = append(original.Rotations, i.origins[position].position)
		}
		leaf = original.AppendEncoding(leaf[:0])
		tree.AppendLeafHash(proof.HashLeaf(leaf))
	}
	if tree.GetSize() == 0 || tree.GetSize() != checkpoint.GrantCount || tree.ComputeRoot() != checkpoint.GrantsRoot {
		return entry.Errorf(entry.CodeInvalidInheritance, "the %d inherited grants differ from the %d of the predecessor's checkpoint", tree.GetSize(), checkpoint.GrantCount)
	}
	return nil
}

// Finish returns the grants that the predecessor kept after its checkpoint at timestamp. It ends the use of i.
func (i *Import) Finish(timestamp int64) *State {
	for _, grant := range i.State.ordered {
		grant.RevokedAt = i.origins[grant.Position].revokedAt
	}
	i.State.PruneGrants(timestamp)
	return i.State
}
