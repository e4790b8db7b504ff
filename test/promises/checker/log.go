package checker

import (
	"bytes"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

type appendID struct{ writer, number uint64 }

// log is what the checker derives from the final log.
type log struct {
	// records[p] describes position p. records[0] holds the shard ID as its chain hash.
	records     []logRecord
	tree        spec.Tree
	events      []logEvent
	keys        map[spec.KeyHash]*keyState
	tombstones  map[uint64][]spec.Target
	checkpoints []uint64
	// positions locates the appends of the history's writers.
	positions map[appendID]uint64
	// rowCount is the number of keys with an event that is neither erased nor expired.
	rowCount uint32
}

type logRecord struct {
	chainHash spec.Hash
	// fingerprintSum covers the positions up to this one.
	fingerprintSum uint64
	// eventEnd is the index in log.events that follows the record's last event.
	eventEnd int
	rowCount uint32
}

type logEvent struct {
	appendID
	history.Address
	keyHash spec.KeyHash
	// erasedAt is the position of the first tombstone that covers the event, or 0.
	erasedAt uint64
	// expiredAt is the position of the checkpoint that removed the event's row, or 0.
	expiredAt uint64
	// stubErasedBy is the position that the event's stub in the final log cites, or 0 for a body.
	stubErasedBy uint64
}

// isErasedAt reports whether a tombstone at or before position covers the event.
func (e *logEvent) isErasedAt(position uint64) bool { return e.erasedAt != 0 && e.erasedAt <= position }

type keyState struct {
	eventIndexes []int
	liveCount    int
	retention    rowRetention
}

func (l *log) getSize() uint64 { return uint64(len(l.records) - 1) }

// hasReceipt reports whether the log has the result's chain hash at its position.
func (l *log) hasReceipt(result history.Result) bool {
	return result.Position > 0 && result.Position <= l.getSize() && l.records[result.Position].chainHash == result.ChainHash
}

// hasRoot reports whether the log's prefix of the given size has root.
func (l *log) hasRoot(size uint64, root spec.Hash) bool {
	return size > 0 && size <= l.getSize() && l.tree.ComputeRoot(size) == root
}

// findEvent returns nil if the log has no event at address.
func (l *log) findEvent(address history.Address) *logEvent {
	if address.Position == 0 || address.Position > l.getSize() {
		return nil
	}
	index := l.records[address.Position-1].eventEnd + address.Index
	if index >= l.records[address.Position].eventEnd {
		return nil
	}
	return &l.events[index]
}

// listEvents returns the events of a key at or before position.
func (l *log) listEvents(keyHash spec.KeyHash, position uint64) []*logEvent {
	var events []*logEvent
	if key := l.keys[keyHash]; key != nil {
		for _, index := range key.eventIndexes {
			if l.events[index].Position <= position {
				events = append(events, &l.events[index])
			}
		}
	}
	return events
}

// replayLog recomputes the chain from the final log's bytes, and judges each entry.
func (c *shardChecker) replayLog() {
	c.log = log{
		records: []logRecord{{chainHash: c.final.ShardID}}, keys: map[spec.KeyHash]*keyState{},
		tombstones: map[uint64][]spec.Target{}, positions: map[appendID]uint64{},
	}
	var signatureChecks errgroup.Group
	signatureChecks.SetLimit(runtime.GOMAXPROCS(0))
	defer signatureChecks.Wait() //nolint:errcheck // No function returns an error.
	grants := newGrantTable()
	var previousTimestamp int64
	for _, page := range c.Pages {
		firstPosition := c.log.getSize() + 1
		records, err := spec.DecodePage(page)
		if err != nil {
			c.reportViolation(VerifiedChain, "page at position %d: %v", firstPosition, err)
			return
		}
		entries := make([]*spec.Entry, len(records))
		for index, record := range records {
			position := firstPosition + uint64(index)
			if entries[index], err = spec.DecodeEntry(c.final.ShardID, record.Data); err != nil {
				c.reportViolation(VerifiedChain, "position %d: %v", position, err)
				return
			}
			if position == 1 && spec.ComputeShardID(record.Data) != c.final.ShardID {
				c.reportViolation(VerifiedChain, "position 1 does not hash to the registered shard ID %x", c.final.ShardID)
			}
			if record.Timestamp < previousTimestamp {
				c.reportViolation(VerifiedChain, "position %d has timestamp %d, after %d", position, record.Timestamp, previousTimestamp)
			}
			previousTimestamp = record.Timestamp
			if err := grants.applyEntry(entries[index], position, record.Timestamp); err != nil {
				c.reportViolation(Authority, "position %d: %v", position, err)
			}
			c.applyEntry(entries[index], position, record.Timestamp, grants.isDeniedHolds(grants.grants[entries[index].Grant]))
		}
		signatureChecks.Go(func() error { c.checkSignatures(entries, firstPosition); return nil })
	}
	c.report.Counts["positions"] = int(c.log.getSize())
	c.report.Counts["tombstones"] = len(c.log.tombstones)
}

func (c *shardChecker) checkSignatures(entries []*spec.Entry, firstPosition uint64) {
	for index, e := range entries {
		for _, signature := range e.Signatures {
			if !spec.IsValidSignature(signature.Key, e.Digest[:], signature.Value) {
				c.reportViolation(Authority, "position %d has an invalid signature of key %x", firstPosition+uint64(index), signature.Key)
			}
		}
	}
}

func (c *shardChecker) applyEntry(e *spec.Entry, position uint64, timestamp int64, isDeniedHolds bool) {
	l := &c.log
	switch e.Kind {
	case spec.KindEvents:
		c.applyEvents(e.Events, position, timestamp, isDeniedHolds)
	case spec.KindTombstone:
		l.applyTombstone(e.Targets, position)
	case spec.KindCheckpoint:
		l.checkpoints = append(l.checkpoints, position)
		l.expireRows(position, timestamp)
	}
	previous := l.records[position-1]
	chainHash := e.ComputeChainHash(previous.chainHash, position, timestamp)
	l.tree.AppendLeaf(chainHash)
	l.records = append(l.records, logRecord{
		chainHash: chainHash, eventEnd: len(l.events), rowCount: l.rowCount,
		fingerprintSum: previous.fingerprintSum + history.ComputeFingerprint(e, position, timestamp, chainHash),
	})
}

func (c *shardChecker) applyEvents(events []spec.Event, position uint64, timestamp int64, isDeniedHolds bool) {
	if len(events) == 0 {
		return
	}
	l := &c.log
	var id appendID
	if id.writer, id.number = history.ParseType(events[0].Type); c.writers[id.writer] != nil {
		if earlier, found := l.positions[id]; found {
			c.reportViolation(ExactlyOnce, "append %x/%d is at positions %d and %d", id.writer, id.number, earlier, position)
		}
		l.positions[id] = position
		if !slices.EqualFunc(events, c.writers[id.writer].BuildEvents(id.number), c.isSameEvent) {
			c.reportViolation(Authority, "position %d differs from the events of append %x/%d", position, id.writer, id.number)
		}
	}
	for index, event := range events {
		key := l.keys[event.KeyHash]
		if key == nil {
			key = &keyState{}
			l.keys[event.KeyHash] = key
		}
		if key.liveCount++; key.liveCount == 1 {
			l.rowCount++
		}
		key.eventIndexes = append(key.eventIndexes, len(l.events))
		l.events = append(l.events, logEvent{
			appendID: id, Address: history.Address{Position: position, Index: index}, keyHash: event.KeyHash, stubErasedBy: event.ErasedBy,
		})
		key.retention.applyEvent(event.Type, timestamp, isDeniedHolds)
	}
}

func (c *shardChecker) isSameEvent(stored spec.Event, sent history.Event) bool {
	return stored.Type == sent.Type && stored.KeyHash == c.hashKey(sent.Key) && (stored.ErasedBy != 0 || bytes.Equal(stored.Payload, sent.Payload))
}

func (c *shardChecker) hashKey(key string) spec.KeyHash {
	return spec.HashKey(c.final.ShardID, []byte(key))
}

func (l *log) applyTombstone(targets []spec.Target, position uint64) {
	l.tombstones[position] = targets
	for _, target := range targets {
		key := l.keys[target.KeyHash]
		if key != nil && target.Position == 0 {
			key.retention = rowRetention{}
		}
		for _, event := range l.listEvents(target.KeyHash, position) {
			if event.erasedAt != 0 || !target.Covers(position, event.Position, event.Index, event.keyHash) {
				continue
			}
			if event.erasedAt = position; event.expiredAt != 0 {
				continue
			}
			if key.liveCount--; key.liveCount == 0 {
				l.rowCount--
			}
		}
	}
}
