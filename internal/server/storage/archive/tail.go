package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// readConcurrency hides the latency of a remote store.
	readConcurrency = 8
	// maxKeptPageBytes bounds the records that one FindTails keeps in memory, since a running owner soon deletes its chunks.
	maxKeptPageBytes = 128 << 20
)

// Tail is a sequence of chunks that continue each other by their hashes. A signed head covers its end.
type Tail struct {
	location Location
	// chunks have ascending first positions, and may lack their page. Each is used up to the first position of the next.
	chunks []*chunkContent
	End    batch.Anchor
}

// UnusableObject is an object that may hold records up to LastPosition.
type UnusableObject struct {
	LastPosition uint64
	Err          error
}

func (l Location) readChunk(ctx context.Context, listed chunk, verifyHead func(proof.Head) error) (*chunkContent, error) {
	return objectstore.ReadAnyCopy(ctx, l.Bucket, isDamage, func(ctx context.Context) (*chunkContent, error) {
		data, err := l.readObject(ctx, listed.Object, maxContentBytes)
		if err != nil {
			return nil, err
		}
		content, err := decodeChunk(l.ShardID, listed, data)
		if err == nil && verifyHead != nil {
			err = verifyHead(content.Head)
		}
		if err != nil {
			return nil, newInvalidError(listed.Name, err)
		}
		return content, nil
	})
}

// FindTails returns the longest tails of every history and epoch that end after position, the one that ends last first. Each
// holds the tombstones that its stubs cite. If verifyHead is nil, the caller must verify Tail.GetHead.
func (l Location) FindTails(ctx context.Context, position uint64, verifyHead func(proof.Head) error) (tails []*Tail, unusable []UnusableObject, _ error) {
	found, err := l.listTailObjects(ctx)
	if err != nil {
		return nil, nil, err
	}
	listed := slices.DeleteFunc(found.chunks, func(c chunk) bool { return c.last <= position })
	contents, failures := make([]*chunkContent, len(listed)), make([]error, len(listed))
	epochs := make([][]batch.Anchor, len(listed))
	var pageBytes atomic.Int64
	var reads errgroup.Group
	reads.SetLimit(readConcurrency)
	for i := range listed {
		reads.Go(func() error {
			if contents[i], failures[i] = l.readChunk(ctx, listed[i], verifyHead); failures[i] == nil {
				if epochs[i] = listEpochRecords(contents[i]); pageBytes.Add(int64(len(contents[i].page))) > maxKeptPageBytes {
					contents[i].page = nil
				}
			}
			return ctx.Err()
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, nil, err
	}
	for i, err := range failures {
		if err != nil {
			unusable = append(unusable, UnusableObject{listed[i].last, err})
		}
	}
	contents = slices.DeleteFunc(contents, func(c *chunkContent) bool { return c == nil })
	epochRecords := slices.Concat(epochs...)
	for _, last := range slices.SortedStableFunc(slices.Values(contents), func(a, b *chunkContent) int { return cmp.Compare(b.last, a.last) }) {
		if slices.ContainsFunc(tails, func(tail *Tail) bool {
			return tail.HasChainHash(last.last, last.lastChainHash) &&
				!slices.ContainsFunc(epochRecords, func(epoch batch.Anchor) bool {
					return epoch.Position > last.last && tail.HasChainHash(epoch.Position, epoch.ChainHash)
				})
		}) {
			continue
		}
		chunks := followPredecessors(contents, last)
		if index := slices.IndexFunc(chunks, func(c *chunkContent) bool { return c.citedPosition > last.last }); index >= 0 {
			err := fmt.Errorf("object %s has a stub whose tombstone at position %d is not stored", chunks[index].Name, chunks[index].citedPosition)
			unusable = append(unusable, UnusableObject{last.last, err})
		} else {
			tails = append(tails, &Tail{l, chunks, batch.Anchor{Position: last.last, ChainHash: last.lastChainHash}})
		}
	}
	return tails, unusable, nil
}

func listEpochRecords(content *chunkContent) (epochs []batch.Anchor) {
	records, _ := entry.DecodeRecords(content.first, content.page) // decodeChunk has accepted the page.
	for i, record := range records {
		if decoded, err := entry.Decode(record.Data); err == nil && decoded.Kind == entry.KindEpoch {
			epochs = append(epochs, batch.Anchor{Position: record.Position, ChainHash: content.chainHashes[i+1]})
		}
	}
	return epochs
}

// ListChunkEnds returns the last record of each chunk of any history, as its name states it.
func (l Location) ListChunkEnds(ctx context.Context) (ends []batch.Anchor, _ error) {
	found, err := l.listTailObjects(ctx)
	for _, listed := range found.chunks {
		ends = append(ends, batch.Anchor{Position: listed.last, ChainHash: listed.lastChainHash})
	}
	return ends, err
}

// followPredecessors returns the sequence of candidates that ends with last, and prefers the earlier candidates.
func followPredecessors(candidates []*chunkContent, last *chunkContent) []*chunkContent {
	for chunks := []*chunkContent{last}; ; {
		next := chunks[len(chunks)-1]
		index := slices.IndexFunc(candidates, func(c *chunkContent) bool {
			return c.first < next.first && c.hasChainHash(next.first-1, next.PreviousChainHash)
		})
		if index < 0 {
			slices.Reverse(chunks)
			return chunks
		}
		chunks = append(chunks, candidates[index])
	}
}

// GetFirstPosition returns that of the tail's first record.
func (t *Tail) GetFirstPosition() uint64 { return t.chunks[0].first }

// GetHead returns the head that covers the tail.
func (t *Tail) GetHead() proof.Head { return t.chunks[len(t.chunks)-1].Head }

func (t *Tail) findChunk(position uint64) *chunkContent {
	return t.chunks[max(0, sort.Search(len(t.chunks), func(i int) bool { return t.chunks[i].first > position })-1)]
}

// HasChainHash reports whether the tail continues or contains chainHash at position.
func (t *Tail) HasChainHash(position uint64, chainHash entry.Hash) bool {
	return position <= t.End.Position && t.findChunk(position).hasChainHash(position, chainHash)
}

// ReadPage is a batch.PageSource.
func (t *Tail) ReadPage(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
	listed := t.findChunk(from)
	if from < listed.first || from > min(to, listed.last) {
		return entry.Errorf(entry.CodeInvalidArgument, "the tail has positions %d to %d, but from is %d and to is %d", t.GetFirstPosition(), t.End.Position, from, to)
	}
	content := listed
	if content.page == nil {
		var err error
		if content, err = t.rereadChunk(ctx, listed, from); err != nil {
			return err
		}
	}
	records, err := entry.DecodeRecords(content.first, content.page)
	if err != nil {
		return err
	}
	page := batch.Page{FirstPosition: from}
	// The rest of a chunk may be of another history.
	for position := from; position <= min(to, content.last, listed.last) && t.findChunk(position) == listed; position++ {
		page.Records, page.LastChainHash = entry.AppendRecord(page.Records, records[position-content.first]), content.chainHashes[position+1-content.first]
	}
	return accept(page)
}

// rereadChunk returns listed with its page or, if a running owner has replaced it, a chunk that has its records from position on.
func (t *Tail) rereadChunk(ctx context.Context, listed *chunkContent, position uint64) (*chunkContent, error) {
	content, readErr := t.location.readChunk(ctx, listed.chunk, nil)
	if !isDamage(readErr) {
		return content, readErr
	}
	found, err := t.location.listTailObjects(ctx)
	for _, other := range found.chunks {
		if other.first > position || other.last < position {
			continue
		}
		last := min(other.last, listed.last)
		if content, err := t.location.readChunk(ctx, other, nil); err == nil && content.hasChainHash(last, listed.chainHashes[last+1-listed.first]) {
			return content, nil
		}
	}
	return nil, errors.Join(readErr, err)
}

// ListStarts returns the starts of every history, and a zero Start for the genesis if a history may have no other.
func (l Location) ListStarts(ctx context.Context) ([]Start, error) {
	found, err := l.listTailObjects(ctx)
	if len(found.starts) == 0 || findContiguousEnd(found.chunks, 0) > 0 {
		found.starts = append(found.starts, Start{})
	}
	return found.starts, err
}

// ReadStartState returns the verifier before the checkpoint of start, or before the genesis. It is
// untrusted until it has accepted a checkpoint that a signed head covers.
func (l Location) ReadStartState(ctx context.Context, start Start) (*verifier.Verifier, error) {
	encoded, err := l.readStart(ctx, start)
	if err != nil || len(encoded) == 0 {
		return verifier.New(l.ShardID), err
	}
	state, err := verifier.Restore(encoded)
	if err == nil && (state.GetShardID() != l.ShardID || state.GetPosition() == 0 || state.GetPosition() >= start.Position) {
		err = fmt.Errorf("its state is of shard %s at position %d", state.GetShardID(), state.GetPosition())
	}
	if err != nil {
		return nil, newInvalidError(start.Name, err)
	}
	return state, nil
}

func (l Location) readStart(ctx context.Context, start Start) ([]byte, error) {
	return objectstore.ReadAnyCopy(ctx, l.Bucket, isDamage, func(ctx context.Context) ([]byte, error) {
		data, err := l.readObject(ctx, start.Object, maxContentBytes)
		if err != nil {
			return nil, err
		}
		if data, err = getDecoder().DecodeAll(data, nil); err != nil {
			return nil, newInvalidError(start.Name, err)
		}
		return data, nil
	})
}
