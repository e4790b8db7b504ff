package transport

import (
	"cmp"
	"crypto/x509"
	"net/http"
	"strconv"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// A client states the highest feature level that it supports in an ALPN name that no server selects, or in an HTTP header.
const (
	featureLevelPrefix = "chainlog-feature-level/"
	featureLevelHeader = "Chainlog-Feature-Level"
)

var ownFeatureLevelName = featureLevelPrefix + strconv.Itoa(int(entry.LatestFeatureLevel))

// CheckNodeLevel fails if maxLevel, which the named node has reported, is below requiredLevel. The first releases report 0.
func CheckNodeLevel(name string, maxLevel, requiredLevel entry.FeatureLevel) error {
	if maxLevel = max(maxLevel, entry.FeatureLevelInitial); maxLevel < requiredLevel {
		return entry.Errorf(entry.CodeUnsafeChange, "node %s supports feature level %d, expected %d; upgrade it", name, maxLevel, requiredLevel)
	}
	return nil
}

// parseFeatureLevel returns 0 if text is not a number, and at most 255.
func parseFeatureLevel(text string) entry.FeatureLevel {
	level, _ := strconv.ParseUint(text, 10, 8)
	return entry.FeatureLevel(level)
}

// findStatedLevel returns the level in a client's ALPN names, or 0.
func findStatedLevel(names []string) entry.FeatureLevel {
	for _, name := range names {
		if text, found := strings.CutPrefix(name, featureLevelPrefix); found {
			return parseFeatureLevel(text)
		}
	}
	return 0
}

// getDefaultLevel returns the level of a caller that states none. It is 0 for a generic HTTP client, which decodes no entry by itself.
func getDefaultLevel(isFramed bool, certificates []*x509.Certificate) entry.FeatureLevel {
	if isFramed || len(certificates) > 0 && isLibraryCertificate(certificates[0]) {
		return entry.FeatureLevelInitial
	}
	return 0
}

// isLibraryCertificate reports whether the Go or the TypeScript client generated certificate.
func isLibraryCertificate(certificate *x509.Certificate) bool {
	name := certificate.Subject.CommonName
	return certificate.NotBefore.Unix() == 0 && (name == "chainlog" || name == "client")
}

// applyLevelHeader returns request with the level of its featureLevelHeader, if it has one, in its Peer.
func applyLevelHeader(request *http.Request) *http.Request {
	text := request.Header.Get(featureLevelHeader)
	if text == "" {
		return request
	}
	peer := GetPeer(request.Context())
	peer.FeatureLevel = cmp.Or(parseFeatureLevel(text), peer.FeatureLevel)
	return request.WithContext(WithPeer(request.Context(), peer))
}
