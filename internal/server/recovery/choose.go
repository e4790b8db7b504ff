package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// StoreContent is what the object store shows of a shard. Only its owner writes there, so a stored history of
// another epoch than the owner's is one that an operator has abandoned with `store take-over`.
type StoreContent struct {
	// OwnerEpoch is nil if the store has no record of the shard's owner.
	OwnerEpoch *uint64
	// Histories are the verified ones. Some may be prefixes of others.
	Histories []History
	// Unusable describes the objects that may hold further records.
	Unusable []archive.UnusableObject
	// ShardDirectories is the result of listShardDirectories if the shard is a registry.
	ShardDirectories []string
}

// addFailure records that the store may hold anything, unless err is nil.
func (s *StoreContent) addFailure(err error) {
	if err != nil {
		s.Unusable = append(s.Unusable, archive.UnusableObject{LastPosition: proof.MaxSize, Err: err})
	}
}

// getOwnerEpoch returns the latest stored epoch in place of a missing record.
func (s *StoreContent) getOwnerEpoch() (number uint64) {
	if s.OwnerEpoch != nil {
		return *s.OwnerEpoch
	}
	for _, stored := range s.Histories {
		number = max(number, stored.EpochNumber)
	}
	return number
}

// isReversed reports whether the epoch of history has owned the store, and an earlier epoch has taken it back.
func (s *StoreContent) isReversed(history History) bool {
	return history.EpochNumber > s.getOwnerEpoch() && slices.ContainsFunc(s.Histories, func(stored History) bool { return stored.EpochNumber == history.EpochNumber })
}

// listOwnerRecordsLost returns the stored histories of the owner's epoch that chosen lacks records of.
func (s *StoreContent) listOwnerRecordsLost(chosen History) (lost []History) {
	ownerEpoch := s.getOwnerEpoch()
	for _, stored := range s.Histories {
		if stored.EpochNumber == ownerEpoch && !chosen.includes(stored) {
			lost = append(lost, stored)
		}
		// A reversed history may hold the only copy of the owner's records before it.
		if base, isFound := stored.findEpochEnd(ownerEpoch); isFound && (base.Position > chosen.Position || chosen.contradicts(base)) {
			lost = append(lost, base)
		}
	}
	return lost
}

// choice is the result of chooseHistory.
type choice struct {
	index int
	// lostPosition ends the longest stored history of the owner that the chosen one lacks records of, or is 0.
	lostPosition uint64
	// conflict refuses a history that is not the owner's, or that gives up records which exist, unless the request names its end.
	conflict error
	// unusable is why the store may hold later records.
	unusable error
}

// chooseHistory selects, for a restore and for a recovery, the one of candidates with which a shard resumes. It prefers the
// longest of the latest epoch whose handover was not reversed. The request's heads exclude candidates, but accept no loss.
func chooseHistory(candidates []History, store *StoreContent, request replica.RecoveryRequest) choice {
	eligible := listEligibleCandidates(candidates, store, request.Heads)
	index := slices.MaxFunc(eligible, func(i, j int) int {
		a, b := candidates[i], candidates[j]
		return cmp.Or(
			compareBools(request.AcceptsLossAfter(a.Position), request.AcceptsLossAfter(b.Position)),
			compareBools(a.reachesHeads(request.Heads), b.reachesHeads(request.Heads)),
			compareBools(!store.isReversed(a), !store.isReversed(b)),
			cmp.Compare(a.EpochNumber, b.EpochNumber), cmp.Compare(a.Position, b.Position))
	})
	chosen, isAmbiguous := candidates[index], false
	lost := store.listOwnerRecordsLost(chosen)
	result := choice{index: index, unusable: errors.Join(joinErrorsAfter(store.Unusable, chosen.Position), store.findUnlistedShards(chosen))}
	for _, history := range lost {
		result.lostPosition = max(result.lostPosition, history.Position)
	}
	for _, i := range eligible {
		if other := candidates[i]; other.EpochNumber >= chosen.EpochNumber && (other.EpochNumber == chosen.EpochNumber || !store.isReversed(other)) && !chosen.includes(other) {
			lost = append(lost, other)
			isAmbiguous = isAmbiguous || other.Position == chosen.Position && other.EpochNumber == chosen.EpochNumber
		}
	}
	if !request.AcceptsLossAfter(chosen.Position) || isAmbiguous {
		result.conflict = store.describeConflict(request.Shard, chosen, lost, isAmbiguous)
	}
	return result
}

// listEligibleCandidates returns the indexes of the candidates that heads allow, or else of the first. It omits each that
// another continues, unless that is with a reversed epoch.
func listEligibleCandidates(candidates []History, store *StoreContent, heads []proof.Head) (eligible []int) {
	for i, candidate := range candidates {
		isContinued := slices.ContainsFunc(candidates, func(other History) bool {
			return other.Position > candidate.Position && other.includes(candidate) && !other.contradictsHeads(heads) &&
				(other.EpochNumber == candidate.EpochNumber || !store.isReversed(other))
		})
		if !isContinued && !candidate.contradictsHeads(heads) {
			eligible = append(eligible, i)
		}
	}
	if len(eligible) == 0 {
		return []int{0}
	}
	return eligible
}

// describeConflict returns nil if chosen is not abandoned, and lost is empty.
func (s *StoreContent) describeConflict(shard entry.ShardName, chosen History, lost []History, isAmbiguous bool) error {
	const restoreRemedy = "run `chainlog restore --from-store` on a stopped node with an empty data_directory"
	ownerEpoch, acceptance := s.getOwnerEpoch(), fmt.Sprintf("--accept-loss-after %s=%d", shard, chosen.Position)
	positions := []uint64{chosen.Position}
	for _, history := range lost {
		positions = append(positions, history.Position)
	}
	positions = slices.Compact(slices.Sorted(slices.Values(positions)))
	switch {
	case isAmbiguous:
		return entry.Errorf(entry.CodeForkDetected, "two histories of %s with the same epoch end at position %d; give a head of the current one to recover, or move the other's objects out of the object store",
			shard, chosen.Position)
	case chosen.EpochNumber < ownerEpoch || s.isReversed(chosen):
		remedy := "repair the store"
		if slices.ContainsFunc(s.Histories, func(stored History) bool { return stored.EpochNumber == ownerEpoch }) {
			remedy = "to keep the owner's records, stop every node that has the other history, save and empty its data_directory, and run `chainlog restore --from-store` on it"
		}
		return entry.Errorf(entry.CodeUnsafeChange, "the object store belongs to epoch %d of %s, but the history that ends at position %d is of epoch %d; %s, or accept the loss of the owner's receipts with %s",
			ownerEpoch, shard, chosen.Position, chosen.EpochNumber, remedy, acceptance)
	case slices.ContainsFunc(lost, func(history History) bool { return history.Position <= chosen.Position || history.contradicts(chosen) }):
		relation := "with the same epoch"
		if chosen.EpochNumber != ownerEpoch {
			relation = fmt.Sprintf("of epoch %d and of the owner's epoch %d", chosen.EpochNumber, ownerEpoch)
		}
		return entry.Errorf(entry.CodeForkDetected, "the object store, or it and this node, hold histories of %s %s that fork, and end at positions %v; "+
			"move the abandoned one's objects or data_directory away, or keep one by its end and accept the loss of the others, as with %s", shard, relation, positions, acceptance)
	case len(lost) > 0:
		return entry.Errorf(entry.CodeUnsafeChange, "the object store holds %s up to position %d, but this node can resume only up to position %d; "+
			"to keep those records %s, or accept their loss with %s", shard, slices.Max(positions), chosen.Position, restoreRemedy, acceptance)
	}
	return nil
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// joinErrorsAfter describes those of objects that may hold records after position.
func joinErrorsAfter(objects []archive.UnusableObject, position uint64) error {
	const maxDescribedCount = 5
	var failures []error
	for _, object := range objects {
		isRepeated := slices.ContainsFunc(failures, func(failure error) bool { return failure.Error() == object.Err.Error() })
		if object.LastPosition > position && len(failures) < maxDescribedCount && !isRepeated {
			failures = append(failures, object.Err)
		}
	}
	return errors.Join(failures...)
}
