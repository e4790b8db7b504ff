package recovery

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

const (
	// maxFetchedRecordCount bounds one request for the copy of a damaged record and its successors.
	maxFetchedRecordCount = 1024
	// maxProposalMissCount bounds the damaged records for which all proposed entries are hashed without a match.
	maxProposalMissCount = 16
)

// source offers unverified replacements for damaged frames.
type source struct {
	name string
	// findRecord returns a record that may follow previous in place of frame.
	findRecord func(ctx context.Context, previous *cursor, frame storage.Frame) (_ entry.Record, isFound bool)
	// read returns the same records by position. It is nil if they must be kept in memory.
	read batch.PageSource
}

func newPageSource(log *storage.StoredLog, name string, read batch.PageSource) *source {
	var page []entry.Record
	var missingPosition uint64
	return &source{name: name, read: read, findRecord: func(ctx context.Context, _ *cursor, frame storage.Frame) (entry.Record, bool) {
		if frame.Position == missingPosition {
			return entry.Record{}, false
		}
		if len(page) == 0 || frame.Position-page[0].Position >= uint64(len(page)) {
			fetched, err := read.FetchRecords(ctx, frame.Position, min(frame.Position+maxFetchedRecordCount-1, log.GetLocalRange().To))
			if err != nil {
				missingPosition = frame.Position
				return entry.Record{}, false
			}
			page = fetched
		}
		return page[frame.Position-page[0].Position], true
	}}
}

func newCopySource(log *storage.StoredLog, copied batch.Copy) *source {
	return newPageSource(log, copied.String(), log.AddSignerFallback(newPageReader(copied)))
}

func newPageReader(copied batch.Copy) batch.PageSource {
	return (&batch.Copies{List: []batch.Copy{copied}}).ReadPage
}

// listObjectSources returns one source for each history that a segment has in objects.
func listObjectSources(log *storage.StoredLog, objects objectListing) (sources []*source) {
	historyCount := 0
	for _, histories := range objects {
		historyCount = max(historyCount, len(histories))
	}
	for index := range historyCount {
		sources = append(sources, newPageSource(log, objectStoreName, func(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
			histories := objects[log.GetSegmentRange(from).From]
			if index >= len(histories) {
				return storage.ErrNotStored
			}
			var failures error
			for _, object := range histories[index] {
				page, err := readObjectPage(ctx, log, object, from, to)
				if err == nil {
					return accept(page)
				}
				failures = errors.Join(failures, err)
			}
			return failures
		}))
	}
	return sources
}

// listGenesisSources returns, if the log's first frame is damaged, one source for each timestamp that it may have.
func listGenesisSources(log *storage.StoredLog, genesis []byte) (sources []*source) {
	if local := log.GetLocalRange(); local.From > entry.GenesisPosition || local.To == 0 {
		return nil
	}
	if frame, _ := log.NewFrameReader().ReadFrame(entry.GenesisPosition); frame.Data != nil {
		return nil
	}
	timestamps, _ := log.ListGenesisTimestamps() // A peer may still have an unreadable record.
	for _, timestamp := range timestamps {
		sources = append(sources, &source{name: "the registry", findRecord: func(_ context.Context, _ *cursor, frame storage.Frame) (entry.Record, bool) {
			return entry.Record{Position: entry.GenesisPosition, Timestamp: timestamp, Data: genesis}, frame.Position == entry.GenesisPosition
		}})
	}
	return sources
}

// newProposalSource returns the entries of a write-ahead log, which have no positions and need not be committed.
// proposed yields them in order, each with a lower bound for its timestamp.
func newProposalSource(log *storage.StoredLog, proposed iter.Seq2[int64, []byte]) *source {
	var entries []entry.Record
	for timestamp, data := range proposed {
		entries = append(entries, entry.Record{Timestamp: timestamp, Data: data})
	}
	hasher, nextIndex, missCount := log.NewFrameReader(), 0, 0
	return &source{name: "the write-ahead log", findRecord: func(_ context.Context, previous *cursor, frame storage.Frame) (entry.Record, bool) {
		if frame.HasForeignStub {
			return entry.Record{}, false // No tombstone of this log would erase the body again.
		}
		hasRow := frame.RowHash != entry.Hash{}
		if !hasRow {
			// The entry after that of the previous record is the only candidate, and a later row decides.
			nextIndex = slices.IndexFunc(entries, func(record entry.Record) bool { return bytes.HasSuffix(record.Data, previous.signature[:]) }) + 1
		}
		for i := 0; i < len(entries) && missCount < maxProposalMissCount; i++ {
			index := (nextIndex + i) % len(entries)
			record := entry.Record{Position: frame.Position, Timestamp: max(entries[index].Timestamp, previous.timestamp), Data: entries[index].Data}
			if !hasRow || hasher.ComputeChainHash(previous.ChainHash, &record) == frame.RowHash {
				nextIndex = index + 1
				return record, true
			}
		}
		missCount++
		return entry.Record{}, false
	}}
}
