package entry_test

import (
	"bytes"
	"flag"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
)

var shardID = entry.Hash{7}

// TestMain fixes the property tests' seed. Pass -rapid.seed=0 for a random one.
func TestMain(m *testing.M) {
	if flag.Set("rapid.seed", "1") != nil || flag.Set("rapid.checks", "500") != nil {
		panic("the rapid flags are not registered")
	}
	m.Run()
}

func TestDecodingInvertsEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := drawEntry(t)
		decoded, err := entry.Decode(original.Encode())
		if err != nil || !reflect.DeepEqual(decoded, original) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, original)
		}
	})
}

func TestNoProperPrefixOfAnEntryDecodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := drawEntry(t).Encode()
		length := rapid.IntRange(0, len(data)-1).Draw(t, "length")
		if _, err := entry.Decode(data[:length]); entry.GetCode(err) != entry.CodeMalformedEntry {
			t.Fatalf("decoding %d of %d bytes returned %v", length, len(data), err)
		}
	})
}

func TestChainHashCoversEveryByteExceptTheCitedTombstone(t *testing.T) {
	computeChainHash := func(e *entry.Entry) entry.Hash {
		return entry.ComputeChainHash(shardID, 2, 3, e.ComputeDigest(shardID), e.Signatures)
	}
	rapid.Check(t, func(t *rapid.T) {
		original := drawEntry(t)
		data, expected := original.Encode(), computeChainHash(original)
		mask := rapid.ByteMin(1).Draw(t, "mask")
		for offset := range data {
			altered := bytes.Clone(data)
			altered[offset] ^= mask
			decoded, err := entry.Decode(altered)
			if err != nil || computeChainHash(decoded) != expected {
				continue
			}
			for i := range decoded.Events {
				decoded.Events[i].ErasedBy = original.Events[i].ErasedBy
			}
			if !bytes.Equal(decoded.Encode(), data) {
				t.Fatalf("altering byte %d kept the chain hash", offset)
			}
		}
	})
}

func TestErasureKeepsTheDigestAndRemovesOnlySelectedBodies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := &entry.Entry{Kind: entry.KindEvents, Grant: 1, Sequence: 1, Events: drawList(t, 1, drawEvent)}
		digest := original.Sign(shardID, entry.GenerateSigner())
		selected := rapid.IntRange(0, len(original.Events)-1).Draw(t, "selected")
		data, isChanged := entry.EraseEvents(shardID, original.Encode(), func(index int, keyHash entry.KeyHash) uint64 {
			if index == selected && keyHash == original.Events[index].KeyHash {
				return 99
			}
			return 0
		})
		erased, err := entry.Decode(data)
		if err != nil || erased.ComputeDigest(shardID) != digest || isChanged == original.Events[selected].IsStub() {
			t.Fatalf("erasure changed the digest, or returned isChanged=%t, error %v", isChanged, err)
		}
		if event := &original.Events[selected]; isChanged {
			*event = entry.Event{Type: event.Type, KeyHash: event.KeyHash, Commitment: event.Commitment, ErasedBy: 99}
		}
		if !reflect.DeepEqual(erased, original) {
			t.Fatalf("erased entry is %+v, expected %+v", erased, original)
		}
	})
}

func TestEntryAtTheSizeLimitStaysValidWhenStubsEnlargeIt(t *testing.T) {
	e := entry.Entry{Kind: entry.KindEvents, Grant: 1, Sequence: 1, Signatures: make([]entry.Signature, 1)}
	for range entry.MaxEvents {
		e.Events = append(e.Events, entry.Event{Key: []byte("k")})
	}
	e.Events[0].Payload = make([]byte, entry.MaxEntryBytes-len(e.Encode())-2) // The length prefix grows by 2.
	data := e.Encode()
	erased, _ := entry.EraseEvents(shardID, data, func(index int, _ entry.KeyHash) uint64 { return uint64(min(index, 1)) << 63 })
	if _, err := entry.Decode(erased); err != nil || len(data) != entry.MaxEntryBytes || len(erased) <= len(data) {
		t.Fatalf("entry of %d bytes became %d bytes, with error %v", len(data), len(erased), err)
	}
	e.Events[0].Payload = append(e.Events[0].Payload, 0)
	if _, err := entry.Decode(e.Encode()); entry.GetCode(err) != entry.CodeEntryTooLarge {
		t.Fatalf("one byte over the limit returned %v", err)
	}
}

func TestDecodingAndHashingAnEventDoesNotAllocate(t *testing.T) {
	e := entry.Entry{Kind: entry.KindEvents, Grant: 1, Sequence: 1, Events: []entry.Event{entry.NewEvent("scan", []byte("MSKU1"), make([]byte, 700))}}
	e.Sign(shardID, entry.GenerateSigner())
	data := e.Encode()
	allocationCount := testing.AllocsPerRun(100, func() {
		if entry.DecodeInto(&e, data) != nil || entry.ScanEvents(data, func(int, entry.Event, int, int) {}) != nil {
			t.Fatal("entry does not decode")
		}
		entry.ComputeChainHash(shardID, 1, 1, e.ComputeDigest(shardID), e.Signatures)
	})
	if allocationCount != 0 {
		t.Fatalf("allocation count is %v, expected 0", allocationCount)
	}
}

func TestTargetCoversOnlyEarlierEventsOfItsKey(t *testing.T) {
	key, otherKey := entry.KeyHash{1}, entry.KeyHash{2}
	for _, test := range []struct {
		target   entry.Target
		position uint64
		expected bool
	}{
		{entry.Target{KeyHash: key}, 9, true},
		{entry.Target{KeyHash: key}, 11, false},
		{entry.Target{KeyHash: otherKey}, 9, false},
		{entry.Target{KeyHash: key, Position: 9, Index: 1}, 9, true},
		{entry.Target{KeyHash: key, Position: 9}, 9, false},
		{entry.Target{KeyHash: key, Position: 8, Index: 1}, 9, false},
		{entry.Target{KeyHash: key, Position: 11, Index: 1}, 11, false},
		{entry.Target{KeyHash: otherKey, Position: 9, Index: 1}, 9, false},
	} {
		if test.target.Covers(10, test.position, 1, key) != test.expected {
			t.Errorf("%+v at position 10 covering event (%d, 1): expected %t", test.target, test.position, test.expected)
		}
	}
}

func TestShardNamesHaveOneCanonicalForm(t *testing.T) {
	for text, expected := range map[string]entry.ShardName{
		"NLRTM": "nl/rtm", "NL/RTM": "nl/rtm", "nl": "nl", "nl/_registry": "nl/_registry",
		"": "", "n": "", "nl/": "", "nl/*": "", "nl/../de": "", "nl/rtm/a": "", "nl/_other": "", "nl\n": "",
	} {
		if name, err := entry.ParseShardName(text); name != expected || (err == nil) != (expected != "") {
			t.Errorf("%q parsed as %q with error %v, expected %q", text, name, err, expected)
		}
	}
}

func FuzzDecodeEntry(f *testing.F) {
	for seed := range 40 {
		f.Add(rapid.Custom(drawEntry).Example(seed).Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var scanned []entry.Event
		scanErr := entry.ScanEvents(data, func(_ int, event entry.Event, _, _ int) { scanned = append(scanned, event) })
		header, headerErr := entry.DecodeHeader(data)
		decoded, err := entry.Decode(data)
		if err != nil {
			return
		}
		if !bytes.Equal(decoded.Encode(), data) {
			t.Fatal("entry has two encodings")
		}
		if scanErr != nil || headerErr != nil || header.Sequence != decoded.Sequence || !reflect.DeepEqual(scanned, decoded.Events) {
			t.Fatalf("ScanEvents (%v) or DecodeHeader (%v) disagrees with Decode", scanErr, headerErr)
		}
	})
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(entry.AppendRecord(entry.AppendRecord(nil, entry.Record{Timestamp: -1}), entry.Record{Timestamp: 5, Data: []byte("data")}))
	f.Fuzz(func(t *testing.T, page []byte) {
		records, err := entry.DecodeRecords(7, page)
		var encoded []byte
		for i, record := range records {
			if encoded = entry.AppendRecord(encoded, record); record.Position != uint64(7+i) {
				t.Fatalf("record %d has position %d", i, record.Position)
			}
		}
		if err == nil && !slices.Equal(encoded, page) {
			t.Fatal("page has two encodings")
		}
	})
}

func FuzzDecodeGrantState(f *testing.F) {
	root := entry.NewRootState(rapid.Custom(drawRoots).Example(1))
	f.Add(root.AppendEncoding(nil))
	f.Add((&entry.GrantState{Position: 3, Parent: 1, Grant: rapid.Custom(drawGrant).Example(1), RevokedAt: 9, Rotations: []uint64{5}}).AppendEncoding(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if state, err := entry.DecodeGrantState(data); err == nil && !bytes.Equal(state.AppendEncoding(nil), data) {
			t.Fatal("grant state has two encodings")
		}
	})
}
