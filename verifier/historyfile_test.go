package verifier_test

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const historyVectorsPath = "../testdata/history_vectors.json"

type historyVectorFile struct {
	RegistryID    entry.Hash           `json:"registry_id"`
	PositionLists []positionListVector `json:"position_lists"`
	Histories     []historyVector      `json:"histories"`
}

type positionListVector struct {
	ShardID       entry.Hash      `json:"shard_id"`
	TreeSize      uint64          `json:"tree_size"`
	Root          entry.Hash      `json:"root"`
	Kind          uint8           `json:"kind"`
	KeyHash       entry.KeyHash   `json:"key_hash"`
	FirstPosition uint64          `json:"first_position"`
	LastPosition  uint64          `json:"last_position"`
	Positions     []uint64        `json:"positions"`
	Digest        entry.Hash      `json:"digest"`
	PublicKey     entry.PublicKey `json:"public_key"`
	Signature     hexBytes        `json:"signature"`
}

type historyVector struct {
	Description string `json:"description"`
	Valid       bool   `json:"valid"`
	// Events has the position, index and erased_by of each event that a valid file shows.
	Events [][3]uint64           `json:"events"`
	File   *verifier.HistoryFile `json:"file"`
}

// historyFixture is a log in which key A shares entries with key B, has an erased event, and has a
// signer whose key was rotated. Its replica set ends at retiredSize, and newSigners form the next.
type historyFixture struct {
	*logtest.Log
	t                  *testing.T
	authorityPositions []uint64
	retiredSize        uint64
	newSigners         []*entry.Signer
}

func newHistoryFixture(t *testing.T) *historyFixture {
	log := logtest.NewCountryAtLevel(t, entry.FeatureLevelInitial, "nl").CreateShard("nl/rtm")
	scanner := log.AddWriter("scanner", entry.PermissionAppend)
	shared := scanner.AppendEvents(scanner.NewEvent("loaded", "A", "kept"), scanner.NewEvent("loaded", "B", "other"), scanner.NewEvent("inspected", "A", "erased"))
	rotation := log.Admin.Rotate(scanner, logtest.NewSigner("rotated"))
	log.Admin.EraseEvent("A", shared, 2)
	scanner.AppendEvent("loaded", "C", "erased")
	log.Admin.EraseKey("C")
	scanner.AppendEvent("loaded", "C", "reused")
	f := &historyFixture{Log: log, t: t, authorityPositions: []uint64{1, scanner.Grant, rotation}, retiredSize: scanner.AppendEvent("unloaded", "A", "last")}
	scanner.AppendEvent("unloaded", "B", "other")
	node, signer := logtest.NewNode("nl", 4, "node4.invalid:7400")
	f.newSigners = []*entry.Signer{signer}
	log.Country.Configure(entry.PutNode{Node: node}, entry.AddReplicaSet{Shard: log.Name, Nodes: []uint16{4}, StartPosition: f.retiredSize + 1},
		entry.EndReplicaSet{Shard: log.Name, EndPosition: f.retiredSize})
	return f
}

func (f *historyFixture) buildList(size uint64, selector proof.Selector, first, last uint64) proof.PositionList {
	list := proof.PositionList{ShardID: f.ID, TreeSize: size, Root: f.SignHead(size).Root, Selector: selector, FirstPosition: first, LastPosition: last, Positions: []uint64{}}
	for i, prepared := range verifier.PrepareRecords(f.ID, f.ListRecords(first, last)) {
		if selector.MatchesEntry(&prepared.Entry) {
			list.Positions = append(list.Positions, first+uint64(i))
		}
	}
	return list
}

func signRange(list proof.PositionList, signers []*entry.Signer) verifier.SignedRange {
	signed := verifier.SignedRange{LastPosition: list.LastPosition, Positions: list.Positions}
	for _, signer := range signers {
		signed.Signatures = append(signed.Signatures, proof.SignList(&list, signer))
	}
	slices.SortFunc(signed.Signatures, func(a, b proof.ListSignature) int { return a.PublicKey.Compare(b.PublicKey) })
	return signed
}

// buildFile returns the history of keys at size, in two lists for each key.
func (f *historyFixture) buildFile(size uint64, listSigners []*entry.Signer, keys ...string) *verifier.HistoryFile {
	file := &verifier.HistoryFile{
		FileHeader: verifier.NewFileHeader(verifier.FormatHistory, f.Name, f.Country.GetRegistryLog()), Head: f.SignHead(size), Records: []verifier.ProvedRecord{},
	}
	if size > f.retiredSize {
		file.Head = f.SignHead(size, f.newSigners...)
	}
	for _, key := range keys {
		selector := proof.Selector{KeyHash: entry.HashKey(f.ID, []byte(key))}
		file.Keys = append(file.Keys, verifier.KeyHistory{Key: []byte(key), KeyHash: selector.KeyHash, Lists: []verifier.SignedRange{
			signRange(f.buildList(size, selector, 1, 4), listSigners), signRange(f.buildList(size, selector, 5, size), listSigners),
		}})
	}
	slices.SortFunc(file.Keys, func(a, b verifier.KeyHistory) int { return bytes.Compare(a.KeyHash[:], b.KeyHash[:]) })
	for _, position := range file.ListPositions() {
		file.Records = append(file.Records, f.ProveRecord(position, size))
	}
	for i, position := range f.authorityPositions {
		if i == 0 || len(file.Records) > 0 {
			file.AuthorityRecords = append(file.AuthorityRecords, f.ProveRecord(position, size))
		}
	}
	f.redactFile(file)
	return file
}

func (f *historyFixture) redactFile(file *verifier.HistoryFile) {
	if incompleteIndexes, err := file.RedactRecords(f.ID); err != nil || len(incompleteIndexes) > 0 {
		f.t.Fatalf("RedactRecords = %v, %v", incompleteIndexes, err)
	}
}

func (f *historyFixture) buildValidVectors() []historyVector {
	majority := f.Country.NodeSigners[:2]
	withoutContent := f.buildFile(f.retiredSize, majority, "A")
	withoutContent.Keys[0].Key = nil
	f.redactFile(withoutContent)
	return []historyVector{
		{"a shared entry, an erased event and a rotated signer", true, [][3]uint64{{3, 0, 0}, {3, 2, 5}, {9, 0, 0}}, f.buildFile(f.retiredSize, majority, "A")},
		{"omitted content", true, [][3]uint64{{3, 0, 3}, {3, 2, 5}, {9, 0, 9}}, withoutContent},
		{"two keys, one erased and used again", true, [][3]uint64{{3, 1, 0}, {6, 0, 7}, {8, 0, 0}, {10, 0, 0}}, f.buildFile(f.retiredSize+1, f.newSigners, "B", "C")},
		{"an absent key, listed by a later replica set", true, [][3]uint64{}, f.buildFile(f.retiredSize, f.newSigners, "D")},
	}
}

func (f *historyFixture) buildInvalidVectors() (vectors []historyVector) {
	majority := f.Country.NodeSigners[:2]
	addVector := func(description string, alter func(*verifier.HistoryFile)) {
		file := f.buildFile(f.retiredSize, majority, "A")
		alter(file)
		vectors = append(vectors, historyVector{description, false, [][3]uint64{}, file})
	}
	setStubs := func(erasedBy ...uint64) func(*verifier.HistoryFile) {
		return func(file *verifier.HistoryFile) {
			file.Records[0].Data, _ = entry.EraseEvents(f.ID, f.GetRecord(3).Data, func(index int, _ entry.KeyHash) uint64 { return erasedBy[index] })
		}
	}
	signLastList := func(file *verifier.HistoryFile, signers []*entry.Signer, positions ...uint64) {
		list := f.buildList(f.retiredSize, proof.Selector{KeyHash: file.Keys[0].KeyHash}, 5, f.retiredSize)
		list.Positions, file.Records = positions, file.Records[:1]
		for _, position := range positions {
			file.Records = append(file.Records, f.ProveRecord(position, f.retiredSize))
		}
		file.Keys[0].Lists[1] = signRange(list, signers)
		f.redactFile(file)
	}
	addVector("a missing record", func(file *verifier.HistoryFile) { file.Records = file.Records[:2] })
	addVector("a missing list with its records", func(file *verifier.HistoryFile) {
		file.Keys[0].Lists, file.Records = file.Keys[0].Lists[:1], file.Records[:1]
		setStubs(0, 3, 0)(file)
	})
	addVector("a shortened list that one replica and another key signed", func(file *verifier.HistoryFile) {
		signLastList(file, []*entry.Signer{majority[0], f.Country.AdminSigner}, 5)
	})
	addVector("a shortened list that one replica signed twice", func(file *verifier.HistoryFile) {
		signLastList(file, []*entry.Signer{majority[0], majority[0]}, 5)
	})
	addVector("a listed entry of another key", func(file *verifier.HistoryFile) { signLastList(file, majority, 5, 8, 9) })
	addVector("lists that a retired replica set signed", func(file *verifier.HistoryFile) { *file = *f.buildFile(f.retiredSize+1, majority, "D") })
	addVector("the empty lists of another key", func(file *verifier.HistoryFile) {
		file.Keys[0].Lists, file.Records = f.buildFile(f.retiredSize, majority, "D").Keys[0].Lists, file.Records[:0]
	})
	addVector("one event's content omitted", setStubs(3, 3, 5))
	addVector("a stub that its tombstone does not cover", setStubs(5, 3, 5))
	addVector("another key's content", setStubs(0, 0, 5))
	addVector("erased content", setStubs(0, 3, 0))
	addVector("a missing rotation", func(file *verifier.HistoryFile) { file.AuthorityRecords = file.AuthorityRecords[:2] })
	return vectors
}

func readHistoryVectors(t *testing.T) (vectors historyVectorFile, trust verifier.Trust, data []byte) {
	data, err := os.ReadFile(historyVectorsPath)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, json.Unmarshal(data, &vectors))
	return vectors, verifier.Trust{RegistryIDs: map[string]entry.Hash{"nl": vectors.RegistryID}}, data
}

func TestHistoryVectorsAreReproduced(t *testing.T) {
	f := newHistoryFixture(t)
	vectors := historyVectorFile{RegistryID: f.Country.Registry.ID, Histories: append(f.buildValidVectors(), f.buildInvalidVectors()...)}
	for _, selector := range []proof.Selector{{KeyHash: entry.HashKey(f.ID, []byte("A"))}, {Kind: entry.KindTombstone}, {Kind: entry.KindAttest}} {
		list := f.buildList(10, selector, 2, 9)
		signature := proof.SignList(&list, f.newSigners[0])
		vectors.PositionLists = append(vectors.PositionLists, positionListVector{
			list.ShardID, list.TreeSize, list.Root, uint8(selector.Kind), selector.KeyHash, list.FirstPosition, list.LastPosition, list.Positions,
			list.ComputeDigest(), signature.PublicKey, signature.Value,
		})
	}
	built, err := json.MarshalIndent(vectors, "", " ")
	testutil.RequireNoError(t, err)
	if built = append(built, '\n'); *shouldWriteVectors {
		testutil.RequireNoError(t, os.WriteFile(historyVectorsPath, built, 0o644))
	}
	if _, _, frozen := readHistoryVectors(t); !bytes.Equal(built, frozen) {
		t.Fatalf("%s differs from what the code produces: the format changed", historyVectorsPath)
	}
}

func TestFrozenHistoriesShowTheirEventsOrFail(t *testing.T) {
	vectors, trust, _ := readHistoryVectors(t)
	for _, vector := range vectors.Histories {
		result, err := vector.File.Verify(trust)
		if !vector.Valid {
			if t.Logf("%s: %v", vector.Description, err); !entry.GetCode(err).IsIntegrityFailure() {
				t.Errorf("%s: expected an integrity failure", vector.Description)
			}
			continue
		}
		testutil.RequireNoError(t, err)
		events := [][3]uint64{}
		for _, event := range result.Events {
			events = append(events, [3]uint64{event.Position, uint64(event.Index), event.Entry.Events[event.Index].ErasedBy})
		}
		if !reflect.DeepEqual(events, vector.Events) {
			t.Errorf("%s: events are %v, expected %v", vector.Description, events, vector.Events)
		}
	}
}

func TestEveryMutationOfAHistoryFileIsRejected(t *testing.T) {
	testutil.SkipIfShort(t)
	vectors, trust, _ := readHistoryVectors(t)
	for _, vector := range slices.DeleteFunc(vectors.Histories, func(vector historyVector) bool { return len(vector.Events) == 0 }) {
		t.Run(vector.Description, func(t *testing.T) {
			t.Parallel()
			requireMutantsRejected(t, vector.File, func(data []byte) error {
				var file verifier.HistoryFile
				if err := verifier.DecodeFile(data, &file); err != nil {
					return err
				}
				_, err := file.Verify(trust)
				return err
			})
		})
	}
}
