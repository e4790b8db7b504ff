package storage

import "fmt"

// FindGrantEntries returns the first limit positions in [from, to] of the accepted entries that were signed under one
// of grants, which must ascend. It reads no record.
func (s *ShardStore) FindGrantEntries(grants []uint64, from, to uint64, limit int) ([]uint64, error) {
	return useLog(s, func(log *recordLog) (positions []uint64, err error) {
		if max(from, 1) <= log.base {
			return nil, fmt.Errorf("position %d precedes the first position %d: %w", from, log.base+1, ErrNotStored)
		}
		err = log.queryIndex(func() error {
			positions, err = log.index.FindGrantEntries(grants, from, min(to, log.getPosition()), limit)
			return err
		})
		return positions, err
	})
}
