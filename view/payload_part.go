package view

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// pagePayloadTimeout bounds the fetches for one page of a payload part, since the capture saves changed rows meanwhile.
const pagePayloadTimeout = time.Minute

// snapshotPart is one of the two manifests of a snapshot, which are uploaded and attested separately.
type snapshotPart int

const (
	// statePart is all that a view needs to serve.
	statePart snapshotPart = iota
	// payloadPart has the large payloads that Definition.LocatePayload finds. It is not published if it is empty.
	payloadPart
	partCount
)

// getManifest returns the manifest of part, whose chunks snapshotBuilder sets.
func (p *pendingSnapshot) getManifest(part snapshotPart) *snapshot.Manifest {
	if part == statePart {
		return &p.manifest
	}
	return &p.payloadManifest
}

// completePayloadRows fetches the payloads that splitter found missing in rows. So all attesters publish the same
// payload part, and one whose upload was lost in a restart of the attesters is restored from the log.
func (p *pendingSnapshot) completePayloadRows(ctx context.Context, rows []snapshot.Row, splitter *payloadSplitter) error {
	if splitter.missingCount == 0 {
		return nil
	}
	if loader := p.shard.payloadLoader.Load(); loader != nil {
		select {
		case <-loader.firstPassDone:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	table := &p.shard.table
	var fetches []*payloadFetch
	fetchesByKey := map[entry.KeyHash]*payloadFetch{}
	for index := range rows {
		if field := table.definition.findPayloadField(rows[index].State); field.IsMissing() {
			fetch := &payloadFetch{keyHash: rows[index].KeyHash, field: field, rowPosition: p.manifest.Checkpoint}
			fetches, fetchesByKey[fetch.keyHash] = append(fetches, fetch), fetch
		}
	}
	fetchContext, cancel := context.WithTimeout(ctx, pagePayloadTimeout)
	defer cancel()
	err := table.fetchPayloads(fetchContext, fetches)
	if err != nil {
		err = fmt.Errorf("%w: %w", errHistoryUnavailable, err)
	}
	for index := range splitter.payloadRows {
		row := &splitter.payloadRows[index]
		if fetch := fetchesByKey[row.KeyHash]; fetch != nil {
			if row.State = fetch.data; fetch.erasedBy != 0 && !errors.Is(err, errHistoryUnavailable) {
				err = errSnapshotObsolete
			}
		}
	}
	table.storePayloads(ctx, splitter.payloadRows)
	return err
}
