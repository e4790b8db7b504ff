package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestErasureConditionsMatchTheModel(t *testing.T) {
	t.Parallel()
	log, random := logtest.NewLog(t), rand.New(rand.NewPCG(1, 2))
	writer := log.AddWriter("terminal", entry.PermissionAppend|entry.PermissionErase)
	p := newApplierPair(t, log)
	keys := []string{"a", "b", "c", "d", "e", "f"}
	chooseKey := func() string { return keys[random.IntN(len(keys))] }
	hashKey := func(key string) entry.KeyHash { return entry.HashKey(log.ID, []byte(key)) }
	// Every submission takes one position, either itself or through its fallback.
	eventKeys, position, sequence := map[uint64]string{}, log.GetPosition(), uint64(0)
	findLastEvent := func(erasedKey, watchedKey string, from, to uint64) uint64 {
		for to > from && eventKeys[to] != erasedKey && eventKeys[to] != watchedKey {
			to--
		}
		return max(from, to)
	}
	verdictCounts := map[bool]int{}
	for range 60 {
		var submissions []Submission
		var expectedFailures []bool
		appliedPosition := position
		for range 1 + random.IntN(5) {
			sequence++
			content, isFailure := entry.Entry{Kind: entry.KindEvents, Sequence: sequence}, false
			var condition *Condition
			if erasedKey, watchedKey := chooseKey(), chooseKey(); random.IntN(2) == 0 {
				content.Events, eventKeys[position+1] = []entry.Event{writer.NewEvent("customs_hold", erasedKey, "")}, erasedKey
			} else {
				content.Kind, content.Tombstone = entry.KindTombstone, &entry.Tombstone{Targets: []entry.Target{{KeyHash: hashKey(chooseKey()), Position: 1}, {KeyHash: hashKey(erasedKey)}}}
				// The admitting replica may lag behind the check, and the check may name a position after the log's end.
				condition = &Condition{
					LastPosition: position + 1 - random.Uint64N(min(position, 8)), ObservedSize: appliedPosition - random.Uint64N(min(appliedPosition, 8)),
					SpellingHashes: []entry.KeyHash{hashKey(watchedKey)},
				}
				condition.ObservedPosition = findLastEvent(erasedKey, watchedKey, condition.LastPosition, condition.ObservedSize)
				isFailure = condition.LastPosition > position || findLastEvent(erasedKey, watchedKey, condition.LastPosition, position) > condition.LastPosition
				verdictCounts[isFailure]++
			}
			prepared := verifier.Prepare(log.ID, [][]byte{writer.Sign(content), writer.Sign(entry.Entry{Kind: entry.KindEvents, Sequence: sequence})})
			if condition != nil {
				condition.FallbackSignature = prepared[1].Entry.Signatures[0].Value[:]
			}
			submissions, expectedFailures = append(submissions, Submission{Prepared: &prepared[0], Condition: condition}), append(expectedFailures, isFailure)
			position++
		}
		for _, attempt := range []string{"first", "resent"} {
			for index, result := range p.applySubmissions(log.GetClock(), submissions...) {
				if expectedPosition := appliedPosition + 1 + uint64(index); result.Position != expectedPosition || (result.ConditionErr != nil) != expectedFailures[index] {
					t.Fatalf("%s attempt has Position %d, Err %v and ConditionErr %v, expected position %d and a failed condition: %t",
						attempt, result.Position, result.Err, result.ConditionErr, expectedPosition, expectedFailures[index])
				}
			}
		}
	}
	if min(verdictCounts[true], verdictCounts[false]) < 20 {
		t.Errorf("verdictCounts = %v, expected at least 20 of each", verdictCounts)
	}
}

func TestConditionCountsTombstonesOnlyIfItsReplicaHasSaidSo(t *testing.T) {
	t.Parallel()
	log := logtest.NewLog(t)
	writer := log.AddWriter("clerk", entry.PermissionErase)
	p, sequence := newApplierPair(t, log), uint64(0)
	newSubmission := func(checkedPosition uint64, countsTombstones bool) Submission {
		sequence++
		content := entry.Entry{Kind: entry.KindTombstone, Sequence: sequence, Tombstone: &entry.Tombstone{Targets: []entry.Target{{KeyHash: entry.AnyTombstone}}}}
		prepared := verifier.Prepare(log.ID, [][]byte{writer.Sign(content), writer.Sign(entry.Entry{Kind: entry.KindEvents, Sequence: sequence})})
		return Submission{Prepared: &prepared[0], Condition: &Condition{
			LastPosition: checkedPosition, ObservedPosition: checkedPosition, ObservedSize: checkedPosition, FallbackSignature: prepared[1].Entry.Signatures[0].Value[:],
			SpellingHashes: []entry.KeyHash{entry.AnyTombstone}, CountsTombstones: countsTombstones,
		}}
	}
	start := log.GetPosition()
	results := p.applySubmissions(log.GetClock(), newSubmission(start, true), newSubmission(start, true), newSubmission(start, false))
	// The fallback of a failed condition is no tombstone.
	results = append(results, p.applySubmissions(log.GetClock(), newSubmission(start, true), newSubmission(start+3, true), newSubmission(start, false))...)
	for index, isFailure := range []bool{false, true, false, true, false, false} {
		if result := results[index]; result.Err != nil || (result.ConditionErr != nil) != isFailure {
			t.Errorf("submission %d has Err = %v and ConditionErr = %v, expected isFailure = %t", index, result.Err, result.ConditionErr, isFailure)
		}
	}
}
