package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// verifyChunks reads those of chunks that the round has not read, and reports whether all are intact. It moves the others to r.damaged.
func (r *round) verifyChunks(ctx context.Context, chunks []chunk) (areIntact bool, _ error) {
	damagedCount := len(r.damaged)
	for _, listed := range slices.Clone(chunks) {
		if r.verifiedNames[listed.Name] {
			continue
		}
		switch err := r.verifyChunk(ctx, listed); {
		case isDamage(err):
			r.config.Logger.Info("a chunk in the object store is unusable, and is replaced", "error", err)
			r.chunks, r.damaged = slices.DeleteFunc(r.chunks, func(c chunk) bool { return c == listed }), append(r.damaged, listed)
			r.recordDamage(listed.Name)
		case err != nil:
			return false, err
		default:
			r.verifiedNames[listed.Name] = true
		}
	}
	return len(r.damaged) == damagedCount, nil
}

// verifyChunk also calls a chunk damaged that has the replica's records, but the head or a stub of an abandoned history.
// Its erasedPosition then says nothing about the replica's tombstones.
func (r *round) verifyChunk(ctx context.Context, listed chunk) error {
	content, err := r.config.readChunk(ctx, listed, r.config.VerifyHead)
	if err != nil {
		return err
	}
	claim := storage.ObjectClaim{Position: listed.last, ChainHash: listed.lastChainHash, Head: content.Head, CitedPosition: content.citedPosition}
	origin, err := r.config.Store.ClassifyObject(claim, func() bool { return r.hasCaughtUp(ctx) })
	isOwn := origin == storage.OriginOwn
	if isOwn && content.citedPosition > 0 && listed.last > r.getStartPosition() {
		isOwn, err = r.hasOwnStubs(content)
	}
	switch {
	case err != nil:
		// The cause may resemble damage of the chunk, so it is not wrapped.
		return fmt.Errorf("compare %s with the replica's records: %s", listed.Name, r.reportError(err).Error())
	case !isOwn:
		return newInvalidError(listed.Name, errors.New("its head or a stub is of another history"))
	}
	return nil
}

// hasOwnStubs reports whether the replica has each stub of content after the start, with the same citation.
func (r *round) hasOwnStubs(content *chunkContent) (bool, error) {
	first := max(content.first, r.getStartPosition()+1)
	page, err := r.readLocalPage(first, content.last)
	if err != nil {
		return false, err
	}
	expected, expectedErr := entry.DecodeRecords(first, page)
	actual, actualErr := entry.DecodeRecords(content.first, content.page)
	if err := errors.Join(expectedErr, actualErr); err != nil {
		return false, err
	}
	return slices.EqualFunc(actual[first-content.first:], expected, func(actual, expected entry.Record) bool {
		return bytes.Equal(actual.Data, expected.Data) || slices.EqualFunc(listCitations(actual), listCitations(expected), func(actual, expected uint64) bool {
			return actual == 0 || actual == expected
		})
	}), nil
}

// listCitations returns entry.Event.ErasedBy of each event.
func listCitations(record entry.Record) (positions []uint64) {
	_ = entry.ScanEvents(record.Data, func(_ int, event entry.Event, _, _ int) { positions = append(positions, event.ErasedBy) }) // An entry that does not decode has no stubs.
	return positions
}

// verifyStarts forgets the starts whose state is not the replica's, or whose segment has no valid head, so that advanceStart replaces them.
func (r *round) verifyStarts(ctx context.Context) error {
	for _, start := range slices.Clone(r.starts) {
		expected, localErr := r.readLocalState(start.Position)
		actual, err := r.config.readStart(ctx, start)
		if r.reportError(localErr) == nil && err == nil && !bytes.Equal(actual, expected) {
			err = newInvalidError(start.Name, errors.New("it has another state"))
		}
		if err == nil {
			err = r.config.CheckSegmentHead(ctx, start.Position, start.chainHash, r.config.VerifyHead)
		}
		if isDamage(err) {
			r.starts = slices.DeleteFunc(r.starts, func(other Start) bool { return other == start })
			r.recordDamage(start.Name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// recordDamage keeps later rounds, which read only names, from counting on an object.
func (r *round) recordDamage(objectName string) {
	position := r.findStoredPosition()
	r.updateStatus(func(status *Status) {
		r.damagedNames[objectName], status.Position = true, min(status.Position, position)
	})
}
