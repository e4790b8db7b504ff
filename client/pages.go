package client

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/subscriber"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// pageVerifier is the goroutine of a Consumer that checks pages against their heads.
type pageVerifier struct {
	*Consumer
	// chain ends with the last record that was sent to batches.
	chain verifier.Chain
	stubs *stubChecker
	// checkedConnection and checkedSize are those of the last head that checkKnownHeads has accepted.
	checkedConnection any
	checkedSize       uint64
}

func (v *pageVerifier) verifyUntilStopped() {
	for {
		pages, err := v.subscriber.TakePages()
		if err != nil {
			v.cancel(err)
			return
		}
		v.deliverPages(pages)
	}
}

// deliverPages passes pages on as far as they verify, and reports whether all did.
func (v *pageVerifier) deliverPages(pages []subscriber.Page) bool {
	joined := pages
	if v.relay != nil {
		joined = subscriber.JoinSmallPages(pages)
	}
	messages := make([]*api.Page, len(joined))
	for index, page := range joined {
		messages[index] = page.Page
	}
	verified, err := v.verifyPages(messages, pages[len(pages)-1].GetConnection())
	if err != nil {
		// Pages come from several senders, so the first bad one is searched for.
		failure := retry.ConvertError(err)
		if half := len(pages) / 2; half > 0 && failure.Code.IsIntegrityFailure() {
			return v.deliverPages(pages[:half]) && v.deliverPages(pages[half:])
		}
		if v.ctx.Err() == nil {
			v.subscriber.RejectPage(v.chain.GetPosition(), pages[0], failure)
		}
		return false
	}
	v.subscriber.ObserveHead(verified.Head.Size)
	v.attachPages(verified, joined)
	v.relayBatch(verified)
	if v.batchBytes.Acquire(v.ctx, verified.queuedBytes) == nil {
		select {
		case v.batches <- verified:
		case <-v.ctx.Done():
		}
	}
	return v.ctx.Err() == nil
}

// attachPages gives verified the memory of the pages from which its records were decoded.
func (v *pageVerifier) attachPages(verified *Batch, pages []subscriber.Page) {
	// The verifier and the caller keep parts of other entries.
	isReusable := v.tuning.ReusesRecords && verified.hasOnlyKinds(entry.KindEvents)
	for _, page := range pages {
		verified.queuedBytes = min(verified.queuedBytes+int64(len(page.Records)), maxQueuedBatchBytes)
		if v.relay != nil {
			verified.pages = append(verified.pages, page.TakeForRelay())
		}
		if isReusable && page.Buffer != nil {
			verified.buffers = append(verified.buffers, page.Buffer)
		}
	}
}

// verifyPages checks that pages continue the chain, match majority-signed heads and have only
// justified stubs. Only then does it advance the chain. connection is that of the last page.
func (v *pageVerifier) verifyPages(pages []*api.Page, connection any) (*Batch, error) {
	records, err := decodePages(v.chain.GetPosition()+1, pages)
	if err != nil {
		return nil, err
	}
	// The last head covers all the records. A relay passes each page on, so it checks every head.
	checkedPages, result := pages[len(pages)-1:], new(Batch)
	if v.relay != nil {
		checkedPages = pages
	}
	heads, anchors, registryPosition := make([]proof.Head, len(checkedPages)), make([]batch.Anchor, len(checkedPages)), uint64(0)
	for i, page := range checkedPages {
		if anchors[i], err = transport.DecodeAnchor(page); err != nil {
			return nil, err
		}
		heads[i], result.Head, registryPosition = anchors[i].Head, anchors[i].Head, max(registryPosition, page.GetRegistryPosition())
	}
	snapshot, err := v.client.cluster.getRegistryForHead(v.ctx, v.shard, registryPosition)
	if err != nil {
		return nil, err
	}
	if result.candidate, err = batch.PrepareWithHeads(snapshot.state, v.shard, records, heads); err != nil {
		return nil, err
	}
	chain := v.chain
	err = result.candidate.Check(v.ctx, &chain, anchors, batch.Checks{Diagnose: v.detectFork, CheckStubs: func(ctx context.Context, records []Record) error {
		return v.stubs.checkRecords(ctx, v.skipRecords(records), result.Head.Size)
	}})
	if err != nil {
		return nil, err
	}
	if err := checkInheritedHeads(snapshot.state, result.candidate.GetRecords()); err != nil {
		return nil, err
	}
	if err := v.checkKnownHeads(result.Head, chain.GetPosition(), connection); err != nil {
		return nil, err
	}
	v.chain, result.Records = chain, result.candidate.GetRecords()
	v.heads.advance(result.Head)
	v.lastTimestamp.Store(records[len(records)-1].Timestamp)
	return result, nil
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

// detectFork is a batch.Checks.Diagnose. If a page does not match its head, either the source altered
// the page, or the head forks from the records that were already returned.
func (v *pageVerifier) detectFork(_ context.Context, _ *batch.Candidate, anchor batch.Anchor, mismatch error) error {
	if mismatch == nil {
		return nil
	}
	if known := v.heads.getLatestHead(); known.Size > 0 {
		// Without a proof of a fork, the mismatch counts against the source.
		_ = v.compareHeads(known, anchor.Head)
	}
	return mismatch
}

// checkKnownHeads checks that head, which covers the next records up to lastPosition, is consistent with the known heads.
// Until the chain has reached one of them, a source with another history can continue a common prefix. So the heads of
// each connection are checked until one extends it, and so is that of the records which reach the known head.
func (v *pageVerifier) checkKnownHeads(head proof.Head, lastPosition uint64, connection any) error {
	for _, known := range v.heads.known {
		isReached := v.checkedSize > 0 && v.chain.GetPosition() >= known.Size
		isConnectionChecked := connection == v.checkedConnection && v.checkedSize >= known.Size
		if isReached || isConnectionChecked && lastPosition < known.Size {
			continue
		}
		if err := v.compareHeads(known, head); err != nil {
			return entry.Errorf(entry.CodeUnavailable, "no replica proves that the head of size %d is consistent with the known head of size %d: %v", head.Size, known.Size, err)
		}
	}
	v.checkedConnection, v.checkedSize = connection, head.Size
	return nil
}
