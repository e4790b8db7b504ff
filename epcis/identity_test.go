package epcis

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
)

func TestFingerprintIgnoresOnlySpelling(t *testing.T) {
	const extension, link = `"ext:value":%s`, `"https://example.com/01/04012345123456`
	for _, test := range []struct {
		format string
		// Each element of groups has the spellings of one value.
		groups [][]string
	}{
		{extension, [][]string{
			{`1`, `1.0`, `10e-1`}, {`0.1`, `0.10000000000000001`}, {`9007199254740992`}, {`9007199254740993`}, {`-9007199254740993`},
			{`123456789012345678`, `1.23456789012345678E+17`, `0.123456789012345678e18`, `123456789012345678.00`}, {`123456789012345679`}, {`1e21`, `1000000000000000000000`},
		}},
		{extension, [][]string{
			{link + `/21/7"`, link + `/21/7/"`, `"urn:epc:id:sgtin:4012345.012345.7"`, `"http://id.gs1.org/gtin/4012345123456/ser/7"`},
			{link + `/10/A/21/7"`, `"https://id.gs1.org/01/04012345123456/10/A/21/7"`}, {link + `/10/B/21/7"`},
			{link + `/21/7?17=270101"`}, {link + `/21/7?17=280101"`}, {link + `/21/7#a"`},
			{`"https://example.com/2025/401/12345"`}, {`"https://example.com/2026/401/12345"`},
			{`"urn:epc:id:sgln:4012345.00001.0"`, `"https://id.gs1.org/414/4012345000016/254/0"`},
		}},
		{`"bizTransactionList":[{"bizTransaction":%s}]`, [][]string{{`"https://example.com/401/12345?revision=1"`}, {`"https://example.com/401/12345?revision=2"`}}},
		{`"bizTransactionList":[{"bizTransaction":"urn:order","type":%q}]`, [][]string{{"po", "urn:epcglobal:cbv:btt:po", "https://ref.gs1.org/cbv/BTT-po", "cbv:BTT-po"}, {"inv"}}},
		{`"sensorElementList":[{"sensorMetadata":{"startTime":%[1]q,"endTime":%[1]q},"sensorReport":[{"time":%[1]q}]}]`, [][]string{
			{"2026-03-01T08:00:00Z", "2026-03-01T09:00:00.000+01:00"}, {"2026-03-01T08:00:00.001Z"}, {"invalid"}, {""},
		}},
		{`"sensorElementList":[{"sensorReport":[{"type":%q}]}]`, [][]string{{"Temperature", "gs1:Temperature", "https://gs1.org/voc/Temperature"}, {"Speed"}}},
		{`"readPoint":{"id":%q}`, [][]string{{"urn:epc:id:sgln:4012345.00001.0", "https://example.com/sites/414/4012345000016?linkType=all"}}},
	} {
		groupIndexes, exactDigests := map[Digest]int{}, map[Digest]bool{}
		for index, spellings := range test.groups {
			for _, spelling := range spellings {
				members := fmt.Sprintf(test.format, spelling)
				for _, event := range mapEventMembers(t, `"type":"ObjectEvent","holder":"x","epcList":["urn:a","urn:b"],`+members) {
					facts, _ := ParseFacts([]byte(event.Key), event.Payload)
					if otherIndex, found := groupIndexes[facts.Identity.Loose]; found && otherIndex != index {
						t.Errorf("%s has the fingerprint of %s", members, test.groups[otherIndex][0])
					}
					groupIndexes[facts.Identity.Loose], exactDigests[facts.Identity.Exact] = index, true
				}
			}
		}
		// The query of a place's link counts only in Exact.
		if !strings.Contains(test.format, "readPoint") && len(exactDigests) != len(test.groups) {
			t.Errorf("%v have %d exact identities, expected %d", test.groups, len(exactDigests), len(test.groups))
		}
		if len(groupIndexes) != len(test.groups) {
			t.Errorf("%v have %d fingerprints, expected %d", test.groups, len(groupIndexes), len(test.groups))
		}
	}
}

func TestClaimedObjectsHashCannotMatchAnEventWithOtherFacts(t *testing.T) {
	parseReceipt := func(party string, objectsHash uint64) Identity {
		facts, _ := ParseFacts([]byte("urn:a"), fmt.Appendf(nil, `{"type":"ObjectEvent","eventTime":"2026-03-01T08:00:00Z","bizStep":"receiving","epcList":["urn:a"],`+
			`"destinationList":[{"type":"possessing_party","destination":%q}],%q:"%x"}`, party, objectsHashName, objectsHash))
		return facts.Identity
	}
	// If objectsHash were a term of a sum, this difference would cancel that of the parties.
	target, own := parseReceipt("urn:buyer", 0), parseReceipt("urn:other", 0)
	for _, pair := range [][2]Digest{{target.Exact, own.Exact}, {target.Loose, own.Loose}} {
		forged := parseReceipt("urn:other", binary.BigEndian.Uint64(pair[0][:])-binary.BigEndian.Uint64(pair[1][:]))
		if [8]byte(forged.Exact[:]) == [8]byte(target.Exact[:]) || [8]byte(forged.Loose[:]) == [8]byte(target.Loose[:]) {
			t.Errorf("the identity %x matches %x", forged, target)
		}
	}
}

func FuzzCopiesOfAnEventHaveOneIdentity(f *testing.F) {
	f.Add(`"epcList":["a","HTTPS://example.com/01/04012345123456/10/A/21/7?x#y","urn:epc:id:bic:CSQU3054383"],"ext:a":[{"b":1e400},null]`)
	f.Add(`"epcList":[],"bizTransactionList":[{"bizTransaction":"a","type":"po"},{"bizTransaction":"b"}]`)
	f.Add(`"parentID":"p","childQuantityList":[{"epcClass":"c","quantity":1},{"epcClass":"d"},{"epcClass":"c","quantity":2}]`)
	f.Fuzz(func(t *testing.T, members string) {
		members = `"holder":"x",` + members
		ParseFacts([]byte("c"), []byte(`{"type":"AggregationEvent","action":"ADD","eventTime":"2026-03-01T08:00:00Z",`+members+`}`))
		if _, err := ReadDocument(bytes.NewReader(wrapEvent(members))); err != nil {
			return
		}
		for _, events := range mapDocument(t, wrapEvent(members)) {
			expected, _ := ParseFacts(nil, events[0].Payload)
			for _, event := range events {
				if facts, _ := ParseFacts(nil, event.Payload); facts.Identity != expected.Identity {
					t.Errorf("%s has another identity than %s", event.Payload, events[0].Payload)
				}
			}
		}
	})
}

// Logs hold these values, so a later import of the same event must repeat them.
func TestGeneratedMembersAreStable(t *testing.T) {
	payload := mapEventMembers(t, `"bizStep":"receiving","destinationList":[{"type":"possessing_party","destination":"urn:first"}],`+
		`"type":"TransformationEvent","inputEPCList":["https://example.com/01/04012345123456/10/A/21/7"],"outputEPCList":["urn:b"],`+
		`"inputQuantityList":[{"epcClass":"urn:c","quantity":123456789012345678}],"ext:count":123456789012345678,`+
		`"bizTransactionList":[{"type":"urn:epcglobal:cbv:btt:po","bizTransaction":"https://example.com/401/12345?revision=1"}]`)[1].Payload
	if expected := `"transformationID":"urn:chainlog:transformation:c885ba67aeecdb3a","urn:chainlog:objectsHash":"98eb24d2280f4819:fd1415844f393c2251884ecb39dd322f"}`; !strings.HasSuffix(string(payload), expected) {
		t.Errorf("payload %s: expected the suffix %s", payload, expected)
	}
}

func TestStoredHashOfTransactionsCoversEmptyMembers(t *testing.T) {
	payload := mapEventMembers(t, `"type":"TransactionEvent","bizTransactionList":[{"bizTransaction":"urn:a","type":null},{"bizTransaction":"urn:b","ext:tags":[]}]`)[1].Payload
	if expected := `"urn:chainlog:objectsHash":"0:e02d0010b9ac8de26af890ede639590e:0:02c6a9417e897fc6ab14ed5d3d94d179"}`; !strings.HasSuffix(string(payload), expected) {
		t.Errorf("payload %s: expected the suffix %s", payload, expected)
	}
}
