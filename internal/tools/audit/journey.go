package audit

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const maxConcurrentJourneyShards = 16

// JourneyRequest selects the content of a journey's proof.
type JourneyRequest struct {
	Client *client.Client
	// Shards includes the predecessor of each port.
	Shards []entry.ShardName
	Key    string
	Trust  verifier.Trust
	// MaxRecordBytes bounds the records and their proofs, which the builder holds in memory.
	MaxRecordBytes int
	Logger         *slog.Logger
}

// BuildJourneyProof returns the file that proves all events of a key and of its containers up to
// each shard's newest head, after verifying it against request.Trust.
func BuildJourneyProof(ctx context.Context, request JourneyRequest) (*verifier.JourneyFile, *custody.Journey, error) {
	request.Shards, request.Trust.JourneyShards = slices.Sorted(slices.Values(request.Shards)), nil
	for _, shard := range request.Shards {
		request.Trust.JourneyShards = append(request.Trust.JourneyShards, string(shard))
	}
	for {
		builder := &journeyBuilder{JourneyRequest: request, file: verifier.NewJourneyFile(request.Key), isAdded: map[string]bool{}}
		for _, shard := range request.Shards {
			builder.file.Shards = append(builder.file.Shards, verifier.JourneyShard{Shard: shard})
		}
		if journey, err := builder.buildFile(ctx); !errors.Is(err, errErasedAfterHead) {
			return builder.file, journey, err
		}
	}
}

// journeyBuilder fills in a file that has the names of Shards, in the same order.
type journeyBuilder struct {
	JourneyRequest
	file *verifier.JourneyFile
	// isAdded has the spellings whose histories every shard of file has.
	isAdded map[string]bool
}

// buildFile adds one level of containers at a time: those that the verifier reports as missing.
func (b *journeyBuilder) buildFile(ctx context.Context) (*custody.Journey, error) {
	// A country's head follows those of its ports, so that it has the split of one that has just opened.
	for _, isPort := range []bool{true, false} {
		err := b.visitShards(ctx, func(ctx context.Context, shard *verifier.JourneyShard, history *historyBuilder) error {
			if shard.Shard.IsPort() != isPort {
				return nil
			}
			return addJourneyHead(ctx, shard, history)
		})
		if err != nil {
			return nil, err
		}
	}
	if err := b.visitShards(ctx, b.addImportEnd); err != nil {
		return nil, err
	}
	for keys := []string{b.Key}; ; {
		if err := b.addHistories(ctx, keys); err != nil {
			return nil, err
		}
		if err := b.setRegistries(ctx); err != nil {
			return nil, err
		}
		journey, err := custody.VerifyJourney(ctx, b.file, b.Trust)
		missing, isMissing := errors.AsType[*custody.MissingHistoryError](err)
		if err == nil {
			return journey, wait.VisitConcurrently(ctx, len(journey.Shards), maxConcurrentJourneyShards, func(ctx context.Context, index int) error {
				return b.checkErasedHolds(ctx, journey.Shards[index], append([]string{epcis.NormalizeIdentifier(b.Key)}, journey.Containers...))
			})
		} else if !isMissing {
			return nil, err
		}
		keys = missing.Keys
	}
}

// visitShards calls visit concurrently for each shard, with an empty history at that shard's head.
func (b *journeyBuilder) visitShards(ctx context.Context, visit func(context.Context, *verifier.JourneyShard, *historyBuilder) error) error {
	return wait.VisitConcurrently(ctx, len(b.file.Shards), maxConcurrentJourneyShards, func(ctx context.Context, index int) error {
		shard := &b.file.Shards[index]
		shardID, err := b.Client.GetShardID(ctx, shard.Shard)
		if err != nil {
			return err
		}
		// An unconfirmed head could end before an acknowledged event.
		source := &ClusterSource{Client: b.Client, Shard: shard.Shard, Trust: b.Trust, MinPosition: entry.GenesisPosition, Logger: b.Logger}
		return visit(ctx, shard, &historyBuilder{source: source, shardID: shardID, file: &verifier.HistoryFile{Head: shard.Head}})
	})
}

func addJourneyHead(ctx context.Context, shard *verifier.JourneyShard, history *historyBuilder) (err error) {
	if shard.Head, err = history.source.GetHead(ctx); err != nil {
		return err
	}
	history.file.Head = shard.Head
	var last []verifier.ProvedRecord
	if err := history.appendRecords(ctx, &last, []uint64{shard.Head.Size}); err != nil {
		return err
	}
	if shard.LastLeaf = verifier.NewTimestampProof(history.shardID, last[0]); shard.Shard.IsPort() {
		return nil
	}
	if shard.Splits, err = history.proveKind(ctx, entry.KindSplit); err == nil {
		shard.Epochs, err = history.proveKind(ctx, entry.KindEpoch)
	}
	return err
}

func (b *historyBuilder) proveKind(ctx context.Context, kind entry.Kind) (_ *verifier.KindHistory, err error) {
	history := &verifier.KindHistory{Records: []verifier.ProvedRecord{}}
	history.Lists, err = b.findLists(ctx, client.Query{Kind: kind})
	for index := 0; err == nil && index < len(history.Lists); index++ {
		err = b.appendRecords(ctx, &history.Records, history.Lists[index].Positions)
	}
	return history, err
}

// addImportEnd applies to a port that inherited from a shard with a recovery.
func (b *journeyBuilder) addImportEnd(ctx context.Context, shard *verifier.JourneyShard, history *historyBuilder) error {
	country := shard.Shard.GetCountry()
	state, err := b.Client.GetCachedRegistry(ctx, country)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(b.Shards, func(name entry.ShardName) bool { return string(name) == country })
	if port, _ := state.GetShard(shard.Shard); !port.Inherits || index < 0 || len(b.file.Shards[index].Epochs.Records) == 0 {
		return nil
	}
	record, err := b.Client.FindImportEnd(ctx, shard.Shard)
	if err != nil {
		return err
	}
	var proved []verifier.ProvedRecord
	if err = history.appendRecords(ctx, &proved, []uint64{record.Position}); err == nil {
		shard.ImportEnd = &proved[0]
	}
	return err
}

// listNewSpellings returns the spellings of keys that the file lacks, with the unlisted ones that the replicas of any shard know.
func (b *journeyBuilder) listNewSpellings(ctx context.Context, keys []string) (added [][]byte, _ error) {
	spellings := make([][]string, len(b.file.Shards))
	err := wait.VisitConcurrently(ctx, len(spellings), maxConcurrentJourneyShards, func(ctx context.Context, index int) (err error) {
		shard := &b.file.Shards[index]
		spellings[index], err = b.Client.FindUnlistedSpellings(ctx, shard.Shard, keys, client.Query{To: shard.Head.Size})
		return err
	})
	for _, key := range keys {
		spellings = append(spellings, custody.ListJourneySpellings(key))
	}
	for _, spelling := range slices.Concat(spellings...) {
		if !b.isAdded[spelling] {
			added, b.isAdded[spelling] = append(added, []byte(spelling)), true
		}
	}
	return added, err
}

func (b *journeyBuilder) addHistories(ctx context.Context, keys []string) error {
	spellings, err := b.listNewSpellings(ctx, keys)
	if err != nil {
		return err
	}
	for part := range slices.Chunk(spellings, verifier.MaxHistoryKeys) {
		err := b.visitShards(ctx, func(ctx context.Context, shard *verifier.JourneyShard, history *historyBuilder) error {
			err := history.addHistory(ctx, part, false)
			shard.Histories = append(shard.Histories, verifier.JourneyHistory{Keys: history.file.Keys, Records: history.file.Records, AuthorityRecords: history.file.AuthorityRecords})
			return err
		})
		if err = cmp.Or(err, b.checkSize()); err != nil {
			return err
		}
	}
	return nil
}

// checkErasedHolds fails if an unlisted spelling of keys may have a hold that shard lacks, because erasure has left only that spelling's hash.
func (b *journeyBuilder) checkErasedHolds(ctx context.Context, shard *verifier.ProvedShard, keys []string) error {
	var positions []uint64
	for links := range slices.Chunk(slices.DeleteFunc(keys, func(key string) bool { return !epcis.HasUnlistedSpellings(key) }), proof.MaxSelectorKeys) {
		references, err := b.Client.FindHoldReferences(ctx, shard.Name, links)
		if err != nil {
			return err
		}
		for _, target := range slices.Concat(slices.Collect(maps.Values(references))...) {
			if target.Position <= shard.Size {
				positions = append(positions, target.Position)
			}
		}
		for part, err := range b.Client.FindUnlistedPositions(ctx, shard.Name, links, client.Query{To: shard.Size}) {
			if err != nil {
				return err
			}
			positions = append(positions, part...)
		}
	}
	slices.Sort(positions)
	for record, err := range b.Client.StreamRecords(ctx, shard.Name, slices.Compact(positions)) {
		if err != nil {
			return err
		}
		for _, event := range record.Entry.Events {
			if _, change := custody.ParseHoldType(event.Type); change == custody.HoldOpened && event.IsStub() && shard.Keys[event.KeyHash] == "" {
				return entry.Errorf(entry.CodeNotFound, "position %d of %s has an erased hold that may be open, under a spelling that the proof lacks; give that spelling as the key", record.Position, shard.Name)
			}
		}
	}
	return nil
}

func (b *journeyBuilder) checkSize() error {
	byteCount := 0
	for _, shard := range b.file.Shards {
		for _, history := range shard.Histories {
			for _, record := range slices.Concat(history.Records, history.AuthorityRecords) {
				byteCount += len(record.Data) + len(record.InclusionPath)*len(entry.Hash{})
			}
		}
	}
	if byteCount > b.MaxRecordBytes {
		return entry.Errorf(entry.CodeLimitExceeded, "the records of the journey exceed %d bytes; name fewer shards, or prove each key's history", b.MaxRecordBytes)
	}
	return nil
}

// setRegistries follows the histories, so that each registry has the replica sets that signed them, and the port of each split.
func (b *journeyBuilder) setRegistries(ctx context.Context) error {
	states := map[string]*verifier.Registry{}
	for index := range b.file.Shards {
		shard := &b.file.Shards[index]
		country := shard.Shard.GetCountry()
		if states[country] == nil {
			if _, err := b.Client.GetRegistry(ctx, country); err != nil {
				return err
			}
			registryLog, err := b.Client.GetRegistryLog(ctx, country)
			if err == nil {
				states[country], err = registryLog.Verify(country, b.Trust)
			}
			if err != nil {
				return err
			}
			trimHead(states[country], entry.GetRegistryName(country), &registryLog.Head)
			b.file.Registries[country] = registryLog
		}
		trimHead(states[country], shard.Shard, &shard.Head)
	}
	return nil
}
