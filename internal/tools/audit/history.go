package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxHistoryEntries bounds the memory of BuildHistoryProof, which holds the whole file.
const maxHistoryEntries = 50_000

// errErasedAfterHead means that a tombstone above a file's head has removed content that the file needs.
var errErasedAfterHead = errors.New("an event was erased after the head")

// BuildHistoryProof returns the file that proves all events of keys up to the newest head, after
// verifying it against source.Trust. With omitContent the file has no event key or payload. A port's file
// also covers its predecessor, unless source.Trust.AllowPortOnly is set.
func BuildHistoryProof(ctx context.Context, source *ClusterSource, keys [][]byte, omitContent bool) (*verifier.HistoryFile, *verifier.HistoryResult, error) {
	isInvalid := func(key []byte) bool { return len(key) == 0 || len(key) > entry.MaxKeyBytes }
	if len(keys) == 0 || len(keys) > verifier.MaxHistoryKeys || slices.ContainsFunc(keys, isInvalid) {
		return nil, nil, entry.Errorf(entry.CodeInvalidArgument, "a history proof needs 1 to %d keys of 1 to %d bytes each", verifier.MaxHistoryKeys, entry.MaxKeyBytes)
	}
	builder, err := buildShardHistory(ctx, source, keys, omitContent)
	if err == nil && !source.Trust.AllowPortOnly {
		err = builder.addPredecessor(ctx, keys, omitContent)
	}
	if err == nil {
		err = builder.addHeader(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	result, err := builder.file.Verify(source.Trust)
	if err != nil {
		return nil, nil, err
	}
	return builder.file, result, nil
}

// buildShardHistory returns a builder whose file has all but its header and predecessor.
func buildShardHistory(ctx context.Context, source *ClusterSource, keys [][]byte, omitContent bool) (*historyBuilder, error) {
	shardID, err := source.Client.GetShardID(ctx, source.Shard)
	if err != nil {
		return nil, err
	}
	for {
		head, err := source.GetHead(ctx)
		if err != nil {
			return nil, err
		}
		builder := &historyBuilder{source: source, shardID: shardID, file: &verifier.HistoryFile{Head: head}}
		if err := builder.addHistory(ctx, keys, omitContent); !errors.Is(err, errErasedAfterHead) {
			return builder, err
		}
	}
}

// historyBuilder fills in a file that has its head.
type historyBuilder struct {
	source  *ClusterSource
	shardID entry.Hash
	file    *verifier.HistoryFile
}

func (b *historyBuilder) addHistory(ctx context.Context, keys [][]byte, omitContent bool) error {
	if err := b.addKeys(ctx, keys, omitContent); err != nil {
		return err
	}
	if err := b.addRecords(ctx); err != nil {
		return err
	}
	grants, err := b.addGrants(ctx)
	if err != nil || len(b.file.Records) == 0 {
		return err
	}
	if err := b.addInheritedRotations(ctx, grants); err != nil {
		return err
	}
	return b.addRotations(ctx, grants)
}

// addHeader comes last, so that its registry has the replica sets that signed every head.
func (b *historyBuilder) addHeader(ctx context.Context) error {
	registryLog, err := b.source.GetRegistryLog(ctx)
	if err != nil {
		return err
	}
	b.file.FileHeader = verifier.NewFileHeader(verifier.FormatHistory, b.source.Shard, registryLog)
	if b.file.Predecessor != nil {
		if err := trimSignatures(&b.file.ListParts()[0].FileHeader, &b.file.Predecessor.Head, b.source.Trust); err != nil {
			return err
		}
	}
	return trimSignatures(&b.file.FileHeader, &b.file.Head, b.source.Trust)
}

func (b *historyBuilder) addKeys(ctx context.Context, keys [][]byte, omitContent bool) error {
	histories := make([]verifier.KeyHistory, len(keys))
	err := wait.VisitConcurrently(ctx, len(keys), len(keys), func(ctx context.Context, i int) (err error) {
		if histories[i].KeyHash = entry.HashKey(b.shardID, keys[i]); !omitContent {
			histories[i].Key = keys[i]
		}
		histories[i].Lists, err = b.findLists(ctx, keys[i])
		return err
	})
	if err != nil {
		return err
	}
	slices.SortFunc(histories, func(a, b verifier.KeyHistory) int { return bytes.Compare(a.KeyHash[:], b.KeyHash[:]) })
	b.file.Keys = slices.CompactFunc(histories, func(a, b verifier.KeyHistory) bool { return a.KeyHash == b.KeyHash })
	return nil
}

func (b *historyBuilder) findLists(ctx context.Context, key []byte) (lists []verifier.SignedRange, _ error) {
	entryCount := 0
	for list, err := range b.source.Client.FindPositions(ctx, b.source.Shard, client.Query{Key: key, ExactSpelling: true, To: b.file.Head.Size}) {
		if err != nil {
			return nil, err
		}
		if entryCount += len(list.Positions); entryCount > maxHistoryEntries {
			return nil, entry.Errorf(entry.CodeLimitExceeded, "key %q has more than %d entries, the limit of a history proof; use 'chainlog audit --key'", key, maxHistoryEntries)
		}
		slices.SortFunc(list.Signatures, func(a, b proof.ListSignature) int { return a.PublicKey.Compare(b.PublicKey) })
		positions := append([]uint64{}, list.Positions...) // JSON [] and not null
		lists = append(lists, verifier.SignedRange{LastPosition: list.LastPosition, Positions: positions, Signatures: list.Signatures})
	}
	return lists, nil
}

// appendRecords adds the records at positions to *records, and keeps those in ascending order.
func (b *historyBuilder) appendRecords(ctx context.Context, records *[]verifier.ProvedRecord, positions []uint64) error {
	proved, err := b.source.ProveRecords(ctx, positions, b.file.Head)
	for _, record := range proved {
		record.InclusionPath = append([]entry.Hash{}, record.InclusionPath...) // JSON [] and not null
		*records = append(*records, record)
	}
	slices.SortFunc(*records, func(a, b verifier.ProvedRecord) int { return cmp.Compare(a.Position, b.Position) })
	return err
}

func (b *historyBuilder) addRecords(ctx context.Context) error {
	b.file.Records = []verifier.ProvedRecord{}
	if err := b.appendRecords(ctx, &b.file.Records, b.file.ListPositions()); err != nil {
		return err
	}
	incompleteIndexes, err := b.file.RedactRecords(b.shardID)
	if err != nil || len(incompleteIndexes) == 0 {
		return err
	}
	// The replica withheld a body, or a later tombstone erased it. GetRecords accepts only the latter.
	var positions []uint64
	for _, index := range incompleteIndexes {
		positions = append(positions, b.file.Records[index].Position)
	}
	checked, err := b.source.Client.GetRecords(ctx, b.source.Shard, positions...)
	if err != nil {
		return err
	}
	for i, index := range incompleteIndexes {
		b.file.Records[index].Data = checked[i].Data
	}
	if incompleteIndexes, err = b.file.RedactRecords(b.shardID); err != nil || len(incompleteIndexes) == 0 {
		return err
	}
	for _, record := range checked {
		if slices.ContainsFunc(record.Entry.Events, func(event entry.Event) bool { return event.ErasedBy > b.file.Head.Size }) {
			return errErasedAfterHead
		}
	}
	return entry.Errorf(entry.CodeInvalidStub, "no accepted tombstone covers a stub at position %d", b.file.Records[incompleteIndexes[0]].Position)
}

// addGrants adds the genesis and every grant between it and a record, and returns those grants' positions.
func (b *historyBuilder) addGrants(ctx context.Context) (map[uint64]bool, error) {
	grants := map[uint64]bool{entry.RootGrant: true, entry.GenesisPosition: true}
	missing := []uint64{entry.GenesisPosition}
	for records := b.file.Records; ; records, missing = b.file.AuthorityRecords, nil {
		for _, record := range records {
			decoded, err := entry.Decode(record.Data)
			if err != nil {
				return nil, entry.Errorf(entry.CodeRejectedEntry, "entry at position %d is not valid: %v", record.Position, err)
			}
			if signer := decoded.GetAuthorityEntry().Grant; !grants[signer] {
				grants[signer], missing = true, append(missing, signer)
			}
		}
		if len(missing) == 0 {
			return grants, nil
		}
		if err := b.appendRecords(ctx, &b.file.AuthorityRecords, missing); err != nil {
			return nil, err
		}
	}
}

// addRotations adds the rotations of grants, and the hold rule, that precede the last record.
func (b *historyBuilder) addRotations(ctx context.Context, grants map[uint64]bool) error {
	var positions []uint64
	for _, kind := range []entry.Kind{entry.KindRotate, entry.KindHoldRule} {
		query := client.Query{Kind: kind, To: b.file.Records[len(b.file.Records)-1].Position}
		for record, err := range b.source.Client.FindRecords(ctx, b.source.Shard, query) {
			if err != nil {
				return err
			}
			if kind == entry.KindHoldRule || grants[record.Entry.Rotate.Grant] {
				positions = append(positions, record.Position)
			}
		}
	}
	return b.appendRecords(ctx, &b.file.AuthorityRecords, positions)
}
