package storage

import "github.com/ridgeway-exchange/chainlog/proof"

// FindBackfillRange returns the positions that Backfill has yet to copy, and the head that they lead to.
// needsPeer is false if there are none, or the objects of evicted segments hold them all.
func (s *ShardStore) FindBackfillRange() (missing Range, _ proof.Head, needsPeer bool) {
	log, prefix := s.getLogs()
	if missing = (Range{1, log.base}); prefix != nil {
		missing.From = prefix.getPosition() + 1
	}
	if missing.From > missing.To || log.isArchivable() {
		return Range{}, proof.Head{}, false
	}
	return missing, proof.Head{Size: log.base, Root: log.baseFrontier.ComputeRoot()}, true
}
