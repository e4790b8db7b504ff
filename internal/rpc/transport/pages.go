package transport

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// DecodeAnchor returns the head that page claims for its last record, without verifying it.
func DecodeAnchor(page *api.Page) (anchor batch.Anchor, err error) {
	anchor.Position = page.GetFirstPosition() + uint64(page.GetRecordCount()) - 1
	if anchor.Head, err = proof.ParseHead(page.GetHead()); err == nil {
		anchor.ConsistencyPath, err = DecodeProofPath("consistency_proof", page.GetConsistencyProof())
	}
	return anchor, err
}

// DecodePage converts a page from its wire form, without verifying it.
func DecodePage(page *api.Page) (batch.Page, error) {
	anchor, err := DecodeAnchor(page)
	return batch.Page{FirstPosition: page.GetFirstPosition(), Records: page.GetRecords(), Head: anchor.Head, ConsistencyPath: anchor.ConsistencyPath}, err
}

// EncodeProvedRecord is the inverse of DecodeProvedRecord.
func EncodeProvedRecord(record verifier.ProvedRecord) *api.ProvedRecord {
	return &api.ProvedRecord{
		Position: record.Position, Timestamp: record.Timestamp, Entry: record.Data,
		PreviousChainHash: record.PreviousChainHash[:], InclusionProof: EncodeHashes(record.InclusionPath),
	}
}

// DecodeProvedRecords is DecodeProvedRecord for each of messages.
func DecodeProvedRecords(messages []*api.ProvedRecord) (records []verifier.ProvedRecord, err error) {
	records = make([]verifier.ProvedRecord, len(messages))
	for i, message := range messages {
		if records[i], err = DecodeProvedRecord(message); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// pageTimeout bounds the wait for a page, and each pause in its transfer.
const pageTimeout = 30 * time.Second

// NewPageSource returns one node's pages of shard. Their heads are not verified, so it suits only
// batch.Reader.ReadRegistry.
func NewPageSource(service apiconnect.ReadServiceClient, shard entry.ShardName) batch.PageSource {
	return func(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
		response, err := CallWithTimeout(ctx, pageTimeout, service.Read, &api.ReadRequest{Shard: string(shard), FromPosition: from, ToPosition: to})
		if err != nil {
			return err
		}
		page, err := DecodePage(response.GetPage())
		if err != nil {
			return err
		}
		return accept(page)
	}
}
