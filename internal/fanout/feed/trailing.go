package feed

import (
	"maps"
	"slices"
)

// skipDeliveredPages removes the pages that most machines have verified, and returns the others and next, the first
// position that is neither sent nor skipped. It sets hasCaughtUp from feedPosition. A replica that catches up would
// otherwise send its backlog down the trees at several times the shard's rate (journal/decisions/returning-replica.md).
func (s *memberSet) skipDeliveredPages(pages []*page, next, feedPosition uint64) ([]*page, uint64) {
	delivered := s.getDeliveredPosition(next)
	for s.hasCaughtUp = delivered <= feedPosition; len(pages) > 0 && pages[0].last <= delivered; pages = pages[1:] {
		next = pages[0].last + 1
	}
	return pages, next
}

// getDeliveredPosition returns the highest position that a member on each of more than half of the machines has verified,
// or 0 if that is below minPosition. A replica that has caught up uses each member's report before the latest, so that
// it keeps sending if it is only slightly later than the others.
func (s *memberSet) getDeliveredPosition(minPosition uint64) uint64 {
	positions := map[string]uint64{}
	for _, current := range s.members {
		position := current.verifiedPosition.Load()
		if s.hasCaughtUp {
			position = current.earlierVerifiedPosition.Load()
		}
		if position >= minPosition {
			positions[current.machine] = max(positions[current.machine], position)
		}
	}
	majorityCount := len(s.machineMemberCounts)/2 + 1
	if len(positions) < majorityCount {
		return 0
	}
	return slices.Sorted(maps.Values(positions))[len(positions)-majorityCount]
}
