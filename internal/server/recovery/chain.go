package recovery

import (
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

type signatureBytes [ed25519.SignatureSize]byte

// getLastSignature returns the end of an encoded entry, which erasure does not change.
func getLastSignature(data []byte) (signature signatureBytes) {
	copy(signature[:], data[max(0, len(data)-len(signature)):])
	return signature
}

// cursor is the end of a sequence of hashed records.
type cursor struct {
	batch.Anchor
	// timestamp and signature are those of the last record, or zero if its frame is damaged.
	timestamp int64
	signature signatureBytes
	// citedPosition is the last tombstone that a stub cites. selfContained is the last record up to which none cites a later one.
	citedPosition uint64
	selfContained batch.Anchor
}

func (c *cursor) addRecord(record *entry.Record, chainHash entry.Hash) {
	c.Position, c.ChainHash, c.timestamp = record.Position, chainHash, record.Timestamp
	c.signature = getLastSignature(record.Data)
	if c.citedPosition = max(c.citedPosition, storage.FindCitedPosition(record.Data)); c.citedPosition <= c.Position {
		c.selfContained = c.Anchor
	}
}

// chain links the frames of one log by their hashes, and takes the damaged ones from sources.
type chain struct {
	log    *storage.StoredLog
	frames *storage.FrameReader
	// last ends the records of interest. Its chain hash is zero if only the log knows it.
	last batch.Anchor
	// orders are the orders in which the sources are tried. nil stands for the log's own frames.
	orders [][]*source
	// repairs are those that the walk in progress has found.
	repairs []Repair
	// signers, unless nil, observes each record that the chain reads.
	signers *storage.SignerFinder
}

func newChain(log *storage.StoredLog, last batch.Anchor, sources []*source) *chain {
	c := &chain{log: log, frames: log.NewFrameReader(), last: last}
	for i := range max(1, len(sources)) {
		c.orders = append(c.orders, slices.Concat(onlyFrames, sources[i:], sources[:i]))
	}
	// A frame that passes its checksum can still be of another history.
	for i := range sources {
		c.orders = append(c.orders, slices.Concat(sources[i:i+1], c.orders[0]))
	}
	return c
}

var onlyFrames = []*source{nil}

func (c *chain) newCursor(start batch.Anchor) cursor {
	created := cursor{Anchor: start}
	if start.Position >= c.log.GetLocalRange().From {
		if frame, _ := c.frames.ReadFrame(start.Position); frame.Data != nil {
			created.addRecord(&frame.Record, start.ChainHash)
		}
	}
	created.citedPosition, created.selfContained = 0, start
	return created
}

func (c *chain) readFrame(position uint64) (storage.Frame, error) {
	frame, err := c.frames.ReadFrame(position)
	if position == c.last.Position && c.last.ChainHash != (entry.Hash{}) {
		frame.RowHash = c.last.ChainHash
	}
	return frame, err
}

// span is the records after a cursor, through the next position whose chain hash is stored.
type span struct {
	// end precedes that position if link is LinkUnknown, because a record is missing or the log ends.
	end  cursor
	link Link
	runs []Run
	// needsRepair is false if ordinary reads return these records.
	needsRepair bool
}

// readSpan takes each record after start from the first of order that has one.
func (c *chain) readSpan(ctx context.Context, start cursor, order []*source) (span, error) {
	result := span{end: start}
	for result.link == LinkUnknown && result.end.Position < c.last.Position && ctx.Err() == nil {
		frame, err := c.readFrame(result.end.Position + 1)
		if err != nil {
			return result, err
		}
		record, used, isFound := c.findRecord(ctx, &result.end, frame, order)
		if !isFound {
			break
		}
		if c.signers != nil {
			c.signers.ObserveRecord(&record)
		}
		result.end.addRecord(&record, c.frames.ComputeChainHash(result.end.ChainHash, &record))
		result.link, result.needsRepair = compareHashes(frame.RowHash, result.end.ChainHash), result.needsRepair || used != nil || !frame.IsServed
		if used != nil {
			result.runs = appendRun(result.runs, newRun(used, record))
		}
	}
	return result, ctx.Err()
}

func (c *chain) findRecord(ctx context.Context, previous *cursor, frame storage.Frame, order []*source) (_ entry.Record, used *source, isFound bool) {
	for _, candidate := range order {
		if candidate == nil {
			if frame.Data != nil {
				return frame.Record, nil, true
			}
		} else if record, isFound := candidate.findRecord(ctx, previous, frame); isFound && storage.FindCitedPosition(record.Data) <= c.last.Position {
			return record, candidate, true
		}
	}
	return entry.Record{}, nil, false
}

func compareHashes(stored, computed entry.Hash) Link {
	switch stored {
	case entry.Hash{}:
		return LinkUnknown
	case computed:
		return LinkEqual
	}
	return LinkDifferent
}

func newRun(used *source, record entry.Record) Run {
	run := Run{Source: used.name, Range: storage.Range{From: record.Position, To: record.Position}, source: used}
	if used.read == nil {
		run.records = []entry.Record{record}
	}
	return run
}

// appendRun extends the last of runs if next continues it.
func appendRun(runs []Run, next Run) []Run {
	if len(runs) == 0 || runs[len(runs)-1].source != next.source || runs[len(runs)-1].To+1 != next.From {
		return append(runs, next)
	}
	last := &runs[len(runs)-1]
	last.To, last.records = next.To, append(last.records, next.records...)
	return runs
}

// linkSpan returns a span with LinkEqual if any order of the sources gives one, and otherwise that of the
// frames alone. No hash would confirm a replacement in such a span.
func (c *chain) linkSpan(ctx context.Context, start cursor) (span, error) {
	for _, order := range c.orders {
		result, err := c.readSpan(ctx, start, order)
		if err != nil || result.link == LinkEqual {
			return result, err
		}
		if result.link == LinkUnknown {
			break // Every order has all sources.
		}
	}
	return c.readSpan(ctx, start, onlyFrames)
}

// walk returns the end of the longest chain after start, and the repairs after which the log serves it. It
// returns at most one for each segment. With needsLink, the chain ends at a stored chain hash.
func (c *chain) walk(ctx context.Context, start batch.Anchor, needsLink bool) (end cursor, repairs []Repair, _ error) {
	defer func() { c.repairs = nil }()
	for end = c.newCursor(start); end.Position < c.last.Position; {
		next, err := c.linkSpan(ctx, end)
		if err != nil || next.link == LinkDifferent || next.link == LinkUnknown && needsLink {
			return end, repairs, err
		}
		if next.needsRepair {
			if len(repairs) == 0 || repairs[len(repairs)-1].End.Position < c.log.GetSegmentRange(end.Position+1).From {
				repairs = append(repairs, Repair{Start: end.Anchor})
			}
			repair := &repairs[len(repairs)-1]
			repair.End, c.repairs = next.end.Anchor, repairs
			for _, run := range next.runs {
				repair.Runs = appendRun(repair.Runs, run)
			}
		}
		if end = next.end; next.link == LinkUnknown {
			break
		}
	}
	return end, repairs, nil
}

// compareAt reports whether the log continues the chain that has other's hash at its position.
func (c *chain) compareAt(ctx context.Context, other batch.Anchor) Link {
	if other.Position < c.log.GetLocalRange().From {
		stored, _ := c.log.GetChainHash(other.Position)
		return compareHashes(stored, other.ChainHash)
	}
	if frame, _ := c.readFrame(other.Position); frame.RowHash != (entry.Hash{}) {
		return compareHashes(frame.RowHash, other.ChainHash)
	}
	next, _ := c.linkSpan(ctx, c.newCursor(other))
	return next.link
}

// findDamage is StoredLog.FindDamage, without reading a batch again for each record of a damaged range.
func (c *chain) findDamage(ctx context.Context, from uint64) (uint64, error) {
	if from <= c.last.Position {
		if frame, err := c.readFrame(from); err == nil && !frame.IsServed {
			return from, nil
		}
	}
	return c.log.FindDamage(ctx, from)
}

// findAnchorBefore returns the last stored chain hash before the local position.
func (c *chain) findAnchorBefore(position uint64) (anchor batch.Anchor, err error) {
	for anchor.Position = position - 1; anchor.Position >= c.log.GetLocalRange().From; anchor.Position-- {
		if anchor.ChainHash, err = c.log.GetChainHash(anchor.Position); err == nil {
			return anchor, nil
		}
	}
	anchor.ChainHash, err = c.log.GetChainHash(anchor.Position)
	return anchor, err
}

// findNextAnchor returns the first position from position on whose chain hash is stored, or the last one.
func (c *chain) findNextAnchor(position uint64) (uint64, error) {
	for ; position < c.last.Position; position++ {
		if frame, err := c.readFrame(position); err != nil || frame.RowHash != (entry.Hash{}) {
			return position, err
		}
	}
	return position, nil
}
