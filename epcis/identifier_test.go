package epcis

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSpellingsOfAnIdentifierGiveOneKey(t *testing.T) {
	for expectedPath, spellings := range map[string][]string{
		"00/195212340000000010": {
			"urn:epc:id:sscc:9521234.1000000001",
			"http://scan.example/depot/7/00/195212340000000010?linkType=all",
			"https://id.gs1.org/00/195212340000000010/",
		},
		"01/09521234000013/21/A%2FB.1%21": {
			"urn:epc:id:sgtin:9521234.000001.A%2FB.1!",
			"https://brand.example/01/9521234000013/10/LOT7/21/A%2fB.1!",
		},
		"01/09521234000013/10/LOT7":       {"urn:epc:class:lgtin:9521234.000001.LOT7"},
		"01/09521234000013":               {"urn:epc:idpat:sgtin:9521234.000001.*"},
		"01/09521234000013/235/X9":        {"urn:epc:id:upui:9521234.000001.X9"},
		"8006/095212340000130102/21/7":    {"urn:epc:id:itip:9521234.000001.01.02.7"},
		"414/9521234000013":               {"urn:epc:id:sgln:9521234.00001.0", "https://id.gs1.org/414/9521234000013/254/0"},
		"414/9521234000013/254/Gate4":     {"urn:epc:id:sgln:9521234.00001.Gate4"},
		"417/9521234000013":               {"urn:epc:id:pgln:9521234.00001", "urn:epc:id:pgln:952123400001."},
		"8003/0952123400001355":           {"urn:epc:id:grai:9521234.00001.55"},
		"253/9521234000013B1":             {"urn:epc:id:gdti:9521234.00001.B1"},
		"402/95212340000000013":           {"urn:epc:id:gsin:9521234.000000001"},
		"8018/952123400000000017":         {"urn:epc:id:gsrn:9521234.0000000001"},
		"401/9521234box%2F9":              {"urn:epc:id:ginc:9521234.box%2F9"},
		"8004/9521234crane.2":             {"urn:epc:id:giai:9521234.crane.2"},
		"8010/9521234PART-1/8011/1234567": {"urn:epc:id:cpi:9521234.PART-1.1234567"},
	} {
		expected := digitalLinkPrefix + expectedPath
		for _, spelling := range append(spellings, expected, "https://other.example/"+expectedPath) {
			if actual := NormalizeIdentifier(spelling); actual != expected {
				t.Errorf("NormalizeIdentifier(%q) = %q, expected %q", spelling, actual, expected)
			}
			if listed := ListSpellings(expected); strings.HasPrefix(spelling, "urn:") && !slices.Contains(listed, spelling) {
				t.Errorf("ListSpellings(%q) = %q, expected it to contain %q", expected, listed, spelling)
			}
			listed := ListSpellings(spelling)
			if listed[0] != spelling || !slices.Contains(listed[:2], expected) || len(slices.Compact(slices.Sorted(slices.Values(listed)))) != len(listed) {
				t.Errorf("ListSpellings(%q) = %q, expected the argument, %q and no duplicate", spelling, listed, expected)
			}
		}
	}
}

func TestOtherIdentifiersStayUnchanged(t *testing.T) {
	for _, identifier := range []string{
		"", "CSQU3054384", "urn:epc:id:bic:CSQU3054384", "urn:epc:id", "geo:51.95,4.14", "HTTPS://id.gs1.org/01/04028333020008/10/9937",
		"urn:epc:id:sscc:9521234.1", "urn:epc:id:sscc:95212341000000001.", "urn:epc:id:sgtin:9521234.000001",
		"urn:epc:id:giai:9521234.%zz", "urn:epc:idpat:sgtin:9521234.*.*",
		"https://id.gs1.org/00/195212340000000013", "https://shop.example/orders/01/7",
		"https://shop.example/00/195212340000000010/photos/1", "https://shop.example",
	} {
		if actual := NormalizeIdentifier(identifier); actual != identifier {
			t.Errorf("NormalizeIdentifier(%q) = %q, expected it unchanged", identifier, actual)
		}
		if listed := ListSpellings(identifier); !slices.Equal(listed, []string{identifier}) {
			t.Errorf("ListSpellings(%q) = %q, expected only the argument", identifier, listed)
		}
	}
}

func FuzzNormalizeIdentifierIsIdempotent(f *testing.F) {
	f.Add("urn:epc:id:sgtin:9521234.000001.A%2FB")
	f.Add("https://brand.example/01/9521234000013/10/LOT7")
	f.Fuzz(func(t *testing.T, identifier string) {
		key := NormalizeIdentifier(identifier)
		if again := NormalizeIdentifier(key); again != key {
			t.Errorf("%q normalizes to %q and then to %q", identifier, key, again)
		}
		for _, spelling := range ListSpellings(identifier) {
			if actual := NormalizeIdentifier(spelling); actual != key {
				t.Errorf("spelling %q of %q normalizes to %q, expected %q", spelling, identifier, actual, key)
			}
		}
	})
}

func TestSchemeInCapitalsIsNormalized(t *testing.T) {
	if actual := NormalizeIdentifier("HTTPS://ID.GS1.ORG/00/195212340000000010"); actual != "https://id.gs1.org/00/195212340000000010" {
		t.Errorf("the key is %s", actual)
	}
}

// The TypeScript client checks the same file.
func TestKeysMatchSharedVectors(t *testing.T) {
	var vectors []struct {
		Canonical string
		Spellings []string
	}
	testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile("../testdata/key_vectors.json")), &vectors))
	for _, vector := range vectors {
		for _, spelling := range append(vector.Spellings, vector.Canonical) {
			if actual := NormalizeKey([]byte(spelling)); string(actual) != vector.Canonical {
				t.Errorf("NormalizeKey(%q) = %q, expected %q", spelling, actual, vector.Canonical)
			}
		}
	}
}

func TestContainerNumberAndItsURNListEachOther(t *testing.T) {
	const number, urn = "CSQU3054383", "urn:epc:id:bic:CSQU3054383"
	for _, expected := range [][]string{{number, urn}, {urn, number}} {
		if actual := ListSpellings(expected[0]); !slices.Equal(actual, expected) {
			t.Errorf("ListSpellings(%q) = %q, expected %q", expected[0], actual, expected)
		}
	}
}
