// Package witness implements both sides of the C2SP tlog-witness protocol. A Service cosigns the
// heads of other countries' shards, and a Collector obtains cosignatures for a node's own shards.
// Only heads and Merkle hashes cross between them.
package witness

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// MaxWitnesses is the number of a registry's witnesses that are used. Their cosignatures fit in a
// head beside the replicas' signatures.
const MaxWitnesses = registry.MaxWitnesses

const (
	// nodeNamePrefix starts the name of a node's Service.
	nodeNamePrefix = "chainlog-witness/"
	// servicePath is the path of a node's Service.
	servicePath       = "/witness"
	addCheckpointPath = "/add-checkpoint"
	// sizeContentType marks a 409 response whose body is the size of the witness's latest head.
	sizeContentType = "text/x.tlog.size"
	maxProofHashes  = 63
	maxRequestBytes = proof.MaxHeadBytes + 4096
)

// DescribeNode returns the witness that a node of country is if it runs a Service.
func DescribeNode(country string, node entry.Node) entry.Witness {
	return entry.Witness{
		Name: nodeNamePrefix + country + "/" + node.Name, PublicKey: node.PublicKey, URL: "https://" + node.Address + servicePath,
	}
}

// FindNodeAddress returns the host and port of a witness that is named like a result of DescribeNode, or false for any other.
func FindNodeAddress(witness entry.Witness) (address string, isNode bool) {
	parsed, err := url.Parse(witness.URL)
	if err != nil || !strings.HasPrefix(witness.Name, nodeNamePrefix) {
		return "", false
	}
	return net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "443")), true
}

// ValidateURL checks that text can be the prefix of an add-checkpoint endpoint.
func ValidateURL(text string) error {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || parsed.User != nil || strings.ContainsAny(text, "?#") {
		return entry.Errorf(entry.CodeInvalidArgument, "witness URL %.200q is not an http or https URL without credentials, query or fragment", text)
	}
	return nil
}

// request is the body of an add-checkpoint call.
type request struct {
	// oldSize is the size of the head that the witness is believed to have cosigned last.
	oldSize         uint64
	consistencyPath []entry.Hash
	head            proof.Head
}

func (r request) encode() []byte {
	body := fmt.Appendf(nil, "old %d\n", r.oldSize)
	for _, hash := range r.consistencyPath {
		body = append(base64.StdEncoding.AppendEncode(body, hash[:]), '\n')
	}
	return append(append(body, '\n'), r.head.Encode()...)
}

func decodeRequest(body []byte) (request, error) {
	header, note, _ := bytes.Cut(body, []byte("\n\n"))
	lines := strings.Split(string(header), "\n")
	sizeText, hasPrefix := strings.CutPrefix(lines[0], "old ")
	oldSize, isSize := parseSize(sizeText)
	if !hasPrefix || !isSize || len(lines)-1 > maxProofHashes {
		return request{}, fmt.Errorf(`request does not start with "old SIZE", at most %d hashes and an empty line`, maxProofHashes)
	}
	decoded := request{oldSize: oldSize}
	for _, line := range lines[1:] {
		hash, err := base64.StdEncoding.Strict().DecodeString(line)
		if err != nil || len(hash) != len(entry.Hash{}) {
			return request{}, fmt.Errorf("proof line %.80q is not 32 bytes in base64", line)
		}
		decoded.consistencyPath = append(decoded.consistencyPath, entry.Hash(hash))
	}
	var err error
	if decoded.head, err = proof.ParseHead(note); err == nil && oldSize > decoded.head.Size {
		err = fmt.Errorf("old size %d exceeds the head's size %d", oldSize, decoded.head.Size)
	}
	return decoded, err
}

// parseSize parses a decimal tree size without leading zeros.
func parseSize(text string) (size uint64, isValid bool) {
	size, err := strconv.ParseUint(text, 10, 63)
	return size, err == nil && strconv.FormatUint(size, 10) == text
}
