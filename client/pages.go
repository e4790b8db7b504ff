package client

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// verifyPages checks that pages continue the chain, match majority-signed heads and have only
// justified stubs. Only then does it advance the chain.
func (t *tailer) verifyPages(pages []*api.Page) (*Batch, error) {
	records, err := decodePages(t.chain.GetPosition()+1, pages)
	if err != nil {
		return nil, err
	}
	// The last head covers all the records. A relay passes each page on, so it checks every head.
	checkedPages := pages[len(pages)-1:]
	batch := recycledBatches.Get().(*Batch)
	batch.allRecords = slices.Grow(batch.allRecords, len(records))[:len(records)]
	batch.Records = batch.allRecords
	if t.options.RelayOffer != nil {
		checkedPages, batch.Pages = pages, pages
	}
	heads, registryPosition := make([]proof.Head, len(checkedPages)), uint64(0)
	for i, page := range checkedPages {
		if heads[i], err = proof.ParseHead(page.GetHead()); err != nil {
			return nil, err
		}
		batch.Head, registryPosition = heads[i], max(registryPosition, page.GetRegistryPosition())
	}
	snapshot, err := t.client.cluster.getRegistryForHead(t.ctx, t.shard, registryPosition)
	if err != nil {
		return nil, err
	}
	if batch.prepared, err = verifier.PrepareRecordsAndHeads(snapshot.state, t.shard, records, heads, batch.prepared); err != nil {
		return nil, err
	}
	chain, index := t.chain, 0
	for i, page := range checkedPages {
		end := int(page.GetFirstPosition()-records[0].Position) + int(page.GetRecordCount())
		for _, chainHash := range chain.AppendRecords(batch.prepared[index:end], records[index:end]) {
			batch.Records[index] = Record{Record: records[index], Entry: &batch.prepared[index].Entry, ChainHash: chainHash}
			index++
		}
		if err := t.checkPageHead(&chain, page, heads[i]); err != nil {
			return nil, err
		}
	}
	if err := t.checkSavedHead(batch.Head); err != nil {
		return nil, err
	}
	if err := t.stubs.checkRecords(t.ctx, t.skipRecords(batch.Records), batch.Head.Size); err != nil {
		return nil, err
	}
	t.chain = chain
	t.heads.advance(batch.Head)
	t.lastTimestamp.Store(records[len(records)-1].Timestamp)
	return batch, nil
}

// decodePages returns the records of pages, which must be consecutive from position on.
func decodePages(position uint64, pages []*api.Page) ([]entry.Record, error) {
	var all []entry.Record
	for _, page := range pages {
		records, err := entry.DecodeRecords(position, page.GetRecords())
		if err != nil || len(records) == 0 || page.GetFirstPosition() != position || int(page.GetRecordCount()) != len(records) {
			return nil, entry.Errorf(entry.CodeChainMismatch, "a page declares %d records from position %d and holds %d; expected at least one from position %d",
				page.GetRecordCount(), page.GetFirstPosition(), len(records), position)
		}
		position += uint64(len(records))
		if all == nil {
			all = records
		} else {
			all = append(all, records...)
		}
	}
	return all, nil
}

// checkPageHead checks that chain, which ends with page, is a prefix of head. If it is not, either
// the source altered the page, or head forks from the records that were already returned.
func (t *tailer) checkPageHead(chain *verifier.Chain, page *api.Page, head proof.Head) error {
	path, err := transport.DecodeProofPath("consistency_proof", page.GetConsistencyProof())
	if err != nil {
		return err
	}
	if err = chain.CheckHead(head, path); err != nil {
		if known := t.heads.getLatestHead(); known.Size > 0 {
			// Without a proof of a fork, the mismatch counts against the source.
			_ = t.compareHeads(known, head)
		}
	}
	return err
}

// checkSavedHead checks, once, that the history being read contains the head from the head file.
func (t *tailer) checkSavedHead(head proof.Head) error {
	saved, isUnchecked := t.heads.getUncheckedHead()
	if !isUnchecked {
		return nil
	}
	if err := t.compareHeads(saved, head); err != nil {
		return entry.Errorf(entry.CodeUnavailable, "no replica proves that the head of size %d is consistent with the head of size %d in %s: %v",
			head.Size, saved.Size, t.options.HeadFile, err)
	}
	t.heads.markChecked()
	return nil
}
