package epcis

import (
	"iter"
	"maps"
	"net/url"
	"slices"
	"strings"
)

// The Tag Data Standard's bounds on the digits of the company prefix in a URN.
const (
	minURNCompanyDigits = 6
	maxURNCompanyDigits = 12
)

var (
	schemeNames = slices.Sorted(maps.Keys(schemes))
	urnEscaper  = strings.NewReplacer(`"`, "%22", "#", "%23", "%", "%25", "&", "%26", "/", "%2F", "<", "%3C", ">", "%3E", "?", "%3F")
)

// ListSpellings returns, without duplicates, key, then its normalized form, then its EPC URNs: one
// for each length of the company prefix, which a Digital Link does not state. A container number has
// its BIC URN. For any other key it returns only key.
func ListSpellings(key string) []string {
	link := NormalizeIdentifier(key)
	spellings := slices.Compact([]string{key, link})
	if isContainerNumber(link) && key != bicURNPrefix+link {
		return append(spellings, bicURNPrefix+link)
	}
	for urn := range formatURNs(link, minURNCompanyDigits, maxURNCompanyDigits) {
		if urn != key && NormalizeIdentifier(urn) == link {
			spellings = append(spellings, urn)
		}
	}
	return spellings
}

// formatURNs yields the result of formatURN for each scheme of link and each length of the company prefix.
func formatURNs(link string, minCompanyDigits, maxCompanyDigits int) iter.Seq[string] {
	return func(yield func(string) bool) {
		path, isLink := strings.CutPrefix(link, digitalLinkPrefix)
		if !isLink {
			return
		}
		segments := append(strings.Split(path, "/"), "", "", "")
		// An invalid escape yields URNs that do not normalize to link.
		primaryValue, _ := url.PathUnescape(segments[1])
		qualifierValue, _ := url.PathUnescape(segments[3])
		for _, name := range schemeNames {
			scheme := schemes[name]
			if scheme.primary != segments[0] || (segments[2] != "" && scheme.qualifier != segments[2]) {
				continue
			}
			for companyDigits := minCompanyDigits; companyDigits <= maxCompanyDigits; companyDigits++ {
				if !yield(formatURN(name, primaryValue, qualifierValue, companyDigits)) {
					return
				}
			}
		}
	}
}

// formatURN is the inverse of convertURN. It returns "" if the values have no URN in the scheme.
func formatURN(schemeName, key, serial string, companyDigits int) string {
	scheme, indicator, suffix := schemes[schemeName], "", ""
	if checkedLength := primaryKeys[scheme.primary].checkedLength; len(key) < checkedLength {
		return ""
	} else if checkedLength > 0 {
		key, suffix = key[checkedLength-1-scheme.digitCount:checkedLength-1], key[checkedLength:]
	}
	if scheme.hasIndicator {
		indicator, key = key[:1], key[1:]
	}
	if len(key) < companyDigits {
		return ""
	}
	namespace, components := "id", []string{key[:companyDigits], indicator + key[companyDigits:]}
	switch {
	case scheme.qualifier == "":
		serial = suffix
	case schemeName == "itip":
		components = append(components, suffix[:len(suffix)/2], suffix[len(suffix)/2:])
	case schemeName == "sgln" && serial == "":
		serial = "0"
	case schemeName == "lgtin":
		namespace = "class"
	}
	if scheme.hasSerial && serial == "" {
		// The URN of a bare GTIN is the sgtin pattern.
		if scheme.primary == "01" && schemeName != "sgtin" {
			return ""
		}
		namespace, serial = "idpat", "*"
	}
	if scheme.hasSerial {
		components = append(components, serial)
	}
	return "urn:epc:" + namespace + ":" + schemeName + ":" + urnEscaper.Replace(strings.Join(components, "."))
}
