package client

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
)

type modelSlot struct {
	session uint32
	// label is the entry's event type; it is empty for a filler.
	label string
}

// modelAttempt is a copy of an entry in the network. An orphan's answer never reaches the writer.
type modelAttempt struct {
	entry    entry.Entry
	isOrphan bool
}

// pipelineModel runs a pipeline against a shard and a network that loses, delays and reorders.
type pipelineModel struct {
	pipeline pipeline
	pending  []*pendingEntry
	network  []modelAttempt
	streams  map[uint8][]modelSlot
	// log holds the labels of the saved entries, without fillers.
	log          []string
	invalid      map[string]bool
	sessionCount uint32
}

func getLabel(e *entry.Entry) string {
	if len(e.Events) == 0 {
		return ""
	}
	return e.Events[0].Type
}

func (m *pipelineModel) commit(e *entry.Entry) Result {
	slots, slot := m.streams[e.Stream], modelSlot{e.Session, getLabel(e)}
	var code entry.Code
	switch count := uint64(len(slots)); {
	case e.Sequence <= count && slots[e.Sequence-1] == slot:
		return Result{Outcome: Saved}
	case e.Sequence <= count:
		code = entry.CodeSequenceConflict
	case e.Sequence > count+1:
		code = entry.CodeSequenceGap
	case e.Continues && (count == 0 || slots[count-1].session != e.Session):
		code = entry.CodeSessionMismatch
	case m.invalid[slot.label]:
		code = entry.CodeTypeNotAllowed
	default:
		if m.streams[e.Stream] = append(slots, slot); slot.label != "" {
			m.log = append(m.log, slot.label)
		}
		return Result{Outcome: Saved}
	}
	return Result{Outcome: Refused, Err: &entry.Error{Code: code}}
}

// runSender performs the sender's next action, and reports whether there was one.
func (m *pipelineModel) runSender(stream uint8, maxCount int) bool {
	defer m.pipeline.takeCompleted()
	switch m.pipeline.getNextAction() {
	case actionWait:
		return false
	case actionRecover:
		_ = m.pipeline.recoverFromFailure()
	case actionOpenSession:
		m.sessionCount++
		m.pipeline.startSession(&session{
			grant: HeldGrant{Grant: entry.Grant{Permissions: entry.PermissionAppend}}, stream: stream,
			id: m.sessionCount, firstSequence: uint64(len(m.streams[stream])) + 1,
		})
	case actionSend:
		for _, sent := range m.pipeline.takeBatch(time.Unix(0, 0), nil, maxCount, 1) {
			m.network = append(m.network, modelAttempt{entry: sent.Entry})
		}
	}
	return true
}

func (m *pipelineModel) takeAttempt(t *rapid.T) modelAttempt {
	if len(m.network) == 0 {
		t.Skip("the network is empty")
	}
	index := rapid.IntRange(0, len(m.network)-1).Draw(t, "index")
	attempt := m.network[index]
	m.network = slices.Delete(m.network, index, index+1)
	return attempt
}

func (m *pipelineModel) answer(t *rapid.T, attempt modelAttempt, result Result) {
	if !attempt.isOrphan && !m.pipeline.handleResult(time.Unix(0, 0), attempt.entry.Sequence, result) {
		t.Fatalf("the answer to sequence number %d matches no attempt", attempt.entry.Sequence)
	}
}

func (m *pipelineModel) disconnect() {
	for i := range m.network {
		m.network[i].isOrphan = true
	}
	m.pipeline.handleDisconnect(&entry.Error{Code: entry.CodeUnavailable})
}

func (m *pipelineModel) listActions() map[string]func(*rapid.T) {
	return map[string]func(*rapid.T){
		"append": func(t *rapid.T) {
			label := strconv.Itoa(len(m.pending))
			m.invalid[label] = rapid.IntRange(0, 9).Draw(t, "validity") == 9
			pending := &pendingEntry{content: entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{{Type: label}}}, deadline: time.Unix(int64(len(m.pending)), 0)}
			m.pending = append(m.pending, pending)
			m.pipeline.push(pending)
		},
		"send": func(t *rapid.T) {
			for range rapid.IntRange(1, 3).Draw(t, "stepCount") {
				m.runSender(rapid.Uint8Max(1).Draw(t, "stream"), rapid.IntRange(1, 4).Draw(t, "maxCount"))
			}
		},
		"commit": func(t *rapid.T) {
			attempt := m.takeAttempt(t)
			m.answer(t, attempt, m.commit(&attempt.entry))
		},
		"overload": func(t *rapid.T) {
			m.answer(t, m.takeAttempt(t), Result{Outcome: Refused, Err: &entry.Error{Code: entry.CodeOverloaded}})
		},
		"loseLeadership": func(t *rapid.T) {
			attempt := m.takeAttempt(t)
			m.answer(t, attempt, Result{Outcome: Unknown, Err: &entry.Error{Code: entry.CodeNotLeader}})
			m.network = append(m.network, modelAttempt{entry: attempt.entry, isOrphan: true})
		},
		"disconnect": func(*rapid.T) { m.disconnect() },
		"expire": func(t *rapid.T) {
			m.pipeline.abandonExpired(time.Unix(int64(rapid.IntRange(0, len(m.pending)).Draw(t, "time"))-2, 0), &entry.Error{Code: entry.CodeTimeout})
		},
		"otherWriter": func(t *rapid.T) {
			stream := rapid.Uint8Max(1).Draw(t, "stream")
			m.streams[stream] = append(m.streams[stream], modelSlot{})
		},
	}
}

// finish lets the writer complete on a healthy network, and then delivers the delayed copies.
func (m *pipelineModel) finish(t *rapid.T) {
	m.disconnect()
	delayed := m.network
	m.network = nil
	for stepCount := 0; m.runSender(0, maxBatchEntries); stepCount++ {
		if stepCount > 10*(len(m.pending)+1) {
			t.Fatal("the writer makes no progress")
		}
		for _, attempt := range m.network {
			m.answer(t, attempt, m.commit(&attempt.entry))
		}
		m.network = nil
	}
	for range delayed {
		for _, attempt := range delayed {
			m.commit(&attempt.entry)
		}
	}
}

func TestOutcomesMatchTheLogUnderAnySchedule(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &pipelineModel{pipeline: pipeline{window: window{size: restartWindow}}, streams: map[uint8][]modelSlot{}, invalid: map[string]bool{}}
		for range 5 {
			t.Repeat(m.listActions())
		}
		m.finish(t)
		var expected []string
		for i, pending := range m.pending {
			label := strconv.Itoa(i)
			isInLog := slices.Contains(m.log, label)
			if outcome := pending.result.Outcome; outcome == "" || (outcome != Unknown && isInLog != (outcome == Saved)) {
				t.Fatalf("entry %s has outcome %q, and the log is %v", label, outcome, m.log)
			}
			if isInLog {
				expected = append(expected, label)
			}
		}
		if !slices.Equal(m.log, expected) {
			t.Fatalf("the log is %v, expected each entry at most once and in call order", m.log)
		}
	})
}

func TestStandingQueueKeepsTheShardBusyWithEntriesThatMeetTheirDeadlines(t *testing.T) {
	// In each step the caller appends 3 entries, and the shard saves 1 of those that it has received.
	const stepCount, step, timeout = 3000, 10 * time.Millisecond, time.Second
	p := pipeline{window: window{size: DefaultMaxPendingEntries}}
	p.startSession(&session{firstSequence: 1})
	var received []outgoingEntry
	counts := map[Outcome]int{}
	for i := range stepCount {
		now := time.Unix(0, 0).Add(time.Duration(i) * step)
		for range 3 {
			p.push(&pendingEntry{content: entry.Entry{Kind: entry.KindEvents}, queueTime: now, deadline: now.Add(timeout)})
		}
		p.abandonExpired(now, &entry.Error{Code: entry.CodeTimeout})
		if received = p.takeBatch(now, received, math.MaxInt, math.MaxInt); len(received) > 0 {
			p.handleResult(now, received[0].Sequence, Result{Outcome: Saved})
			received = received[1:]
		}
		for _, completed := range p.takeCompleted() {
			counts[completed.result.Outcome]++
		}
	}
	if counts[Saved] < stepCount*8/10 {
		t.Fatalf("outcomes are %v, expected receipts for at least 80%% of the shard's capacity of %d", counts, stepCount)
	}
}

func TestRefusedBacklogExpiresOnlyAtItsMaxDeadlineOrWithoutReceipts(t *testing.T) {
	const entryCount, step, timeout = 100, 100 * time.Millisecond, time.Second
	for _, test := range []struct {
		maxDuration, stallTime, expectedDuration time.Duration
		expectedSavedCount                       int
	}{
		{time.Hour, time.Hour, entryCount * step, entryCount},
		{3 * time.Second, time.Hour, 29 * step, 29},
		{time.Hour, 5 * time.Second, 5*time.Second + timeout, 50},
	} {
		p, startTime := pipeline{window: window{size: DefaultMaxPendingEntries}}, time.Unix(0, 0)
		p.startSession(&session{firstSequence: 1})
		for range entryCount {
			p.push(&pendingEntry{content: entry.Entry{Kind: entry.KindEvents}, queueTime: startTime, deadline: startTime.Add(timeout), maxDeadline: startTime.Add(test.maxDuration)})
		}
		for _, sent := range p.takeBatch(startTime, nil, entryCount/5, math.MaxInt) {
			p.handleResult(startTime, sent.Sequence, Result{Outcome: Refused, Err: &entry.Error{Code: entry.CodeOverloaded}})
		}
		_, p.window.credit = p.recoverFromFailure(), 1
		now, savedCount := startTime, 0
		for batch := p.takeBatch(now, nil, 1, math.MaxInt); len(p.undelivered) > 0; p.takeCompleted() {
			if now = now.Add(step); len(batch) > 0 && now.Sub(startTime) <= test.stallTime {
				p.handleResult(now, batch[0].Sequence, Result{Outcome: Saved})
				if p.undelivered[0].result.Outcome == Saved {
					savedCount++
				}
			}
			p.abandonExpired(now, &entry.Error{Code: entry.CodeTimeout})
			batch = p.takeBatch(now, nil, 1, math.MaxInt)
		}
		if savedCount != test.expectedSavedCount || now.Sub(startTime) != test.expectedDuration {
			t.Errorf("%d entries were saved in %s, expected %d in %s", savedCount, now.Sub(startTime), test.expectedSavedCount, test.expectedDuration)
		}
	}
}

func TestCongestedPipelineHoldsEntriesUntilAReceiptOrAFullBatch(t *testing.T) {
	p := pipeline{window: window{size: 100}}
	p.startSession(newSession(entry.Hash{}, HeldGrant{Grant: entry.Grant{Permissions: entry.AllPermissions}}))
	now := time.Now()
	pushEntries := func(count int, expected action) {
		t.Helper()
		for range count {
			p.push(&pendingEntry{content: entry.Entry{Kind: entry.KindEvents}, queueTime: now, deadline: now.Add(time.Minute)})
		}
		if actual := p.getNextAction(); actual != expected {
			t.Fatalf("with %d entries waiting and %d in flight, the action is %d, expected %d", len(p.waiting), p.inFlightCount, actual, expected)
		}
	}
	saveEntry := func(latency time.Duration) {
		p.handleResult(now.Add(latency), p.firstSequence, Result{Outcome: Saved})
		p.takeCompleted()
	}
	// A long round trip alone is not congestion.
	pushEntries(3, actionSend)
	p.takeBatch(now, nil, 3, 1)
	saveEntry(time.Second)
	pushEntries(1, actionSend)
	saveEntry(time.Second + 2*congestionDelay)
	pushEntries(0, actionWait)
	saveEntry(time.Second + 2*congestionDelay)
	pushEntries(0, actionSend)
	p.takeBatch(now, nil, 1, 1)
	pushEntries(congestedBatchEntries-1, actionWait)
	pushEntries(1, actionSend)
}
