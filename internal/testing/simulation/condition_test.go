package simulation

import (
	"fmt"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const contestedKeyCount = 2

// conditionalEntry is a signed entry for one of the contested keys.
type conditionalEntry struct {
	prepared          verifier.Prepared
	fallbackSignature []byte
}

var getConditionalEntries = sync.OnceValue(func() (streams [streamCount][entriesPerStream]conditionalEntry) {
	admin, shardID := logtest.NewSigner("admin"), getFixture().id
	for stream := range streams {
		for index := range entriesPerStream {
			e := entry.Entry{
				Kind: entry.KindEvents, Grant: entry.GenesisPosition, Stream: uint8(stream), Sequence: uint64(index + 1),
				Events: []entry.Event{{Type: "released", Key: fmt.Appendf(nil, "shipment %d", index%contestedKeyCount)}},
			}
			fallback := e.DeriveFallback()
			e.Sign(shardID, admin)
			fallback.Sign(shardID, admin)
			streams[stream][index] = conditionalEntry{verifier.Prepare(shardID, [][]byte{e.Encode()})[0], fallback.Signatures[0].Value[:]}
		}
	}
	return streams
})

// conditionState is what the checker knows about one conditional entry.
type conditionState struct {
	keyHash entry.KeyHash
	// lastPosition is the condition, which every resend repeats.
	lastPosition uint64
	// position holds the entry or its fallback, when the key's latest event was at actualPosition.
	position, actualPosition uint64
}

// conditionChecker evaluates each condition on the one chain.
type conditionChecker struct {
	states                  [streamCount][entriesPerStream]*conditionState
	lastEvents              map[entry.KeyHash]uint64
	savedCount, failedCount uint64
}

func (k *conditionChecker) checkRecord(c *cluster, record verifier.Record) {
	state := k.states[record.Entry.Stream][record.Entry.Sequence-1]
	state.position, state.actualPosition = record.Position, k.lastEvents[state.keyHash]
	isSaved := len(record.Entry.Events) > 0
	switch {
	case isSaved != (state.actualPosition == state.lastPosition):
		c.failf("wrong condition: position %d has %d events for condition %+v", record.Position, len(record.Entry.Events), *state)
	case isSaved:
		k.lastEvents[state.keyHash] = record.Position
		k.savedCount++
	default:
		k.failedCount++
	}
}

func (k *conditionChecker) checkAnswer(n *node, state *conditionState, result response) {
	isExpected := result.position == state.position && (result.conditionErr == nil) == (state.actualPosition == state.lastPosition)
	if !isExpected || result.conditionErr != nil && result.conditionErr.LastPosition != state.actualPosition {
		n.cluster.failf("wrong condition: node %d answered position %d and %v for %+v", n.id, result.position, result.conditionErr, *state)
	}
}

// submitConditionalEntry is submitEntry on the condition that the key is as at the first submission.
func (n *node) submitConditionalEntry(stream, index int, onFinish func(response)) *request {
	k, signed := &n.cluster.checker.conditions, getConditionalEntries()[stream][index]
	if k.lastEvents == nil {
		k.lastEvents = map[entry.KeyHash]uint64{}
	}
	if k.states[stream][index] == nil {
		keyHash := signed.prepared.Entry.Events[0].KeyHash
		k.states[stream][index] = &conditionState{keyHash: keyHash, lastPosition: k.lastEvents[keyHash]}
	}
	state := k.states[stream][index]
	return n.sendRequest(func(target *replica.Replica, tag *request) {
		size := tag.process.applier.GetPoint().Position
		tag.condition = &replica.Condition{
			LastPosition: state.lastPosition, FallbackSignature: signed.fallbackSignature,
			ObservedSize: size, ObservedPosition: logtest.FindLastEvents(tag.process.records[:size], []entry.KeyHash{state.keyHash})[0],
		}
		target.Submit(replica.Submission{Prepared: &signed.prepared, Condition: tag.condition, Tag: tag})
	}, func(result response) {
		switch {
		case result.err == nil:
			k.checkAnswer(n, state, result)
		case result.err.Code == entry.CodeConditionFailed, result.err.Code == entry.CodeSequenceConflict:
			n.cluster.failf("node %d refused a conditional entry without saving its fallback: %v", n.id, result.err)
		}
		onFinish(result)
	})
}

func TestRandomFaultsWhileConditionsCompete(t *testing.T) {
	total := requireNoViolation(t, func(o *options) { o.usesConditions, o.delaysLogs = true, o.seed%4 == 0 && o.replicaCount >= 3 })
	t.Logf("%d conditions held and %d failed", total.savedConditionCount, total.failedConditionCount)
	if min(total.savedConditionCount, total.failedConditionCount) < *seedCount {
		t.Errorf("expected at least %d of each", *seedCount)
	}
}
