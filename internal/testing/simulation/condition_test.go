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

func (p *process) encodePing(to replica.NodeID) []byte {
	const flagsOffset, conditionsFlag = 1, 1 << 4
	ping := p.monitor.EncodePing(to)
	if p.node.lacksConditions {
		ping[flagsOffset] &^= conditionsFlag
	}
	if p.node.lacksSpellings {
		const spellingsFlag = 1 << 5
		ping[flagsOffset] &^= spellingsFlag
	}
	return ping
}

func TestRandomFaultsWhileConditionsCompete(t *testing.T) {
	total := requireNoViolation(t, func(o *options) { o.usesConditions, o.delaysLogs = true, o.seed%4 == 0 && o.replicaCount >= 3 })
	t.Logf("%d conditions held and %d failed", total.savedConditionCount, total.failedConditionCount)
	if min(total.savedConditionCount, total.failedConditionCount) < *seedCount {
		t.Errorf("expected at least %d of each", *seedCount)
	}
}

func TestConditionsStartOnlyAfterEveryReplicaSupportsThem(t *testing.T) {
	runTranscript(t, options{replicaCount: 3, preferredLeader: 1, usesConditions: true}, func(s *transcript) {
		requireAnswer := func(target *node, index int, expected entry.Code) {
			sent := target.submitEntry(0, index, func(response) {})
			s.waitUntil("the entry is answered", func() bool { return sent.isFinished })
			s.require(sent.response.err == nil && expected == "" || sent.response.err != nil && sent.response.err.Code == expected,
				"node %d answered %v, expected code %q", target.id, sent.response.err, expected)
		}
		s.c.lacksConditions = true
		s.waitUntilConverged()
		requireAnswer(s.a, 0, entry.CodeUnsupportedVersion)
		s.c.kill()
		s.runFor(observationPeriod)
		requireAnswer(s.b, 0, entry.CodeUnsupportedVersion)

		s.c.lacksConditions = false
		s.c.start()
		s.runFor(observationPeriod)
		requireAnswer(s.b, 0, "")

		// The record survives restarts, during which the third node says nothing.
		for _, n := range s.nodes {
			n.kill()
		}
		s.a.start()
		s.b.start()
		s.runFor(observationPeriod)
		requireAnswer(s.b, 1, "")

		s.c.wipeDisk()
		s.c.lacksConditions = true
		s.c.start()
		s.runFor(observationPeriod)
		s.require(s.c.getStatus().AppliedPosition == 0, "a node without conditions has joined the shard")
	})
}

func TestSpellingHashesAreProposedOnlyAfterEveryReplicaSupportsThem(t *testing.T) {
	runTranscript(t, options{replicaCount: 3, preferredLeader: 1, usesConditions: true}, func(s *transcript) {
		countProposedHashes := func() int {
			// The entry follows a gap in its stream, so it gets no position.
			condition := &replica.Condition{SpellingHashes: []entry.KeyHash{{1}}}
			sent := s.b.sendRequest(func(target *replica.Replica, tag *request) {
				target.Submit(replica.Submission{Prepared: new(getConditionalEntries()[0][1].prepared), Condition: condition, Tag: tag})
			}, func(response) {})
			s.waitUntil("the entry is answered", func() bool { return sent.isFinished })
			s.require(sent.response.err != nil && sent.response.err.Code == entry.CodeSequenceGap, "the answer is %v, expected %s", sent.response.err, entry.CodeSequenceGap)
			return len(condition.SpellingHashes)
		}
		s.c.lacksSpellings = true
		s.waitUntilConverged()
		s.runFor(observationPeriod)
		s.require(countProposedHashes() == 0, "a proposal has hashes that a replica cannot decode")

		s.c.lacksSpellings = false
		s.runFor(observationPeriod)
		s.require(countProposedHashes() == 1, "a proposal lacks the hashes after the upgrade")

		s.c.kill()
		s.c.wipeDisk()
		s.c.lacksSpellings = true
		s.c.start()
		s.runFor(observationPeriod)
		s.require(s.c.getStatus().AppliedPosition == 0, "a node without support for the hashes has joined the shard")
	})
}
