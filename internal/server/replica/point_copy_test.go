package replica

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestPointCopyLinksOnlyToALogWithItsEntry(t *testing.T) {
	const generation, endTimestamp = 7, 1000
	point := ApplyPoint{Position: 52, ChainHash: entry.Hash{1}, id: entryID{term: 3, index: 20}, membership: membership{generation: generation, voters: []uint64{1}}, minTimestamp: 900}
	// buildRecord returns a record with one proposal for each of timestamps, in the term of previous.
	buildRecord := func(raftID, generation uint64, previous entryID, timestamps ...int64) []byte {
		record := walRecord{state: durableState{id: raftID, generation: generation, term: previous.term}, previous: previous}
		for i, timestamp := range timestamps {
			data := (&Proposal{timestamp: timestamp}).appendHeader(nil)
			record.entries = append(record.entries, &raftpb.Entry{Index: new(previous.index + uint64(i) + 1), Term: new(previous.term), Data: data})
		}
		return bytes.Join(encodeRecord(record), nil)
	}
	continuation := buildRecord(1, generation, point.id, endTimestamp)
	for name, test := range map[string]struct {
		records  [][]byte
		isLinked bool
	}{
		"log after the entry":        {[][]byte{continuation}, true},
		"log with the entry":         {[][]byte{buildRecord(1, generation, entryID{3, 18}, 1, 2, endTimestamp)}, true},
		"no log":                     {nil, false},
		"gap after the entry":        {[][]byte{buildRecord(1, generation, entryID{3, 21}, endTimestamp)}, false},
		"gap after a continuation":   {[][]byte{continuation, buildRecord(1, generation, entryID{3, 30}, endTimestamp)}, false},
		"other term":                 {[][]byte{buildRecord(1, generation, entryID{4, 18}, 1, 2, endTimestamp)}, false},
		"other generation":           {[][]byte{buildRecord(1, generation+1, point.id, endTimestamp)}, false},
		"abandoned Raft ID":          {[][]byte{continuation, buildRecord(2, 0, entryID{})}, false},
		"log before the entry":       {[][]byte{buildRecord(1, generation, entryID{3, 10}, endTimestamp)}, false},
		"no later proposal":          {[][]byte{buildRecord(1, generation, entryID{3, 19}, endTimestamp)}, false},
		"log before the last record": {[][]byte{buildRecord(1, generation, point.id, endTimestamp-1)}, false},
	} {
		decoded, err := DecodePointCopy(point.EncodeCopy(), test.records, endTimestamp)
		if (err == nil) != test.isLinked {
			t.Errorf("%s: DecodePointCopy returned error %v, expected a link: %t", name, err, test.isLinked)
		} else if err == nil && (!bytes.Equal(decoded.EncodeCopy(), point.EncodeCopy()) || decoded.minTimestamp != point.minTimestamp) {
			t.Errorf("%s: decoded %+v, expected %+v", name, decoded, point)
		}
	}
}

func TestPointCopyNeedsItsPositionAndChainHash(t *testing.T) {
	v := verifier.New(entry.Hash{1})
	for _, point := range []ApplyPoint{{Position: 1, ChainHash: v.GetChainHash()}, {ChainHash: entry.Hash{2}}} {
		if _, err := EncodeStateAt(point, v); entry.GetCode(err) != entry.CodeChainMismatch {
			t.Errorf("EncodeStateAt(%+v) returned %v, expected code %v", point, err, entry.CodeChainMismatch)
		}
	}
}
