package replica

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// memoryHistory is the History of an Applier whose records are all in memory.
type memoryHistory struct {
	History
	records []verifier.Record
}

func (h *memoryHistory) FindSequence(grant uint64, stream uint8, sequence uint64) (uint64, error) {
	return uint64(1 + slices.IndexFunc(h.records, func(r verifier.Record) bool {
		return r.Entry.Grant == grant && r.Entry.Stream == stream && r.Entry.Sequence == sequence
	})), nil
}

func (h *memoryHistory) FindLastEvents(keyHashes []entry.KeyHash, from, to uint64) ([]uint64, error) {
	return logtest.FindLastEvents(h.records[from-1:to], keyHashes), nil
}

func (h *memoryHistory) GetRecord(position uint64) (entry.Record, entry.Hash, error) {
	return h.records[position-1].Record, h.records[position-1].ChainHash, nil
}

// applierPair applies each proposal as its leader and as a follower that decodes it.
type applierPair struct {
	t                *testing.T
	log              *logtest.Log
	leader, follower *Applier
	history          memoryHistory
}

func newApplierPair(t *testing.T, log *logtest.Log) *applierPair {
	p := &applierPair{t: t, log: log, leader: decodeApplier(t, log.ID, nil), follower: decodeApplier(t, log.ID, nil)}
	for _, record := range log.ListRecords(1, log.GetPosition()) {
		p.applyEntries(record.Timestamp, record.Data)
	}
	return p
}

func decodeApplier(t testing.TB, shardID entry.Hash, state []byte) *Applier {
	t.Helper()
	applier, err := NewApplier(shardID, state)
	if err != nil {
		t.Fatal(err)
	}
	return applier
}

func (p *applierPair) applyEntries(timestamp int64, encodings ...[]byte) []Result {
	p.t.Helper()
	var submissions []Submission
	for _, prepared := range verifier.Prepare(p.log.ID, encodings) {
		submissions = append(submissions, Submission{Prepared: &prepared})
	}
	return p.applySubmissions(timestamp, submissions...)
}

func (p *applierPair) applyProposal(applier *Applier, proposal *Proposal) Applied {
	batch := Batch{proposal: proposal}
	if err := applier.ResolveConditions(&batch, p.history.FindLastEvents); err != nil {
		p.t.Fatal(err)
	}
	return applier.Apply(batch)
}

func (p *applierPair) applySubmissions(timestamp int64, submissions ...Submission) []Result {
	p.t.Helper()
	proposal := &Proposal{shardID: p.log.ID, timestamp: timestamp}
	for i := range submissions {
		submissions[i].Tag = i
		elements := insertPrefixElements(submissions[i : i+1])
		proposal.bundles = append(proposal.bundles, newBundle(1, elements))
		for _, element := range elements {
			proposal.tags = append(proposal.tags, element.Tag)
		}
	}
	applied := p.applyProposal(p.leader, proposal)
	// The follower restarts from its stored state before each proposal.
	p.follower = decodeApplier(p.t, p.log.ID, p.follower.EncodeState())
	if received := p.applyProposal(p.follower, newReceivedProposal(p.log.ID, proposal.appendEncoding(nil))); received.Root != applied.Root {
		p.t.Fatalf("the follower's root is %s, the leader's %s", received.Root, applied.Root)
	}
	p.history.records = append(p.history.records, applied.Verified.GetRecords()...)
	for i, result := range applied.Results {
		var err error
		if applied.Results[i], err = ResolveDuplicate(&p.history, p.log.ID, result, submissions[i].Condition); err != nil {
			p.t.Fatal(err)
		}
	}
	return applied.Results
}

func signEvent(writer *logtest.Writer, sequence uint64, payload string) []byte {
	return writer.Sign(entry.Entry{Kind: entry.KindEvents, Sequence: sequence, Events: []entry.Event{writer.NewEvent("scanned", "key", payload)}})
}

func TestOnlyValidEntriesGetPositions(t *testing.T) {
	log := logtest.NewLog(t)
	writer := log.AddWriter("scanner", entry.PermissionAppend)
	p := newApplierPair(t, log)
	first, second, forged := signEvent(writer, 1, "a"), signEvent(writer, 2, "b"), signEvent(writer, 3, "c")
	forged[len(forged)-2] ^= 1
	results := p.applyEntries(log.GetClock(), second, first, first, signEvent(writer, 1, "other"), second, forged, []byte("not an entry"))
	for i, expected := range []struct {
		position uint64
		code     entry.Code
	}{
		{code: entry.CodeSequenceGap},
		{position: 3},
		{position: 3},
		{code: entry.CodeSequenceConflict},
		{position: 4},
		{code: entry.CodeInvalidSignature},
		{code: entry.CodeMalformedEntry},
	} {
		result := results[i]
		if result.Tag != i || result.Position != expected.position ||
			(result.Err == nil) != (expected.code == "") || result.Err != nil && result.Err.Code != expected.code {
			t.Errorf("result %d is %+v, expected %+v", i, result, expected)
		}
	}
}

func TestDuplicateGetsItsReceiptAfterRevocationAndErasure(t *testing.T) {
	log := logtest.NewLog(t)
	writer := log.AddWriter("scanner", entry.PermissionAppend)
	data := signEvent(writer, 1, "a")
	original := log.AppendData(data)
	log.Admin.Revoke(writer)
	log.Admin.EraseKey("key")
	p := newApplierPair(t, log)
	log.Compact()
	p.history.records[original.Position-1].Record = log.GetRecord(original.Position)

	results := p.applyEntries(log.GetClock(), data, signEvent(writer, 2, "b"))
	if results[0].Err != nil || results[0].Position != original.Position || results[0].ChainHash != original.ChainHash {
		t.Errorf("the duplicate's result is %+v, expected %+v", results[0], original)
	}
	if results[1].Err == nil || results[1].Err.Code != entry.CodeGrantRevoked {
		t.Errorf("the new entry's error is %v, expected %s", results[1].Err, entry.CodeGrantRevoked)
	}
}

func TestTimestampNeverDecreases(t *testing.T) {
	log := logtest.NewLog(t)
	p := newApplierPair(t, log)
	if result := p.applyEntries(1, signEvent(log.Admin, 1, "a"))[0]; result.Err != nil || result.Timestamp != log.GetRecord(1).Timestamp {
		t.Errorf("result is %+v, expected timestamp %d", result, log.GetRecord(1).Timestamp)
	}
}

func TestInstallRefusesRecordsOfAnotherChain(t *testing.T) {
	log := logtest.NewLog(t)
	fork := log.Fork(1)
	log.Admin.AppendEvent("scanned", "key", "a")
	fork.Admin.AppendEvent("scanned", "key", "b")
	snapshot := Snapshot{Point: newApplierPair(t, log).leader.GetPoint()}
	applier := decodeApplier(t, log.ID, nil)
	if err := applier.Install(snapshot, fork.CopyVerifier()); entry.GetCode(err) != entry.CodeChainMismatch || applier.GetPoint().Position != 0 {
		t.Errorf("Install returned %v at position %d, expected %s and no change", err, applier.GetPoint().Position, entry.CodeChainMismatch)
	}
	if err := applier.Install(snapshot, log.CopyVerifier()); err != nil {
		t.Error(err)
	}
}
