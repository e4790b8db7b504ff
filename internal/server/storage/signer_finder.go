package storage

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
)

// SignerFinder rebuilds the records of a StoredLog whose only damage is their public key. It searches the earlier
// records that its caller has observed, and not the local files, so a repair of those does not change its results.
type SignerFinder struct {
	log   *recordLog
	mutex sync.Mutex
	// authority maps the position of each observed grant, genesis, rotation and import to its entry.
	authority map[uint64][]byte
	// sharedPositions are those of authority that are no grants, and so may name the key of any grant.
	sharedPositions []uint64
	keys            map[segmentSigner][]byte
}

type segmentSigner struct{ firstPosition, number uint64 }

// NewSignerFinder returns a SignerFinder that has observed no record.
func (l *StoredLog) NewSignerFinder() *SignerFinder {
	return &SignerFinder{log: l.log, authority: map[uint64][]byte{}, keys: map[segmentSigner][]byte{}}
}

// ObserveRecord keeps a copy of record if it can name a public key.
func (f *SignerFinder) ObserveRecord(record *entry.Record) {
	header, err := entry.DecodeHeader(record.Data)
	if err != nil || !slices.Contains([]entry.Kind{entry.KindGenesis, entry.KindGrant, entry.KindRotate, entry.KindInherit}, header.Kind) {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isKnown := f.authority[record.Position]; !isKnown && header.Kind != entry.KindGrant {
		f.sharedPositions = append(f.sharedPositions, record.Position)
	}
	f.authority[record.Position] = slices.Clone(record.Data)
}

// ReadPage is a batch.PageSource of the unverified, rebuilt record at position from.
func (f *SignerFinder) ReadPage(_ context.Context, from, _ uint64, accept func(batch.Page) error) error {
	record, isRebuilt := f.rebuildRecord(from)
	if !isRebuilt {
		return ErrNotStored
	}
	return accept(batch.Page{FirstPosition: from, Records: entry.AppendRecord(nil, record)})
}

func (f *SignerFinder) rebuildRecord(position uint64) (_ entry.Record, isRebuilt bool) {
	frame := f.log.findDamagedFrame(position)
	if frame.signerNumber == 0 {
		return entry.Record{}, false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	signer := segmentSigner{f.log.getSegment(position).first, uint64(frame.signerNumber)}
	record, isRebuilt := f.log.codec.searchSigner(&frame, f.scanCandidates(&frame, f.keys[signer]))
	if offset := getSignerOffset(record.Data); isRebuilt && offset >= 0 {
		f.keys[signer] = slices.Clone(record.Data[offset:][:signerBytes])
	}
	return record, isRebuilt
}

// scanCandidates yields knownKey, and then the entries that may name the signer of frame.
func (f *SignerFinder) scanCandidates(frame *storedRecord, knownKey []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if !yield(knownKey) || !yield(frame.Data) {
			return
		}
		header, _ := entry.DecodeHeader(frame.Data)
		for _, position := range slices.Concat([]uint64{header.Grant, entry.GenesisPosition}, f.sharedPositions) {
			if position == 0 || position >= frame.Position {
				continue
			}
			data := f.authority[position]
			if data == nil && f.log.isEvicted(position) {
				record, _ := f.log.getRecord(position) // Another candidate may have the key.
				data = record.Data
			}
			if !yield(data) {
				return
			}
		}
	}
}
