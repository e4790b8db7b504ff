package replica

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestConditionsAreEvaluatedInLogOrder(t *testing.T) {
	log := logtest.NewLog(t)
	writer := log.AddWriter("scanner", entry.PermissionAppend)
	p := newApplierPair(t, log)
	// Every condition was looked up at position 2, before the key's first event.
	newSubmission := func(sequence, lastPosition uint64) Submission {
		prepared := verifier.Prepare(log.ID, [][]byte{signEvent(writer, sequence, "payload"), writer.Sign(entry.Entry{Kind: entry.KindEvents, Sequence: sequence})})
		return Submission{Prepared: &prepared[0], Condition: &Condition{LastPosition: lastPosition, ObservedSize: 2, FallbackSignature: prepared[1].Entry.Signatures[0].Value[:]}}
	}
	winner, loser, unsigned, forged, lookedUpLater := newSubmission(1, 0), newSubmission(2, 0), newSubmission(4, 3), newSubmission(4, 3), newSubmission(5, 5)
	unsigned.Condition.FallbackSignature = nil
	forged.Condition.FallbackSignature[0] ^= 1
	lookedUpLater.Condition.ObservedSize = 99
	results := p.applySubmissions(log.GetClock(), winner, loser, newSubmission(3, 3), newSubmission(9, 0))
	results = append(results, p.applySubmissions(log.GetClock(), unsigned, forged, newSubmission(4, 7), lookedUpLater, winner, loser)...)
	for i, expected := range []struct {
		position, lastPosition uint64
		code                   entry.Code
	}{
		{position: 3},
		{position: 4, code: entry.CodeConditionFailed, lastPosition: 3},
		{position: 5},
		{code: entry.CodeSequenceGap},
		{code: entry.CodeConditionFailed, lastPosition: 5},
		{code: entry.CodeConditionFailed, lastPosition: 5},
		{position: 6, code: entry.CodeConditionFailed, lastPosition: 5},
		{code: entry.CodeNotReady},
		{position: 3},
		{position: 4, code: entry.CodeConditionFailed, lastPosition: 3},
	} {
		var failure entry.Error
		if result := results[i]; result.Err != nil {
			failure = *result.Err
		} else if result.ConditionErr != nil {
			failure = *result.ConditionErr
		}
		if results[i].Position != expected.position || failure.Code != expected.code || failure.LastPosition != expected.lastPosition {
			t.Errorf("result %d has position %d and %+v, expected %+v", i, results[i].Position, failure, expected)
		}
	}
}

func TestBundleKeepsAnEntryWithItsCondition(t *testing.T) {
	submissions := []Submission{{Prepared: &verifier.Prepared{}}}
	for range 3 {
		submissions = append(submissions, Submission{Prepared: &verifier.Prepared{Data: make([]byte, maxBundleBytes)}, Condition: &Condition{}})
	}
	for elements := insertPrefixElements(submissions); len(elements) > 0; elements = elements[newBundle(1, elements).entryCount:] {
		if elements[0].isConditional() {
			t.Fatal("a bundle starts with an entry whose condition is in the previous bundle")
		}
	}
}

func TestSavedFallbackIsFinalOnAReplicaWhereTheConditionHolds(t *testing.T) {
	log := logtest.NewLog(t)
	writer := log.AddWriter("scanner", entry.PermissionAppend)
	p := newApplierPair(t, log)
	prepared := verifier.Prepare(log.ID, [][]byte{signEvent(writer, 1, "payload"), writer.Sign(entry.Entry{Kind: entry.KindEvents, Sequence: 1})})
	// Only the replica that admits the first attempt has an event of the key in its index.
	for attempt, observedPosition := range []uint64{2, 0} {
		condition := &Condition{ObservedPosition: observedPosition, ObservedSize: 2, FallbackSignature: prepared[1].Entry.Signatures[0].Value[:]}
		result := p.applySubmissions(log.GetClock(), Submission{Prepared: &prepared[0], Condition: condition})[0]
		if result.Position != 3 || result.ConditionErr == nil || result.ConditionErr.Code != entry.CodeConditionFailed {
			t.Errorf("attempt %d has Position %d, Err %v and ConditionErr %v, expected the fallback at position 3", attempt, result.Position, result.Err, result.ConditionErr)
		}
	}
}
