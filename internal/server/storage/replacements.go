package storage

import (
	"context"
	"iter"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// FindReplacements returns RedundantCopy.Replacements for the damaged frames of the local records at positions, or of the salvaged ones if there are any.
// proposed yields encoded entries in the order of the log, each with a lower bound for its timestamp. An entry
// replaces a record if it gives the stored chain hash. The search ends at the first record that none replaces.
func (s *ShardStore) FindReplacements(ctx context.Context, positions Range, proposed iter.Seq2[int64, []byte]) (map[uint64]entry.Record, error) {
	type damagedRecord struct {
		position                     uint64
		minTimestamp                 int64
		previousChainHash, chainHash entry.Hash
	}
	if positions.From > positions.To {
		return nil, nil
	}
	log, prefix := s.getLogs()
	if prefix != nil && log.base == 0 {
		log, positions.To = prefix, min(positions.To, prefix.getPosition())
	}
	// The scan includes the preceding record, for its timestamp and chain hash.
	from := max(max(positions.From, 2)-2, log.base, log.evictedPosition.Load()) + 1
	var damaged []damagedRecord
	var minTimestamp int64
	previousChainHash := log.baseChainHash
	err := log.scanBatchesAsOf(0, from, positions.To, func(batch *readBatch) error {
		for i := range batch.records {
			stored := &batch.records[i]
			if stored.isIntact() {
				minTimestamp = stored.Timestamp
			} else if stored.slot != nil && (stored.Position > from || from == log.base+1) {
				damaged = append(damaged, damagedRecord{stored.Position, minTimestamp, previousChainHash, stored.chainHash})
			}
			previousChainHash = stored.chainHash
		}
		return ctx.Err()
	})
	if err != nil || len(damaged) == 0 {
		return nil, err
	}
	replacements, hasher := map[uint64]entry.Record{}, chainHasher{shardID: s.id}
	for timestamp, data := range proposed {
		record := entry.Record{Position: damaged[0].position, Timestamp: max(timestamp, damaged[0].minTimestamp), Data: data}
		if chainHash, _ := hasher.hashRecord(damaged[0].previousChainHash, &record); chainHash != damaged[0].chainHash {
			continue
		}
		record.Data = slices.Clone(data)
		replacements[record.Position] = record
		if damaged = damaged[1:]; len(damaged) == 0 {
			break
		}
		damaged[0].minTimestamp = max(damaged[0].minTimestamp, record.Timestamp)
	}
	return replacements, nil
}
