package epcis

import (
	"bytes"
	"cmp"
	"net/url"
	"strings"
	"unsafe"
)

const digitalLinkPrefix = "https://id.gs1.org/"

// scheme describes how the components of one EPC URN scheme map to a GS1 Digital Link.
type scheme struct {
	// primary is the GS1 application identifier of the key.
	primary string
	// digitCount is the length of the company prefix and the reference together, without the
	// check digit. It is 0 for a key that is alphanumeric and has no check digit.
	digitCount int
	// hasIndicator reports that the first digit of the reference precedes the company prefix.
	hasIndicator bool
	// hasSerial reports a third component. It follows qualifier, or the key if qualifier is empty.
	hasSerial bool
	qualifier string
}

var schemes = map[string]scheme{
	"sgtin": {primary: "01", digitCount: 13, hasIndicator: true, hasSerial: true, qualifier: "21"},
	"lgtin": {primary: "01", digitCount: 13, hasIndicator: true, hasSerial: true, qualifier: "10"},
	"upui":  {primary: "01", digitCount: 13, hasIndicator: true, hasSerial: true, qualifier: "235"},
	"itip":  {primary: "8006", digitCount: 13, hasIndicator: true, hasSerial: true, qualifier: "21"},
	"sscc":  {primary: "00", digitCount: 17, hasIndicator: true},
	"sgln":  {primary: "414", digitCount: 12, hasSerial: true, qualifier: "254"},
	"pgln":  {primary: "417", digitCount: 12},
	"grai":  {primary: "8003", digitCount: 12, hasSerial: true},
	"gdti":  {primary: "253", digitCount: 12, hasSerial: true},
	"sgcn":  {primary: "255", digitCount: 12, hasSerial: true},
	"gsin":  {primary: "402", digitCount: 16},
	"gsrn":  {primary: "8018", digitCount: 17},
	"gsrnp": {primary: "8017", digitCount: 17},
	"ginc":  {primary: "401"},
	"giai":  {primary: "8004"},
	"cpi":   {primary: "8010", hasSerial: true, qualifier: "8011"},
}

// primaryKey describes one Digital Link key: how many leading digits end in a check digit (0 if
// none), whether more characters may follow them, and its qualifiers, most specific first.
type primaryKey struct {
	checkedLength int
	hasSuffix     bool
	qualifiers    []string
}

var primaryKeys = map[string]primaryKey{
	"00":   {checkedLength: 18},
	"01":   {checkedLength: 14, qualifiers: []string{"21", "235", "10"}},
	"253":  {checkedLength: 13, hasSuffix: true},
	"255":  {checkedLength: 13, hasSuffix: true},
	"401":  {hasSuffix: true},
	"402":  {checkedLength: 17},
	"414":  {checkedLength: 13, qualifiers: []string{"254"}},
	"417":  {checkedLength: 13},
	"8003": {checkedLength: 14, hasSuffix: true},
	"8004": {hasSuffix: true},
	"8006": {checkedLength: 14, hasSuffix: true, qualifiers: []string{"21", "10"}},
	"8010": {hasSuffix: true, qualifiers: []string{"8011"}},
	"8017": {checkedLength: 18},
	"8018": {checkedLength: 18},
}

// shortNames maps the names that early versions of Digital Link allow in a path to their application identifiers.
var shortNames = map[string]string{
	"sscc": "00", "gtin": "01", "lot": "10", "ser": "21", "cpv": "22", "gdti": "253", "glnx": "254", "gcn": "255",
	"ginc": "401", "gsin": "402", "gln": "414", "grai": "8003", "giai": "8004", "itip": "8006", "cpid": "8010",
	"cpsn": "8011", "gsrnp": "8017", "gsrn": "8018", "srin": "8019",
}

// NormalizeIdentifier returns the canonical spelling of an identifier, which is the only one that a shard admits as a key.
//
// For a GS1 identifier, that is its Digital Link on id.gs1.org, with only the most specific qualifier and no query. It accepts EPC
// URNs and Digital Links on any host, with their scheme in any case, also with short names such as /gtin/. For the BIC URN of a container,
// it is the ISO 6346 number. Any other string is returned unchanged, including an identifier with a wrong length or check digit.
func NormalizeIdentifier(identifier string) string {
	if number, isBIC := strings.CutPrefix(identifier, bicURNPrefix); isBIC && isContainerNumber(number) {
		return number
	} else if isPlainLink(identifier) {
		return identifier
	}
	return cmp.Or(convertSpelling(foldScheme(identifier), shortNames), identifier)
}

// isPlainLink reports whether identifier is a link on id.gs1.org to an alphanumeric value, or to a 14-digit GTIN with
// an alphanumeric serial number or lot. Such a link is either canonical or invalid, so normalization keeps it.
func isPlainLink(identifier string) bool {
	const gtinLength = 14
	path, isLink := strings.CutPrefix(identifier, digitalLinkPrefix)
	if !isLink {
		return false
	}
	primary, value, _ := strings.Cut(path, "/")
	if primary != "01" {
		return isNumeric(primary) && isAlphanumeric(value)
	}
	return len(value) > gtinLength+len("/21/") && isNumeric(value[:gtinLength]) &&
		(value[gtinLength:][:4] == "/21/" || value[gtinLength:][:4] == "/10/") && isAlphanumeric(value[gtinLength+4:])
}

// NormalizeKey is NormalizeIdentifier for an event's key. It returns key itself if that is canonical.
func NormalizeKey(key []byte) []byte {
	// Writers and replicas call this for each event, so the common keys are not parsed.
	if bytes.IndexByte(key, ':') < 0 || isPlainLink(unsafe.String(unsafe.SliceData(key), len(key))) {
		return key
	}
	if canonical := NormalizeIdentifier(string(key)); canonical != string(key) {
		return []byte(canonical)
	}
	return key
}

// foldScheme converts to lower case the scheme of a link, or the four leading fields of a URN.
func foldScheme(identifier string) string {
	const urnFieldCount = 4
	var folded []byte
	fieldCount := 1
	if len(identifier) > len("urn:") && strings.EqualFold(identifier[:len("urn:")], "urn:") {
		fieldCount = urnFieldCount
	} else if !strings.Contains(identifier, "://") {
		return identifier
	}
	for index := 0; index < len(identifier) && fieldCount > 0; index++ {
		if character := identifier[index]; character == ':' {
			fieldCount--
		} else if 'A' <= character && character <= 'Z' {
			if folded == nil {
				folded = []byte(identifier)
			}
			folded[index] += 'a' - 'A'
		}
	}
	return cmp.Or(string(folded), identifier)
}

// convertSpelling returns the Digital Link of a GS1 identifier, or "" for any other string.
func convertSpelling(identifier string, names map[string]string) string {
	var link string
	switch {
	case strings.HasPrefix(identifier, "urn:epc:"):
		link = convertURN(identifier)
	case strings.HasPrefix(identifier, "https://"), strings.HasPrefix(identifier, "http://"):
		// A path before a numeric key may look like a short name.
		if link = convertDigitalLink(identifier, nil); link == "" {
			link = convertDigitalLink(identifier, names)
		}
	}
	return link
}

// linkBufferBytes fits the usual link, which is then built on the stack.
const linkBufferBytes = 96

// convertURN returns the Digital Link of an instance, class or pattern URN, or "" if it has none. urn starts with "urn:epc:".
func convertURN(urn string) string {
	kind, remainder, _ := strings.Cut(urn[len("urn:epc:"):], ":")
	schemeName, body, _ := strings.Cut(remainder, ":")
	scheme, isKnown := schemes[schemeName]
	body, err := url.PathUnescape(body)
	if !isKnown || err != nil {
		return ""
	}
	company, reference, _ := strings.Cut(body, ".")
	var serial string
	if scheme.hasSerial {
		reference, serial, _ = strings.Cut(reference, ".")
	}
	link, isValid := appendKey(appendLinkStart(make([]byte, 0, linkBufferBytes), scheme.primary), scheme, company, reference)
	if !isValid {
		return ""
	}
	if scheme.primary == "8006" {
		pieceTotalAndSerial := strings.SplitN(serial, ".", 3)
		if len(pieceTotalAndSerial) != 3 {
			return ""
		}
		link, serial = appendSegment(link, pieceTotalAndSerial[0]+pieceTotalAndSerial[1]), pieceTotalAndSerial[2]
	}
	switch {
	case kind == "idpat":
		if serial != "*" {
			return ""
		}
		serial = ""
	case scheme.hasSerial && serial == "":
		return ""
	}
	if scheme.qualifier == "" {
		return string(appendSegment(link, serial))
	}
	return string(appendQualifier(link, scheme.qualifier, serial))
}

// appendKey appends the key that the company prefix and the reference give. It reports false if they do not fit scheme.
func appendKey(link []byte, scheme scheme, company, reference string) (_ []byte, isValid bool) {
	switch {
	case !isNumeric(company):
		return nil, false
	case scheme.digitCount == 0:
		return appendSegment(append(link, company...), reference), reference != ""
	case len(company)+len(reference) != scheme.digitCount, !isNumeric(reference) && (reference != "" || scheme.hasIndicator):
		return nil, false
	}
	keyOffset := len(link)
	if scheme.primary == "8003" {
		link = append(link, '0')
	}
	if scheme.hasIndicator {
		link, reference = append(link, reference[0]), reference[1:]
	}
	link = append(append(link, company...), reference...)
	return append(link, computeCheckDigit(link[keyOffset:])), true
}

// convertDigitalLink returns the normalized form of link, or "" if its path holds no GS1 key.
func convertDigitalLink(link string, names map[string]string) string {
	parsed, err := url.Parse(link)
	if err != nil {
		return ""
	}
	segments := strings.Split(strings.Trim(parsed.EscapedPath(), "/"), "/")
	for index := range segments {
		// EscapedPath returns a valid encoding, so decoding cannot fail.
		segments[index], _ = url.PathUnescape(segments[index])
		if number, isName := names[segments[index]]; isName && (len(segments)-index)%2 == 0 {
			segments[index] = number
		}
	}
	// Any path may precede the key. From the key on, the segments are pairs.
	for start := len(segments) % 2; start < len(segments); start += 2 {
		primary, key := segments[start], segments[start+1]
		if primary == "01" && (len(key) == 8 || len(key) == 12 || len(key) == 13) {
			key = strings.Repeat("0", 14-len(key)) + key
		}
		if definition, isKnown := primaryKeys[primary]; isKnown && definition.isValid(key) {
			qualifier, value, ok := definition.selectQualifier(segments[start+2:])
			if !ok {
				return ""
			}
			return string(appendQualifier(appendSegment(appendLinkStart(make([]byte, 0, linkBufferBytes), primary), key), qualifier, value))
		}
	}
	return ""
}

func (definition primaryKey) isValid(key string) bool {
	const minimumCompanyPrefixLength = 4
	length := definition.checkedLength
	if length == 0 {
		return len(key) > minimumCompanyPrefixLength && isNumeric(key[:minimumCompanyPrefixLength])
	}
	if len(key) < length || (len(key) > length && !definition.hasSuffix) {
		return false
	}
	return isNumeric(key[:length]) && computeCheckDigit(key[:length-1]) == key[length-1]
}

// selectQualifier returns the most specific qualifier among pairs of application identifier and
// value. It reports false if a pair does not start with an application identifier.
func (definition primaryKey) selectQualifier(pairs []string) (qualifier, value string, ok bool) {
	values := make(map[string]string, len(pairs)/2)
	for index := 0; index < len(pairs); index += 2 {
		if !isNumeric(pairs[index]) {
			return "", "", false
		}
		values[pairs[index]] = pairs[index+1]
	}
	for _, qualifier := range definition.qualifiers {
		if value := values[qualifier]; value != "" {
			return qualifier, value, true
		}
	}
	return "", "", true
}

func appendLinkStart(buffer []byte, primary string) []byte {
	return append(append(append(buffer, digitalLinkPrefix...), primary...), '/')
}

func appendQualifier(link []byte, qualifier, value string) []byte {
	// A location's extension 0 means that it has none.
	if value == "" || (qualifier == "254" && value == "0") {
		return link
	}
	return appendSegment(append(append(append(link, '/'), qualifier...), '/'), value)
}

// appendSegment percent-encodes everything but RFC 3986's unreserved characters.
func appendSegment(link []byte, segment string) []byte {
	return append(link, strings.ReplaceAll(url.QueryEscape(segment), "+", "%20")...)
}

// computeCheckDigit returns the GS1 modulo-10 check digit.
func computeCheckDigit[Text string | []byte](digits Text) byte {
	sum, weight := 0, 3
	for index := len(digits) - 1; index >= 0; index-- {
		sum += int(digits[index]-'0') * weight
		weight = 4 - weight
	}
	return byte('0' + (10-sum%10)%10)
}

func isNumeric(text string) bool {
	for _, character := range []byte(text) {
		if character-'0' > 9 {
			return false
		}
	}
	return text != ""
}

func isAlphanumeric(text string) bool {
	for _, character := range []byte(text) {
		if character-'0' > 9 && (character|0x20)-'a' > 'z'-'a' {
			return false
		}
	}
	return text != ""
}
