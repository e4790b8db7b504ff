package replica

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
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
		"log after the entry":      {[][]byte{continuation}, true},
		"log with the entry":       {[][]byte{buildRecord(1, generation, entryID{3, 18}, 1, 2, endTimestamp)}, true},
		"no log":                   {nil, false},
		"gap after the entry":      {[][]byte{buildRecord(1, generation, entryID{3, 21}, endTimestamp)}, false},
		"gap after a continuation": {[][]byte{continuation, buildRecord(1, generation, entryID{3, 30}, endTimestamp)}, false},
		"other term":               {[][]byte{buildRecord(1, generation, entryID{4, 18}, 1, 2, endTimestamp)}, false},
		"other generation":         {[][]byte{buildRecord(1, generation+1, point.id, endTimestamp)}, false},
		"abandoned Raft ID":        {[][]byte{continuation, buildRecord(2, 0, entryID{})}, false},
		"log before the entry":     {[][]byte{buildRecord(1, generation, entryID{3, 10}, endTimestamp)}, false},
		"no later proposal":        {[][]byte{buildRecord(1, generation, entryID{3, 19}, endTimestamp)}, false},
	} {
		linked, err := DecodePointCopy(point.EncodeCopy(), test.records, false)
		decoded := linked.Point
		if (err == nil) != test.isLinked {
			t.Errorf("%s: DecodePointCopy returned error %v, expected a link: %t", name, err, test.isLinked)
		} else if err == nil && (!bytes.Equal(decoded.EncodeCopy(), point.EncodeCopy()) || decoded.minTimestamp != point.minTimestamp) {
			t.Errorf("%s: decoded %+v, expected %+v", name, decoded, point)
		}
	}
}

func TestLinkedPointNeedsAProposalForEachLaterRecord(t *testing.T) {
	const pointPosition, pointTimestamp = 52, 1000
	log := logtest.NewLog(t)
	checkpoint, first, second := log.GetRecord(log.AppendCheckpoint()).Data, []byte("first"), []byte("second")
	buildProposal := func(timestamp int64, data []byte) []byte {
		return (&Proposal{timestamp: timestamp, bundles: []*bundle{{entryCount: 1, data: codec.AppendBytes(nil, data)}}}).appendEncoding(nil)
	}
	for name, test := range map[string]struct {
		proposals       [][]byte
		recordData      [][]byte
		recordTimestamp int64
		isLinked        bool
	}{
		"no record, earlier clock":         {[][]byte{buildProposal(1, first)}, nil, 0, true},
		"all records, earlier clock":       {[][]byte{buildProposal(1, first), buildProposal(2, second)}, [][]byte{first, checkpoint, second}, pointTimestamp, true},
		"clock steps back in the log":      {[][]byte{buildProposal(2000, first), buildProposal(2, second)}, [][]byte{first, second}, 2000, true},
		"rejected entry":                   {[][]byte{buildProposal(2000, first), buildProposal(2000, second)}, [][]byte{second}, 2000, true},
		"short log, equal timestamps":      {[][]byte{buildProposal(2000, first)}, [][]byte{first, second}, 2000, false},
		"short log, equal entries":         {[][]byte{buildProposal(2000, first)}, [][]byte{first, first}, 2000, false},
		"last checkpoint, equal timestamp": {[][]byte{buildProposal(2000, first)}, [][]byte{first, checkpoint}, 2000, false},
		"last checkpoint, later proposal":  {[][]byte{buildProposal(2000, first), buildProposal(2001, second)}, [][]byte{first, checkpoint}, 2000, true},
		"other order":                      {[][]byte{buildProposal(2000, second), buildProposal(2000, first)}, [][]byte{first, second}, 2000, false},
		"log before the last record":       {[][]byte{buildProposal(1999, first)}, [][]byte{first}, 2000, false},
		"log before the last timestamp":    {[][]byte{buildProposal(1999, first)}, [][]byte{checkpoint}, 2000, false},
	} {
		linked := LinkedPoint{Point: ApplyPoint{Position: pointPosition}, proposals: test.proposals}
		err := linked.CheckRecords(pointTimestamp, pointPosition+uint64(len(test.recordData)), func(position uint64) (entry.Record, error) {
			return entry.Record{Position: position, Timestamp: test.recordTimestamp, Data: test.recordData[position-pointPosition-1]}, nil
		})
		if (err == nil) != test.isLinked {
			t.Errorf("%s: CheckRecords returned error %v, expected a link: %t", name, err, test.isLinked)
		}
	}
}

func TestLinkedPointWithLostWritesNeedsAProposalAfterTheLastRecord(t *testing.T) {
	record := entry.Record{Position: 1, Timestamp: 2000, Data: []byte("first")}
	proposal := (&Proposal{timestamp: record.Timestamp, bundles: []*bundle{{entryCount: 1, data: codec.AppendBytes(nil, record.Data)}}}).appendEncoding(nil)
	for _, lastTimestamp := range []int64{record.Timestamp, record.Timestamp + 1} {
		linked := LinkedPoint{proposals: [][]byte{proposal, (&Proposal{timestamp: lastTimestamp}).appendHeader(nil)}, hasLostWrites: true}
		err := linked.CheckRecords(0, record.Position, func(uint64) (entry.Record, error) { return record, nil })
		if (err == nil) != (lastTimestamp > record.Timestamp) {
			t.Errorf("CheckRecords returned %v for a record at timestamp %d and a last proposal at %d", err, record.Timestamp, lastTimestamp)
		}
	}
}

func TestLinkedPointAcceptsALastCheckpointWhileTimestampsAreConstant(t *testing.T) {
	log := logtest.NewLog(t)
	record := entry.Record{Position: 1, Timestamp: 2000, Data: log.GetRecord(log.AppendCheckpoint()).Data}
	linked := LinkedPoint{proposals: [][]byte{
		(&Proposal{timestamp: record.Timestamp, needsCheckpoint: true}).appendHeader(nil),
		(&Proposal{timestamp: record.Timestamp, bundles: []*bundle{{entryCount: 1, data: codec.AppendBytes(nil, []byte("later"))}}}).appendEncoding(nil),
	}}
	err := linked.CheckRecords(0, record.Position, func(uint64) (entry.Record, error) { return record, nil })
	testutil.ExpectFailure(t, "has no proposal for the stored record at position 1", err)
}

func TestPointCopyNeedsItsPositionAndChainHash(t *testing.T) {
	v := verifier.New(entry.Hash{1})
	for _, point := range []ApplyPoint{{Position: 1, ChainHash: v.GetChainHash()}, {ChainHash: entry.Hash{2}}} {
		if _, err := EncodeStateAt(point, v); entry.GetCode(err) != entry.CodeChainMismatch {
			t.Errorf("EncodeStateAt(%+v) returned %v, expected code %v", point, err, entry.CodeChainMismatch)
		}
	}
}
