package epcis

import (
	"slices"
	"testing"
)

func FuzzNormalizeUnlistedComplementsListSpellings(f *testing.F) {
	for _, key := range []string{
		"box", "urn:epc:id:sgtin:9521234.000001.A%2FB", "urn:epc:id:sgtin:9521234.000001.A/B", "urn:epc:id:sscc:95212.134000000001",
		"https://id.gs1.org/00/195212340000000010", "https://id.gs1.org/00/195212340000000010/", "http://id.gs1.org/00/195212340000000010",
		"https://id.gs1.org/01/09521234000013/21/A1", "https://id.gs1.org/01/9521234000013/21/A1", "https://id.gs1.org/01/09521234000013/21/A1?17=270101",
		"https://brand.example/01/9521234000013/10/LOT7", "urn:epc:id:sgln:9521234.00001.0", "urn:epc:id:bic:CSQU3054383", "HTTPS://ID.GS1.ORG/00/195212340000000010",
	} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		expectedLink := NormalizeIdentifier(key)
		link, isUnlisted := NormalizeUnlisted([]byte(key))
		if isUnlisted == slices.Contains(ListSpellings(expectedLink), key) || isUnlisted && link != expectedLink {
			t.Errorf("NormalizeUnlisted(%q) = %q, %t, but the listed spellings are %q", key, link, isUnlisted, ListSpellings(expectedLink))
		}
	})
}
