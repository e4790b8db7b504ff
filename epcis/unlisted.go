package epcis

import (
	"bytes"
	"strings"
)

// NormalizeUnlisted returns the normalized form of key if key is an unlisted spelling: one that
// ListSpellings of that form omits, such as a Digital Link on another host or with a query.
func NormalizeUnlisted(key []byte) (link string, isUnlisted bool) {
	canonical := NormalizeKey(key)
	if bytes.Equal(canonical, key) || isListedURN(string(key), string(canonical)) {
		return "", false
	}
	return string(canonical), true
}

// isListedURN reports whether spelling, which normalizes to link, is among the URNs of ListSpellings(link).
func isListedURN(spelling, link string) bool {
	if !strings.HasPrefix(spelling, "urn:epc:") {
		return false
	}
	company, _, _ := strings.Cut(spelling, ".")
	companyDigits := len(company) - strings.LastIndexByte(company, ':') - 1
	for urn := range formatURNs(link, max(companyDigits, minURNCompanyDigits), min(companyDigits, maxURNCompanyDigits)) {
		if urn == spelling {
			return true
		}
	}
	return spelling == bicURNPrefix+link
}

// HasUnlistedSpellings reports whether canonicalKey can have spellings that ListSpellings omits.
func HasUnlistedSpellings(canonicalKey string) bool {
	return strings.HasPrefix(canonicalKey, digitalLinkPrefix)
}
