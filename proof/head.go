package proof

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/signature"
)

// Limits of an encoded head.
const (
	MaxHeadBytes      = 64 << 10
	MaxHeadSignatures = 64
)

const (
	originPrefix    = "chainlog/"
	signaturePrefix = "— "

	// C2SP signature type identifiers.
	algorithmEd25519     = 0x01
	algorithmCosignature = 0x04
)

// Head is a C2SP tlog-checkpoint: a shard's tree size and root, with signatures. Its text form is
// the signed note. Parsing a Head does not verify it.
type Head struct {
	Origin string
	// Size is the last position that the head covers.
	Size       uint64
	Root       entry.Hash
	Signatures []Signature
}

// Signature is one signature line of a signed note. A replica's key name is the head's origin.
type Signature struct {
	Name  string
	KeyID [4]byte
	Value []byte
}

// FormatOrigin returns the origin line of a shard's heads: "chainlog/NAME/SHARD_ID".
func FormatOrigin(name entry.ShardName, shardID entry.Hash) string {
	return originPrefix + string(name) + "/" + shardID.String()
}

// ParseOrigin is the inverse of FormatOrigin.
func ParseOrigin(origin string) (entry.ShardName, entry.Hash, error) {
	if separator := strings.LastIndexByte(origin, '/'); separator >= len(originPrefix) {
		name := entry.ShardName(origin[len(originPrefix):separator])
		shardID, err := entry.ParseHash(origin[separator+1:])
		if err == nil && name.IsValid() && FormatOrigin(name, shardID) == origin {
			return name, shardID, nil
		}
	}
	return "", entry.Hash{}, newHeadError("origin %.200q is not %sNAME/SHARD_ID", origin, originPrefix)
}

// EncodeBody returns the three lines that replicas sign.
func (h *Head) EncodeBody() []byte {
	body := append(append(make([]byte, 0, len(h.Origin)+67), h.Origin...), '\n')
	body = append(strconv.AppendUint(body, h.Size, 10), '\n')
	return append(base64.StdEncoding.AppendEncode(body, h.Root[:]), '\n')
}

// Encode returns the signed note.
func (h *Head) Encode() []byte {
	note := append(h.EncodeBody(), '\n')
	for _, line := range h.Signatures {
		note = line.AppendLine(note)
	}
	return note
}

// AppendLine appends the signature's line of a signed note, with its newline.
func (s Signature) AppendLine(buffer []byte) []byte {
	buffer = append(append(append(buffer, signaturePrefix...), s.Name...), ' ')
	return append(base64.StdEncoding.AppendEncode(buffer, slices.Concat(s.KeyID[:], s.Value)), '\n')
}

// MarshalText implements encoding.TextMarshaler.
func (h Head) MarshalText() ([]byte, error) { return h.Encode(), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Head) UnmarshalText(note []byte) (err error) {
	*h, err = ParseHead(note)
	return err
}

// ParseHead parses a signed note in canonical form, without extension lines.
func ParseHead(note []byte) (Head, error) {
	if len(note) > MaxHeadBytes {
		return Head{}, newHeadError("head has %d bytes, the limit is %d", len(note), MaxHeadBytes)
	}
	lines := bytes.SplitN(note, []byte{'\n'}, 5)
	if len(lines) != 5 || len(lines[3]) != 0 || !isPrintable(string(lines[0])) {
		return Head{}, newHeadError("head does not start with an origin, a size, a root and an empty line")
	}
	head := Head{Origin: string(lines[0])}
	size, err := strconv.ParseUint(string(lines[1]), 10, 62)
	if err != nil || strconv.FormatUint(size, 10) != string(lines[1]) {
		return Head{}, newHeadError("head size %.40q is not a canonical decimal below 2^62", lines[1])
	}
	root := decodeBase64(string(lines[2]))
	if len(root) != len(head.Root) {
		return Head{}, newHeadError("head root %.80q is not 32 bytes in base64", lines[2])
	}
	head.Size, head.Root = size, entry.Hash(root)
	head.Signatures, err = ParseSignatures(lines[4])
	return head, err
}

// ParseSignatures parses signature lines, such as a witness's response.
func ParseSignatures(text []byte) ([]Signature, error) {
	var signatures []Signature
	for line := range strings.Lines(string(text)) {
		content, hasNewline := strings.CutSuffix(line, "\n")
		content, hasPrefix := strings.CutPrefix(content, signaturePrefix)
		name, encoded, _ := strings.Cut(content, " ")
		decoded := decodeBase64(encoded)
		if !hasNewline || !hasPrefix || !isPrintable(name) || len(decoded) <= 4 {
			return nil, newHeadError("signature line %.200q is not valid", line)
		}
		if len(signatures) == MaxHeadSignatures {
			return nil, newHeadError("head has more than %d signatures", MaxHeadSignatures)
		}
		signatures = append(signatures, Signature{Name: name, KeyID: [4]byte(decoded), Value: decoded[4:]})
	}
	return signatures, nil
}

func isPrintable(text string) bool {
	return text != "" && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

// decodeBase64 returns nil unless text is canonical padded base64.
func decodeBase64(text string) []byte {
	decoded, err := base64.StdEncoding.Strict().DecodeString(text)
	if err != nil || base64.StdEncoding.EncodedLen(len(decoded)) != len(text) {
		return nil
	}
	return decoded
}

func computeKeyID(name string, algorithm byte, key entry.PublicKey) [4]byte {
	buffer := append(append(make([]byte, 0, 192), name...), '\n', algorithm)
	sum := sha256.Sum256(append(buffer, key[:]...))
	return [4]byte(sum[:4])
}

// FormatVerifierKey returns the C2SP verifier key with which other transparency-log software
// checks a replica's signatures on heads with origin.
func FormatVerifierKey(origin string, key entry.PublicKey) string {
	return formatKey(origin, algorithmEd25519, key)
}

func formatKey(name string, algorithm byte, key entry.PublicKey) string {
	return fmt.Sprintf("%s+%x+%s", name, computeKeyID(name, algorithm, key),
		base64.StdEncoding.EncodeToString(append([]byte{algorithm}, key[:]...)))
}

// NewSignature returns the signature line for a replica's raw signature of Head.EncodeBody.
func NewSignature(origin string, key entry.PublicKey, value [64]byte) Signature {
	return Signature{Name: origin, KeyID: computeKeyID(origin, algorithmEd25519, key), Value: value[:]}
}

// SignHead returns a replica's signature of head, for the caller to add to head.Signatures.
func SignHead(head Head, signer *entry.Signer) Signature {
	return NewSignature(head.Origin, signer.GetPublicKey(), signer.Sign(head.EncodeBody()))
}

// IsSignedBy reports whether the head has a valid replica signature by key.
func (h *Head) IsSignedBy(key entry.PublicKey) bool {
	return h.countSigners([]entry.PublicKey{key}) == 1
}

// listSignatureItems returns the signatures that claim to be by keys, in the order of keys.
func (h *Head) listSignatureItems(keys []entry.PublicKey) []signature.Item {
	body := h.EncodeBody()
	items := make([]signature.Item, 0, len(keys))
	for i := range keys {
		keyID := computeKeyID(h.Origin, algorithmEd25519, keys[i])
		for _, line := range h.Signatures {
			if line.KeyID == keyID && line.Name == h.Origin && len(line.Value) == 64 {
				items = append(items, signature.Item{PublicKey: (*[32]byte)(&keys[i]), Message: body, Signature: (*[64]byte)(line.Value)})
			}
		}
	}
	return items
}

// HasInvalidSignature reports whether a signature names one of keys and does not verify.
func (h *Head) HasInvalidSignature(keys []entry.PublicKey) bool {
	body := h.EncodeBody()
	for _, key := range keys {
		keyID := computeKeyID(h.Origin, algorithmEd25519, key)
		for _, line := range h.Signatures {
			if line.KeyID == keyID && line.Name == h.Origin && (len(line.Value) != 64 || !key.Verify(body, [64]byte(line.Value))) {
				return true
			}
		}
	}
	return false
}

// SelectMajority returns unverified signatures by a bare majority of replicaKeys, or nil if the
// head has too few. If they are all valid, VerifyHead succeeds, so a caller can verify them in a
// batch of its own and leave only a failure to VerifyHead.
func (h *Head) SelectMajority(replicaKeys []entry.PublicKey) []signature.Item {
	items := slices.CompactFunc(h.listSignatureItems(replicaKeys), func(a, b signature.Item) bool { return a.PublicKey == b.PublicKey })
	if majority := len(replicaKeys)/2 + 1; len(items) >= majority {
		return items[:majority]
	}
	return nil
}

// countSigners returns the number of keys that signed the head, using one batch verification.
func (h *Head) countSigners(keys []entry.PublicKey) int {
	items := h.listSignatureItems(keys)
	valid := make([]bool, len(items))
	signature.VerifyBatch(items, valid)
	count, lastCounted := 0, (*[32]byte)(nil)
	for i, item := range items {
		// One key's items are adjacent, and it counts once.
		if valid[i] && item.PublicKey != lastCounted {
			count, lastCounted = count+1, item.PublicKey
		}
	}
	return count
}

// VerifyHead checks that a majority of replicaKeys, which must be distinct, signed head. It ignores
// other signatures. The caller checks the origin.
func VerifyHead(head Head, replicaKeys []entry.PublicKey) error {
	if validCount, majority := head.countSigners(replicaKeys), len(replicaKeys)/2+1; validCount < majority {
		return newHeadError("head of size %d has valid signatures from %d of %d replicas, and needs %d",
			head.Size, validCount, len(replicaKeys), majority)
	}
	return nil
}

func newHeadError(format string, arguments ...any) error {
	return entry.Errorf(entry.CodeInvalidHead, format, arguments...)
}
