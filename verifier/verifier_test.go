package verifier_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func requireVerdict(t *testing.T, verdict verifier.Verdict, expected entry.Code) {
	t.Helper()
	if actual := entry.GetCode(verdict.Err); actual != expected {
		t.Fatalf("verdict at position %d is %q (%v), expected %q", verdict.Position, actual, verdict.Err, expected)
	}
}

func newEventEntry(writer *logtest.Writer, eventType string) entry.Entry {
	return entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{writer.NewEvent(eventType, "key", "payload")}}
}

func appendEvent(writer *logtest.Writer, eventType string) verifier.Verdict {
	return writer.AppendUnchecked(newEventEntry(writer, eventType))
}

// requireSameVerdicts applies the log's remaining records to v in batches and compares each verdict
// and the final state with the log's own.
func requireSameVerdicts(t testutil.TB, log *logtest.Log, v *verifier.Verifier, batchSize uint64) {
	t.Helper()
	for v.GetPosition() < log.GetPosition() {
		records := log.ListRecords(v.GetPosition()+1, min(v.GetPosition()+batchSize, log.GetPosition()))
		prepared := verifier.PrepareRecords(log.ID, records)
		if batchSize%2 == 0 { // Even sizes take the consumer's path, which hashes before it applies.
			chain := v.GetChain()
			for i := range records {
				chain.Append(&prepared[i], records[i].Timestamp)
			}
			if err := chain.CheckHead(log.GetHead(), log.ProveConsistency(chain.GetPosition(), log.GetPosition())); err != nil {
				t.Fatalf("batch size %d: %v", batchSize, err)
			}
		}
		for i, record := range records {
			actual, expected := v.Apply(&prepared[i], record.Timestamp), log.GetVerdict(record.Position)
			if actual.ChainHash != expected.ChainHash || actual.Subject != expected.Subject || entry.GetCode(actual.Err) != entry.GetCode(expected.Err) {
				t.Fatalf("batch size %d: verdict is %+v, expected %+v", batchSize, actual, expected)
			}
		}
	}
	if !bytes.Equal(v.EncodeState(), log.CopyVerifier().EncodeState()) {
		t.Fatalf("batch size %d: final state differs", batchSize)
	}
}

func TestRotationInsideBatchHasSameVerdictsForEveryBatchSize(t *testing.T) {
	log := logtest.NewLog(t)
	writer := log.AddWriter("scanner", entry.PermissionAppend)
	oldWriter := log.NewWriter(writer.Grant, writer.Signers...)
	newWriter := log.NewWriter(writer.Grant, logtest.NewSigner("replacement"))
	requireVerdict(t, appendEvent(newWriter, "scan"), entry.CodeWrongKey)
	requireVerdict(t, appendEvent(oldWriter, "scan"), "")
	writer.Rotate(writer, newWriter.Signers[0])
	requireVerdict(t, appendEvent(oldWriter, "scan"), entry.CodeWrongKey)
	requireVerdict(t, appendEvent(newWriter, "scan"), "")
	for i := range 300 {
		data := newWriter.Sign(newEventEntry(newWriter, "scan"))
		if i%37 == 0 {
			data[len(data)-40] ^= 1
		}
		log.AppendData(data)
	}
	for _, batchSize := range []uint64{1, 2, 3, 4, 5, 6, 7, 8, 64, 255, 256, 1000} {
		requireSameVerdicts(t, log, verifier.New(log.ID), batchSize)
	}
}

func TestEveryAlteredByteOfAnAuthorityEntryIsRejected(t *testing.T) {
	log := logtest.NewLog(t)
	writer := log.AddWriter("scanner", entry.PermissionAppend)
	key := logtest.NewSigner("other").GetPublicKey()
	for _, original := range []entry.Entry{
		{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: key, Subject: "s", Permissions: entry.PermissionAppend, TypePrefixes: []string{"scan"}}},
		{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: writer.Grant}},
		{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: writer.Grant, PublicKey: key}},
		{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{{Position: 2, Index: 1}}}},
		{Kind: entry.KindAttest, Attest: &entry.Attest{Checkpoint: 1, ViewName: "custody", ViewVersion: 1}},
		newEventEntry(log.Admin, "scan"),
	} {
		data := log.Admin.Sign(original)
		mutants := [][]byte{data}
		for offset := range data {
			mutant := bytes.Clone(data)
			mutant[offset] ^= 1 << (offset % 8)
			mutants = append(mutants, mutant)
		}
		v, prepared := log.CopyVerifier(), verifier.Prepare(log.ID, mutants)
		testutil.RequireCode(t, v.Check(&prepared[0], log.GetClock()), "")
		for i := 1; i < len(prepared); i++ {
			if v.Check(&prepared[i], log.GetClock()) == nil {
				t.Errorf("%s entry with byte %d altered was accepted", original.Kind, i-1)
			}
		}
	}
}

func TestEntryReplayedToAnotherPortIsRejected(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	first, second := country.CreateShard("nl/rtm"), country.CreateShard("nl/ams")
	for _, writer := range []*logtest.Writer{first.Admin, first.Root} {
		data := writer.Sign(newEventEntry(writer, "scan"))
		requireVerdict(t, first.AppendData(data), "")
		requireVerdict(t, second.AppendData(data), entry.CodeInvalidSignature)
	}
}

func TestSequenceNumbersHaveNoGapsOrRepeats(t *testing.T) {
	log := logtest.NewLog(t)
	writer := log.AddWriter("scanner", entry.PermissionRead)
	for _, step := range []struct {
		stream    uint8
		sequence  uint64
		session   uint32
		continues bool
		expected  entry.Code
	}{
		{0, 2, 0, false, entry.CodeSequenceGap},
		{0, 1, 0, true, entry.CodeSessionMismatch},
		{0, 1, 7, false, ""},
		{0, 1, 7, false, entry.CodeSequenceUsed},
		{0, 2, 8, true, entry.CodeSessionMismatch},
		{0, 2, 7, true, ""},
		{0, 3, 8, false, ""},
		{0, 4, 7, true, entry.CodeSessionMismatch},
		{255, 1, 0, false, ""},
		{9, 1, 0, false, ""},
		{255, 2, 0, true, ""},
	} {
		writer.Stream = step.stream
		filler := entry.Entry{Kind: entry.KindEvents, Sequence: step.sequence, Session: step.session, Continues: step.continues}
		requireVerdict(t, writer.AppendUnchecked(filler), step.expected)
	}
}

func TestRejectedEntryKeepsPositionButNotSequence(t *testing.T) {
	log := logtest.NewLog(t)
	writer := log.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend, TypePrefixes: []string{"scan."}})
	requireVerdict(t, appendEvent(writer, "hold"), entry.CodeTypeNotAllowed)
	requireVerdict(t, log.AppendData(nil), entry.CodeMalformedEntry)
	requireVerdict(t, writer.AppendUnchecked(entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{
		writer.NewEvent("scan.in", "key", string(make([]byte, entry.MaxEntryBytes))),
	}}), entry.CodeMalformedEntry)
	requireVerdict(t, log.AppendData(log.GetRecord(1).Data), entry.CodeInvalidGenesis)
	verdict := writer.AppendUnchecked(entry.Entry{Kind: entry.KindEvents, Sequence: 1})
	if verdict.Err != nil || verdict.Position != 7 || verdict.Subject != "scanner" {
		t.Fatalf("verdict is %+v, expected position 7 accepted for scanner", verdict)
	}
}

func TestTimestampRegressionIsRejected(t *testing.T) {
	log := logtest.NewLog(t)
	log.AdvanceClock(-time.Second)
	requireVerdict(t, appendEvent(log.Admin, "scan"), entry.CodeTimestampRegression)
	if timestamp := log.CopyVerifier().GetTimestamp(); timestamp != logtest.StartTimestamp {
		t.Fatalf("timestamp is %d, expected %d", timestamp, logtest.StartTimestamp)
	}
}

func TestOnlyThePinnedGenesisStartsAShard(t *testing.T) {
	log := logtest.NewLog(t)
	for _, data := range [][]byte{log.Country.Registry.GetRecord(1).Data, log.Admin.Sign(newEventEntry(log.Admin, "scan"))} {
		requireVerdict(t, verifier.New(log.ID).Apply(&verifier.Prepare(log.ID, [][]byte{data})[0], 0), entry.CodeInvalidGenesis)
	}
}

func TestCheckRefusesStubsAndCheckpointsAndChangesNothing(t *testing.T) {
	log := logtest.NewLog(t)
	v := log.CopyVerifier()
	before := v.EncodeState()
	data := log.Admin.Sign(newEventEntry(log.Admin, "scan"))
	stubbed, _ := entry.EraseEvents(log.ID, data, func(int, entry.KeyHash) uint64 { return 9 })
	prepared := verifier.Prepare(log.ID, [][]byte{data, stubbed, v.BuildCheckpoint().Data})
	testutil.RequireCode(t, v.Check(&prepared[0], log.GetClock()), "")
	testutil.RequireCode(t, v.Check(&prepared[1], log.GetClock()), entry.CodeNotSubmittable)
	testutil.RequireCode(t, v.Check(&prepared[2], log.GetClock()), entry.CodeNotSubmittable)
	if !bytes.Equal(before, v.EncodeState()) {
		t.Fatal("Check changed the state")
	}
}

func TestApplyIgnoresHashesCachedForAnotherChain(t *testing.T) {
	log := logtest.NewLog(t)
	v := log.CopyVerifier()
	log.Admin.AppendEvent("scan", "a", "1")
	log.Admin.AppendEvent("scan", "b", "2")
	records := log.ListRecords(2, 3)
	prepared := verifier.PrepareRecords(log.ID, records)
	chain := v.GetChain()
	chain.Append(&prepared[0], records[0].Timestamp+1)
	chain.Append(&prepared[1], records[1].Timestamp)
	testutil.RequireCode(t, chain.CheckHead(log.GetHead(), nil), entry.CodeChainMismatch)
	for i := range records {
		v.Apply(&prepared[i], records[i].Timestamp)
	}
	if v.ComputeRoot() != log.GetHead().Root {
		t.Fatal("root differs from the head's")
	}
}

// newBenchmarkRecords returns a verifier with 20,000 grants, and one-event entries from 2,000 of them.
func newBenchmarkRecords(b *testing.B) (*verifier.Verifier, []entry.Record) {
	log := logtest.NewLog(b)
	writers := make([]*logtest.Writer, 20_000)
	for i := range writers {
		writers[i] = log.AddWriter(fmt.Sprint("scanner-", i), entry.PermissionAppend)
	}
	start := log.CopyVerifier()
	for i := range 20_480 {
		writers[i%2000*10].AppendEvent("scan.gate", fmt.Sprintf("MSKU%07d", i), string(make([]byte, 700)))
	}
	return start, log.ListRecords(start.GetPosition()+1, log.GetPosition())
}

func BenchmarkVerification(b *testing.B) {
	start, records := newBenchmarkRecords(b)
	shardID, state := start.GetShardID(), start.EncodeState()
	b.Run("DecodeAndHash", func(b *testing.B) {
		var decoded entry.Entry
		for i := 0; b.Loop(); i++ {
			if err := entry.DecodeInto(&decoded, records[i%len(records)].Data); err != nil {
				b.Fatal(err)
			}
			decoded.ComputeDigest(shardID)
		}
	})
	b.Run("Apply", func(b *testing.B) {
		prepared := verifier.PrepareRecords(shardID, records)
		var v *verifier.Verifier
		for i := 0; b.Loop(); i = (i + 1) % len(records) {
			if i == 0 {
				b.StopTimer()
				v, _ = verifier.Restore(state)
				b.StartTimer()
			}
			if verdict := v.Apply(&prepared[i], records[i].Timestamp); verdict.Err != nil {
				b.Fatal(verdict.Err)
			}
		}
	})
	b.Run("PrepareInPlace1024", func(b *testing.B) {
		prepared := verifier.PrepareRecords(shardID, records[:1024])
		for b.Loop() {
			verifier.PrepareInPlace(shardID, prepared)
		}
	})
	b.Run("Checkpoint20000Grants", func(b *testing.B) {
		for b.Loop() {
			start.Apply(start.BuildCheckpoint(), start.GetTimestamp())
		}
	})
}
