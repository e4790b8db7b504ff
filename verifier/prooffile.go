package verifier

import (
	"bytes"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ProofFile shows, to someone who has only the trust file, that an entry is at its position in a
// shard and was authorized there.
type ProofFile struct {
	FileHeader
	Head  proof.Head `json:"head"`
	Entry EntryProof `json:"entry"`
	// Tombstones are those that the entry's stubs cite, in ascending order of position. A stub
	// that cites the entry's own position is content that the prover omitted.
	Tombstones []EntryProof `json:"tombstones"`
}

// EntryProof ties one entry and its authority to the file's head. Unless HasProvedAuthority,
// only Record is set.
type EntryProof struct {
	Record ProvedRecord `json:"record"`
	// AuthorityRecords are at the result of ListAuthorityPositions for GetProofGrant.
	AuthorityRecords []ProvedRecord `json:"authority_records,omitempty"`
	// Checkpoint is a later checkpoint, and Grants are its leaves for GetProofGrant and that
	// grant's ancestors. They show that no revocation or rotation was left out.
	Checkpoint *ProvedRecord `json:"checkpoint,omitempty"`
	Grants     []ProvedGrant `json:"grants,omitempty"`
}

// ProvedGrant is a leaf of a checkpoint's grant tree with its inclusion proof.
type ProvedGrant struct {
	// State is an encoded entry.GrantState.
	State         []byte       `json:"state"`
	LeafIndex     uint64       `json:"leaf_index"`
	InclusionPath []entry.Hash `json:"inclusion_path"`
}

// ProvedEntry is what a valid EntryProof shows.
type ProvedEntry struct {
	Shard     entry.ShardName
	Position  uint64
	Timestamp int64
	ChainHash entry.Hash
	Entry     *entry.Entry
	// Authority is the entry's grant and its ancestors as they were at the entry, ending with the
	// root keys. It is empty unless HasProvedAuthority, or if Trust.AllowUnprovedSigner has accepted the file.
	Authority []entry.GrantState
	// CheckpointPosition is that of the checkpoint which shows that the grant was live.
	CheckpointPosition uint64
}

// ProofResult is what a valid ProofFile shows.
type ProofResult struct {
	ProvedEntry
	Tombstones []ProvedEntry
	// Witnesses are the names of the witnesses that cosigned the head.
	Witnesses []string
}

// HasProvedAuthority reports whether the proof of an entry of kind derives its signer from the root keys.
func HasProvedAuthority(kind entry.Kind) bool {
	return kind.NeedsGrant() || kind == entry.KindRevokeKey
}

// FindProofGrant is GetProofGrant for e, the entry of record, in the state before the next checkpoint. For a
// revoke_key entry, which names no grant, it returns one that the signer held.
func (v *Verifier) FindProofGrant(e *entry.Entry, record entry.Record) uint64 {
	if e.Kind == entry.KindRevokeKey {
		return v.authority.FindHeldGrant(e.RevokeKey.Signer, record.Position, record.Timestamp)
	}
	return GetProofGrant(e)
}

// GetProofGrant returns the grant whose delegation path a proof of e contains: the target of a
// revocation or rotation, whose path includes the signer's, or else the signer's own.
func GetProofGrant(e *entry.Entry) uint64 {
	switch e.Kind {
	case entry.KindRevoke:
		return e.Revoke.Grant
	case entry.KindRotate:
		return e.Rotate.Grant
	}
	return e.Grant
}

// ProveGrantPath returns the leaves of the grant at position and its ancestors in the grant tree
// of a checkpoint at the next position.
func (v *Verifier) ProveGrantPath(position uint64) ([]ProvedGrant, error) {
	tree, grants := v.authority.BuildTree()
	var proved []ProvedGrant
	for _, grant := range v.authority.ListPath(position) {
		index := uint64(slices.Index(grants, grant))
		path, err := proof.ProveInclusion(index+1, uint64(len(grants)), tree.ReadSubtree)
		if err != nil {
			return nil, err
		}
		proved = append(proved, ProvedGrant{State: grant.AppendEncoding(nil), LeafIndex: index, InclusionPath: path})
	}
	return proved, nil
}

// ListCitedTombstones returns the distinct positions that the stubs of e, the entry at position,
// cite, in ascending order. It leaves out position itself, which marks omitted content.
func ListCitedTombstones(e *entry.Entry, position uint64) []uint64 {
	var positions []uint64
	for i := range e.Events {
		if event := &e.Events[i]; event.IsStub() && event.ErasedBy != position {
			positions = append(positions, event.ErasedBy)
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// Verify checks the file without any other input than trust.
func (f *ProofFile) Verify(trust Trust) (*ProofResult, error) {
	state, err := f.VerifyHeader(FormatProof, trust, f.Head)
	if err != nil {
		return nil, err
	}
	result := new(ProofResult)
	if result.Witnesses, err = trust.VerifyCosignatures(f.Head, state); err != nil {
		return nil, err
	}
	shard, _ := state.GetShard(f.Shard)
	allowsUnprovedSigner := trust.AllowUnprovedSigner && state.GetFeatureLevel() < entry.FeatureLevelPrunedCreator
	if result.ProvedEntry, err = f.Entry.verify(shard.ID, f.Head, allowsUnprovedSigner); err != nil {
		return nil, err
	}
	cited := ListCitedTombstones(result.Entry, result.Position)
	if !slices.EqualFunc(cited, f.Tombstones, func(position uint64, tombstone EntryProof) bool { return tombstone.Record.Position == position }) {
		return nil, entry.Errorf(entry.CodeInvalidStub, "proof does not have exactly the tombstones %v that the entry's stubs cite", cited)
	}
	for i := range f.Tombstones {
		tombstone, err := f.Tombstones[i].verify(shard.ID, f.Head, false)
		if err != nil {
			return nil, err
		}
		if err := CheckStubs(result.Entry, result.Position, tombstone.Entry.Tombstone, tombstone.Position); err != nil {
			return nil, err
		}
		result.Tombstones = append(result.Tombstones, tombstone)
	}
	return result, nil
}

// CheckStubs checks that tombstone covers each stub of e, the entry at position, that cites
// tombstonePosition. tombstone is nil if the entry there is of another kind.
func CheckStubs(e *entry.Entry, position uint64, tombstone *entry.Tombstone, tombstonePosition uint64) error {
	for index := range e.Events {
		event := &e.Events[index]
		if event.ErasedBy == tombstonePosition && (tombstone == nil || !tombstone.Covers(tombstonePosition, position, index, event.KeyHash)) {
			return entry.Errorf(entry.CodeInvalidStub, "event %d at position %d is a stub, but position %d has no tombstone that covers it",
				index, position, tombstonePosition)
		}
	}
	return nil
}

func (p *EntryProof) verify(shardID entry.Hash, head proof.Head, allowsUnprovedSigner bool) (ProvedEntry, error) {
	prepared, chainHash, err := VerifyRecord(shardID, p.Record, head)
	if err != nil {
		return ProvedEntry{}, err
	}
	shard, _, _ := proof.ParseOrigin(head.Origin) // The caller has verified head.
	proved := ProvedEntry{Shard: shard, Position: p.Record.Position, Timestamp: p.Record.Timestamp, ChainHash: chainHash, Entry: &prepared.Entry}
	if kind := prepared.Entry.Kind; !HasProvedAuthority(kind) || kind == entry.KindRevokeKey && allowsUnprovedSigner && len(p.Grants) == 0 {
		if len(p.AuthorityRecords) > 0 || p.Checkpoint != nil || len(p.Grants) > 0 {
			return ProvedEntry{}, newProofError("proof of a %s entry has authority records, a checkpoint or grants", kind)
		}
		if kind == entry.KindGenesis && (proved.Position != entry.GenesisPosition || entry.ComputeShardID(prepared.Data) != shardID) {
			return ProvedEntry{}, newProofError("genesis at position %d is not that of shard %s", proved.Position, shardID)
		}
		return proved, nil
	}
	if prepared.Entry.Kind == entry.KindRevokeKey {
		if prepared, err = p.bindRevocation(prepared); err != nil {
			return ProvedEntry{}, err
		}
	}
	tracer, err := p.verifyAuthorityRecords(shardID, head, prepared)
	if err != nil {
		return ProvedEntry{}, err
	}
	if err := p.verifyLiveness(shardID, head, tracer.listPath(GetProofGrant(&prepared.Entry))); err != nil {
		return ProvedEntry{}, err
	}
	proved.Authority, proved.CheckpointPosition = tracer.listPath(prepared.Entry.Grant), p.Checkpoint.Position
	return proved, nil
}

// bindRevocation returns a copy of a revoke_key entry that names the first of p.Grants as its grant.
func (p *EntryProof) bindRevocation(prepared *Prepared) (*Prepared, error) {
	if len(p.Grants) == 0 {
		return nil, newProofError("proof of the revoke_key entry at position %d has no grant of its signer; prove it again, or check the rest of an earlier release's file "+
			"with 'chainlog verify --allow-unproved-signer'", p.Record.Position)
	}
	grant, err := entry.DecodeGrantState(p.Grants[0].State)
	if err != nil {
		return nil, err
	}
	if (grant.Position == entry.RootGrant) != (prepared.Entry.RevokeKey.Signer == entry.PublicKey{}) {
		return nil, newProofError("grant %d is not that of the signer of the revoke_key entry at position %d", grant.Position, p.Record.Position)
	}
	bound := *prepared
	bound.Entry.Grant = grant.Position
	return &bound, nil
}

func (p *EntryProof) verifyAuthorityRecords(shardID entry.Hash, head proof.Head, prepared *Prepared) (*Verifier, error) {
	records, positions := make([]entry.Record, len(p.AuthorityRecords)), make([]uint64, len(p.AuthorityRecords))
	for i, record := range p.AuthorityRecords {
		if _, _, err := VerifyRecord(shardID, record, head); err != nil {
			return nil, err
		}
		records[i], positions[i] = record.Record, record.Position
	}
	tracer, err := replayAuthority(shardID, records, p.Record.Record, prepared)
	if err != nil {
		return nil, err
	}
	if expected := tracer.ListAuthorityPositions(GetProofGrant(&prepared.Entry), p.Record.Position); !slices.Equal(positions, expected) {
		return nil, newProofError("authority records of position %d are at %v, expected %v", p.Record.Position, positions, expected)
	}
	return tracer, nil
}

// verifyLiveness checks that the checkpoint's grants agree with path, which was traced by signatures.
func (p *EntryProof) verifyLiveness(shardID entry.Hash, head proof.Head, path []entry.GrantState) error {
	position := p.Record.Position
	if p.Checkpoint == nil || p.Checkpoint.Position <= position || len(p.Grants) != len(path) {
		return newProofError("proof of position %d needs a later checkpoint with %d grants", position, len(path))
	}
	prepared, _, err := VerifyRecord(shardID, *p.Checkpoint, head)
	if err != nil {
		return err
	}
	checkpoint := prepared.Entry.Checkpoint
	if checkpoint == nil {
		return newProofError("entry at position %d is not a checkpoint", p.Checkpoint.Position)
	}
	hasLaterHoldRule := false
	for i, grant := range slices.Backward(p.Grants) {
		if proof.CheckLeafInclusion(grant.InclusionPath, grant.LeafIndex+1, proof.HashLeaf(grant.State), checkpoint.GrantCount, checkpoint.GrantsRoot) != nil {
			return newProofError("state of grant %d is not in the checkpoint at position %d", path[i].Position, p.Checkpoint.Position)
		}
		recorded, err := entry.DecodeGrantState(grant.State)
		if err != nil {
			return err
		}
		// The root keys are last in the path. Before their hold rule, no grant had its permission.
		if hasLaterHoldRule = hasLaterHoldRule || recorded.HoldRulePosition >= position; hasLaterHoldRule {
			recorded.HoldRulePosition, recorded.Permissions = 0, recorded.Permissions&^entry.PermissionHold
		}
		if err := checkRecordedGrant(recorded, path[i], position); err != nil {
			return err
		}
	}
	return nil
}

// checkRecordedGrant checks that undoing the changes from position on turns recorded into traced.
func checkRecordedGrant(recorded, traced entry.GrantState, position uint64) error {
	if recorded.RevokedAt != 0 && recorded.RevokedAt < position {
		return newRejectionError(position, entry.Errorf(entry.CodeGrantRevoked, "grant %d was revoked at position %d", recorded.Position, recorded.RevokedAt))
	}
	recorded.RevokedAt = 0
	if earlierCount, _ := slices.BinarySearch(recorded.Rotations, position); earlierCount < len(recorded.Rotations) {
		recorded.Rotations, recorded.PublicKey, recorded.Roots = recorded.Rotations[:earlierCount], traced.PublicKey, traced.Roots
	}
	if !bytes.Equal(recorded.AppendEncoding(nil), traced.AppendEncoding(nil)) {
		return newProofError("checkpoint's state of grant %d differs from the signed grant and rotations", traced.Position)
	}
	return nil
}
