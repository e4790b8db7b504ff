package recovery

import (
	"context"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// maxFetchedRecordCount bounds one request for the copy of a damaged record and its successors.
const maxFetchedRecordCount = 1024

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

// newSignerSource remembers no missing position, unlike newPageSource, because signers finds more keys as the chain advances.
func newSignerSource(signers *storage.SignerFinder) *source {
	read := batch.PageSource(signers.ReadPage)
	return &source{name: "the public keys of earlier records", read: read, findRecord: func(ctx context.Context, _ *cursor, frame storage.Frame) (entry.Record, bool) {
		records, err := read.FetchRecords(ctx, frame.Position, frame.Position)
		if err != nil {
			return entry.Record{}, false
		}
		return records[0], true
	}}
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
