package epcis

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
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
		groupIndexes := map[uint64]int{}
		for index, spellings := range test.groups {
			for _, spelling := range spellings {
				members := fmt.Sprintf(test.format, spelling)
				for _, event := range mapEventMembers(t, `"type":"ObjectEvent","epcList":["urn:a","urn:b"],`+members) {
					facts, _ := ParseFacts([]byte(event.Key), event.Payload)
					if otherIndex, found := groupIndexes[facts.Fingerprint]; found && otherIndex != index {
						t.Errorf("%s has the fingerprint of %s", members, test.groups[otherIndex][0])
					}
					groupIndexes[facts.Fingerprint] = index
				}
			}
		}
		if len(groupIndexes) != len(test.groups) {
			t.Errorf("%v have %d fingerprints, expected %d", test.groups, len(groupIndexes), len(test.groups))
		}
	}
}

func TestCorrectionOfAnObjectsLotChangesTheFingerprint(t *testing.T) {
	getFingerprint := func(lot string) uint64 {
		event := mapEventMembers(t, `"type":"ObjectEvent","epcList":["urn:a","https://id.gs1.org/01/04012345123456/10/`+lot+`/21/7","urn:b"]`)[2]
		facts, _ := ParseFacts([]byte(event.Key), event.Payload)
		return facts.Fingerprint
	}
	var err error
	if getFingerprint("A") == getFingerprint("B") {
		err = errors.New("the correction has the original's fingerprint")
	}
	testutil.ExpectFailure(t, "has the original's fingerprint", err)
}

func TestOrderOfPossessingPartiesChangesNoFingerprint(t *testing.T) {
	getFingerprint := func(first, second string) uint64 {
		facts, _ := ParseFacts(nil, mapEventMembers(t, fmt.Sprintf(`"type":"ObjectEvent","epcList":["urn:a"],"bizStep":"receiving",`+
			`"destinationList":[{"type":"possessing_party","destination":%q},{"type":"possessing_party","destination":%q}]`, first, second))[0].Payload)
		return facts.Fingerprint
	}
	var err error
	if getFingerprint("urn:b", "urn:c") != getFingerprint("urn:c", "urn:b") {
		err = errors.New("the fingerprint depends on the order")
	}
	testutil.ExpectFailure(t, "depends on the order", err)
}

// Logs hold these values, so a later import of the same event must repeat them.
func TestGeneratedMembersAreStable(t *testing.T) {
	payload := mapEventMembers(t, `"bizStep":"receiving","destinationList":[{"type":"possessing_party","destination":"urn:first"}],`+
		`"type":"TransformationEvent","inputEPCList":["https://example.com/01/04012345123456/10/A/21/7"],"outputEPCList":["urn:b"],`+
		`"inputQuantityList":[{"epcClass":"urn:c","quantity":123456789012345678}],"ext:count":123456789012345678,`+
		`"bizTransactionList":[{"type":"urn:epcglobal:cbv:btt:po","bizTransaction":"https://example.com/401/12345?revision=1"}]`)[1].Payload
	if expected := `"transformationID":"urn:chainlog:transformation:c885ba67aeecdb3a","urn:chainlog:objectsHash":"98eb24d2280f4819"}`; !strings.HasSuffix(string(payload), expected) {
		t.Errorf("payload %s: expected the suffix %s", payload, expected)
	}
}
