package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// releaseInterval is the mean number of calls of replaceLegalHold for which a hold stays open.
const releaseInterval = 8

// replaceLegalHold releases some holds, inherited ones among them. It then holds the latest event's key, and tries to erase it.
func (s *Shard) replaceLegalHold(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	holds, err := s.client.ListLegalHolds(ctx, s.Name)
	if s.recordIntegrityFailure("list the legal holds", err); err != nil || s.getLatest().writer == nil {
		return
	}
	for _, hold := range holds {
		if rand.IntN(releaseInterval) == 0 || hold.KeyHashCount == 0 {
			s.appendChange(ctx, entry.Entry{Kind: entry.KindReleaseHold, ReleaseHold: &entry.ReleaseHold{ID: hold.ID}})
		}
	}
	key, caseName := s.GetLatestEvent().Key, fmt.Sprintf("case %x", generateID())
	keyHash := spec.HashKey(s.id, []byte(key))
	hold := entry.LegalHold{ID: entry.ComputeHoldID(caseName, key), Case: caseName, KeyHashes: []entry.KeyHash{keyHash}}
	s.appendChange(ctx, entry.Entry{Kind: entry.KindLegalHold, LegalHold: &hold})
	s.eraseTarget(ctx, spec.Target{KeyHash: keyHash})
}

func (s *Shard) appendChange(ctx context.Context, change entry.Entry) {
	result := convertResult(s.client.AppendEntries(ctx, s.Name, change)[0])
	s.Record(func(h *history.Shard) { h.Changes = append(h.Changes, result) })
}
