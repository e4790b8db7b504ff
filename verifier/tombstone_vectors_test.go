package verifier_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const tombstoneVectorsPath = "../testdata/tombstone_vectors.json"

// setErasedBy makes the first event of record a stub that cites position.
func setErasedBy(shardID entry.Hash, record *verifier.ProvedRecord, position uint64) {
	decoded := testutil.Must(entry.Decode(record.Data))
	decoded.Events[0].DeriveHashes(shardID)
	decoded.Events[0].ErasedBy = position
	record.Data = decoded.Encode()
}

func buildMalformedTombstones(log *logtest.Log) []malformedVector {
	encode := func(hasLinks bool, targets ...entry.Target) []byte {
		return log.Admin.Sign(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: targets, HasLinks: hasLinks}})
	}
	return []malformedVector{
		{"a bounded target at position 0", encode(false, entry.Target{Index: entry.BoundedIndex})},
		{"a target with index 65,534", encode(false, entry.Target{Position: 2, Index: entry.BoundedIndex - 1})},
		{"two bounds", encode(false, entry.Target{Position: 2, Index: entry.BoundedIndex}, entry.Target{Position: 3, Index: entry.BoundedIndex})},
		{"a tombstone with links and without targets", encode(true)},
	}
}

func TestTombstoneVectorsAreFrozen(t *testing.T) {
	t.Parallel()
	log := logtest.NewCountryAtLevel(t, entry.FeatureLevelCustodyControls, "nl").CreateShard("nl/rtm")
	first, second := log.Admin.AppendEvent("packing", "box", "first"), log.Admin.AppendEvent("scanned", "box", "second")
	log.Admin.AppendEvent(entry.LinkType, "box", "{}")
	later := log.Admin.AppendEvent("scanned", "box", "later")
	withLinks, withoutLinks := log.Admin.EraseThrough("box", first, true), log.Admin.EraseThrough("box", second, false)
	log.Admin.AppendEvent("scanned", "crate", "before")
	log.Admin.EraseThrough("crate", 1000, false)
	log.Admin.AppendEvent("scanned", "crate", "after")
	log.AppendCheckpoint()
	log.Compact()

	history := historyFixture{Log: log, t: t, retiredSize: log.GetPosition(), authorityPositions: []uint64{entry.GenesisPosition}}
	buildHistory := func(key string, position, erasedBy uint64) *verifier.HistoryFile {
		file := history.buildFile(log.GetPosition(), log.Country.NodeSigners[:2], key)
		for index := range file.Records {
			if file.Records[index].Position == position {
				setErasedBy(log.ID, &file.Records[index], erasedBy)
			}
		}
		return file
	}
	beyondBound := buildEntryProof(t, log, later)
	beyondBound.Tombstones = buildEntryProof(t, log, second).Tombstones
	setErasedBy(log.ID, &beyondBound.Entry.Record, withoutLinks)
	vectors := struct {
		Logs      []logVector       `json:"logs"`
		Malformed []malformedVector `json:"malformed"`
		Files     []fileVector      `json:"files"`
	}{[]logVector{buildLogVector(log.Country.Registry), buildLogVector(log)}, buildMalformedTombstones(log), []fileVector{
		{"an event that a tombstone with links erases", true, buildEntryProof(t, log, first)},
		{"an event at the bound", true, buildEntryProof(t, log, second)},
		{"a stub after the bound", false, beyondBound},
		{"a key with two bounds", true, buildHistory("box", 0, 0)},
		{"a key with a bound after its tombstone", true, buildHistory("crate", 0, 0)},
		{"a key with a stub after the bound", false, buildHistory("box", later, withoutLinks)},
		{"a key with a stub that cites its second tombstone", false, buildHistory("box", first, withoutLinks)},
		{"a key with a stub that cites an earlier bound", false, buildHistory("box", second, withLinks)},
	}}
	checkVectors(t, log, vectors.Malformed, vectors.Files)
	built := append(testutil.Must(json.MarshalIndent(vectors, "", " ")), '\n')
	if *shouldWriteVectors {
		testutil.RequireNoError(t, os.WriteFile(tombstoneVectorsPath, built, 0o644))
	}
	if !bytes.Equal(built, testutil.Must(os.ReadFile(tombstoneVectorsPath))) {
		t.Fatalf("%s differs from what the code produces: the format changed", tombstoneVectorsPath)
	}
}

// checkVectors fails unless no entry of malformed decodes, and exactly the valid ones of files verify.
func checkVectors(t *testing.T, log *logtest.Log, malformed []malformedVector, files []fileVector) {
	for _, vector := range malformed {
		if _, err := entry.Decode(vector.Entry); entry.GetCode(err) != entry.CodeMalformedEntry {
			t.Errorf("Decode of %s returned %v", vector.Description, err)
		}
	}
	for _, vector := range files {
		var err error
		switch file := vector.File.(type) {
		case *verifier.ProofFile:
			_, err = file.Verify(audittest.NewTrust(log))
		case *verifier.HistoryFile:
			_, err = file.Verify(audittest.NewTrust(log))
		}
		if (err == nil) != vector.Valid {
			t.Errorf("Verify of %s returned %v, expected a valid file: %t", vector.Description, err, vector.Valid)
		}
	}
}
