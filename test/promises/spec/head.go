package spec

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Tree is the RFC 6962 tree over a shard's chain hashes. The zero value is empty.
type Tree struct {
	// levels[h][i] is the root of the i-th complete subtree of height h.
	levels [][]Hash
}

// AppendLeaf adds the chain hash of the next position.
func (t *Tree) AppendLeaf(chainHash Hash) {
	hash := computeHash("\x00", chainHash[:])
	for height := 0; ; height++ {
		if height == len(t.levels) {
			t.levels = append(t.levels, nil)
		}
		level := append(t.levels[height], hash) //nolint:gocritic // The next line stores the result.
		if t.levels[height] = level; len(level)%2 == 1 {
			return
		}
		hash = computeHash("\x01", level[len(level)-2][:], hash[:])
	}
}

// ComputeRoot returns the root at size, which is from 1 to the number of leaves.
func (t *Tree) ComputeRoot(size uint64) (root Hash) {
	isFirst := true
	for height := 0; size>>height > 0; height++ {
		if size>>height%2 == 0 {
			continue
		}
		if subtree := t.levels[height][size>>height-1]; isFirst {
			root, isFirst = subtree, false
		} else {
			root = computeHash("\x01", subtree[:], root[:])
		}
	}
	return root
}

// Head is a parsed signed note.
type Head struct {
	Origin string
	Size   uint64
	Root   Hash

	body string
	// signatures are those of replicas, without their key IDs.
	signatures [][]byte
}

// ParseHead parses a note without verifying it.
func ParseHead(note string) (*Head, error) {
	body, signatureLines, _ := strings.Cut(note, "\n\n")
	lines := strings.Split(body, "\n")
	if len(lines) != 3 {
		return nil, fmt.Errorf("head %q has %d body lines, expected 3", note, len(lines))
	}
	size, sizeErr := strconv.ParseUint(lines[1], 10, 62)
	root, rootErr := base64.StdEncoding.DecodeString(lines[2])
	if sizeErr != nil || rootErr != nil || len(root) != len(Hash{}) {
		return nil, fmt.Errorf("head %q has a malformed size or root", note)
	}
	head := &Head{Origin: lines[0], Size: size, Root: Hash(root), body: body + "\n"}
	for line := range strings.SplitSeq(signatureLines, "\n") {
		encoded, isReplica := strings.CutPrefix(line, "— "+head.Origin+" ")
		if value, err := base64.StdEncoding.DecodeString(encoded); isReplica && err == nil && len(value) == 4+ed25519.SignatureSize {
			head.signatures = append(head.signatures, value[4:])
		}
	}
	return head, nil
}

// FormatOrigin returns the first line of a shard's heads.
func FormatOrigin(name string, shardID Hash) string {
	return fmt.Sprintf("chainlog/%s/%x", name, shardID)
}

// IsSignedByMajority reports whether more than half of keys signed the head.
func (h *Head) IsSignedByMajority(keys []PublicKey) bool {
	signerCount := 0
	for _, key := range keys {
		if slices.ContainsFunc(h.signatures, func(value []byte) bool { return IsValidSignature(key, []byte(h.body), value) }) {
			signerCount++
		}
	}
	return 2*signerCount > len(keys)
}

// IsValidSignature applies RFC 8032, which is stricter than ZIP-215 and accepts every signature of
// an honest signer. The recorder makes no other valid ones.
func IsValidSignature(key PublicKey, message, value []byte) bool {
	return ed25519.Verify(key[:], message, value)
}
