package audit

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// BuildProof returns the proof file for the entry at position, after verifying it against trust.
// With omitContent the file has no event bodies. A proof needs a checkpoint after the entry and
// after its tombstones, so BuildProof has the leader write one if there is none.
func BuildProof(ctx context.Context, source OnlineSource, trust verifier.Trust, position uint64, omitContent bool) (*verifier.ProofFile, error) {
	head, err := source.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	name, shardID, err := proof.ParseOrigin(head.Origin)
	if err != nil {
		return nil, err
	}
	if err := checkEndIsConfirmed(source, position); err != nil && position > head.Size {
		return nil, err
	}
	if position == 0 || position > head.Size {
		return nil, entry.Errorf(entry.CodeNotFound, "%s has positions 1 to %d, not %d", name, head.Size, position)
	}
	builder := proofBuilder{source: source, shardID: shardID, head: head}
	file := &verifier.ProofFile{Tombstones: []verifier.EntryProof{}}
	if err := builder.planFile(ctx, file, position); err != nil {
		return nil, err
	}
	if err := builder.proveRecords(ctx, file); err != nil {
		return nil, err
	}
	if omitContent {
		record := &file.Entry.Record
		record.Data, _ = entry.EraseEvents(shardID, record.Data, func(int, entry.KeyHash) uint64 { return position })
	}
	// The head may have advanced to a later replica set.
	registryLog, err := source.GetRegistryLog(ctx)
	if err != nil {
		return nil, err
	}
	file.FileHeader, file.Head = verifier.NewFileHeader(verifier.FormatProof, name, registryLog), builder.head
	if err := trimSignatures(&file.FileHeader, &file.Head, trust); err != nil {
		return nil, err
	}
	if _, err := file.Verify(trust); err != nil {
		return nil, err
	}
	return file, nil
}

// proofBuilder first plans which positions a file needs, which may advance the head, and then
// proves them all into the final head.
type proofBuilder struct {
	source  OnlineSource
	shardID entry.Hash
	head    proof.Head
	// state is the verifier before the checkpoint that was used last. Entries are planned in
	// ascending order, so no earlier one is needed again.
	state *verifier.Verifier
}

func (b *proofBuilder) planFile(ctx context.Context, file *verifier.ProofFile, position uint64) error {
	decoded, err := b.planEntry(ctx, &file.Entry, position)
	if err != nil {
		return err
	}
	for _, tombstonePosition := range verifier.ListCitedTombstones(decoded, 0) {
		var tombstone verifier.EntryProof
		if _, err := b.planEntry(ctx, &tombstone, tombstonePosition); err != nil {
			return err
		}
		file.Tombstones = append(file.Tombstones, tombstone)
	}
	return nil
}

// planEntry fills planned, except that its authority records and checkpoint have only positions,
// and no record has an inclusion path.
func (b *proofBuilder) planEntry(ctx context.Context, planned *verifier.EntryProof, position uint64) (*entry.Entry, error) {
	if err := b.advanceHead(ctx, position); err != nil {
		return nil, err
	}
	record, err := b.source.GetRecord(ctx, position, b.head)
	if err != nil {
		return nil, err
	}
	planned.Record.Record = record
	decoded, err := entry.Decode(record.Data)
	if err != nil {
		return nil, entry.Errorf(entry.CodeRejectedEntry, "entry at position %d is not valid: %v", position, err)
	}
	if !verifier.HasProvedAuthority(decoded.Kind) {
		return decoded, nil
	}
	checkpointPosition, err := b.source.EnsureCheckpoint(ctx, position, b.head)
	if err != nil {
		return nil, err
	}
	state, err := b.loadState(ctx, checkpointPosition)
	if err != nil {
		return nil, err
	}
	grant := state.FindProofGrant(decoded, record)
	authorityPositions := state.ListAuthorityPositions(grant, position)
	if authorityPositions == nil {
		return nil, entry.Errorf(entry.CodeRejectedEntry, "entry at position %d is not valid: grant %d did not exist there", position, grant)
	}
	for _, authorityPosition := range authorityPositions {
		planned.AuthorityRecords = append(planned.AuthorityRecords, verifier.ProvedRecord{Record: entry.Record{Position: authorityPosition}})
	}
	planned.Checkpoint = &verifier.ProvedRecord{Record: entry.Record{Position: checkpointPosition}}
	planned.Grants, err = state.ProveGrantPath(grant)
	return decoded, err
}

func (b *proofBuilder) advanceHead(ctx context.Context, position uint64) (err error) {
	if position > b.head.Size {
		if b.head, err = b.source.GetHead(ctx); err == nil && position > b.head.Size {
			err = entry.Errorf(entry.CodeUnavailable, "proof needs position %d, but the newest head has size %d", position, b.head.Size)
		}
	}
	return err
}

func (b *proofBuilder) loadState(ctx context.Context, checkpointPosition uint64) (*verifier.Verifier, error) {
	if b.state != nil && b.state.GetPosition()+1 == checkpointPosition {
		return b.state, nil
	}
	if err := b.advanceHead(ctx, checkpointPosition); err != nil {
		return nil, err
	}
	encoded, err := b.source.GetCheckpointState(ctx, checkpointPosition)
	if err != nil {
		return nil, err
	}
	b.state, err = verifier.Restore(encoded)
	return b.state, err
}

// proveRecords fills in every record of file. It keeps the data that planning read, because a
// compaction since then may have added stubs whose tombstones are not in the file.
func (b *proofBuilder) proveRecords(ctx context.Context, file *verifier.ProofFile) error {
	records := listRecords(&file.Entry)
	for i := range file.Tombstones {
		records = append(records, listRecords(&file.Tombstones[i])...)
	}
	var positions []uint64
	for _, record := range records {
		positions = append(positions, record.Position)
	}
	slices.Sort(positions)
	positions = slices.Compact(positions)
	proved, err := b.source.ProveRecords(ctx, positions, b.head)
	if err != nil {
		return err
	}
	plannedData := file.Entry.Record.Data
	for _, record := range records {
		index, _ := slices.BinarySearch(positions, record.Position)
		*record = proved[index]
		record.InclusionPath = append([]entry.Hash{}, record.InclusionPath...) // JSON [] and not null
	}
	file.Entry.Record.Data = plannedData
	return nil
}

func listRecords(planned *verifier.EntryProof) []*verifier.ProvedRecord {
	records := []*verifier.ProvedRecord{&planned.Record}
	for i := range planned.AuthorityRecords {
		records = append(records, &planned.AuthorityRecords[i])
	}
	if planned.Checkpoint != nil {
		records = append(records, planned.Checkpoint)
	}
	return records
}

// trimSignatures keeps a bare majority of replica signatures on each head. Verifiers ignore
// signatures that they do not need, so a spare one could be altered without failing the file.
func trimSignatures(file *verifier.FileHeader, shardHead *proof.Head, trust verifier.Trust) error {
	country := file.Shard.GetCountry()
	state, err := file.Registry.Verify(country, trust)
	if err != nil {
		return err
	}
	trimHead := func(name entry.ShardName, head *proof.Head) {
		for i, signature := range slices.Backward(head.Signatures) {
			trimmed := *head
			trimmed.Signatures = slices.Delete(slices.Clone(head.Signatures), i, i+1)
			if signature.Name == head.Origin && state.VerifyHead(name, trimmed) == nil {
				*head = trimmed
			}
		}
	}
	trimHead(file.Shard, shardHead)
	trimHead(entry.GetRegistryName(country), &file.Registry.Head)
	return nil
}
