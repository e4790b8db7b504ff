package proof_test

import (
	"bytes"
	"crypto/sha256"
	"math/bits"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const treeSize = 40

// computeReferenceRoot is the recursive definition of RFC 6962.
func computeReferenceRoot(leaves []entry.Hash) entry.Hash {
	switch len(leaves) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return sha256.Sum256(append([]byte{0}, leaves[0][:]...))
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := computeReferenceRoot(leaves[:split]), computeReferenceRoot(leaves[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func buildTree() (leaves []entry.Hash, tree *proof.Tree) {
	tree = new(proof.Tree)
	for i := range treeSize {
		leaves = append(leaves, entry.Hash{byte(i + 1)})
		tree.AppendLeaf(leaves[i][:])
	}
	return leaves, tree
}

func TestFrontierAndTreeMatchTheReferenceRoot(t *testing.T) {
	leaves, tree := buildTree()
	var frontier, repeated proof.Frontier
	for size := range uint64(treeSize) {
		root, err := proof.ComputeRoot(size, tree.ReadSubtree)
		decoded, decodeErr := proof.DecodeFrontier(frontier.AppendEncoding(nil))
		expected := computeReferenceRoot(leaves[:size])
		if err != nil || decodeErr != nil || root != expected || frontier.ComputeRoot() != expected || decoded != frontier || repeated != frontier {
			t.Fatalf("size %d: roots or frontiers differ (errors %v, %v)", size, err, decodeErr)
		}
		frontier.Append(leaves[size])
		repeated.AppendLastSubtree(frontier.GetLastSubtree())
	}
}

// listAlteredPaths returns path with each hash altered, each hash removed, and a hash added.
func listAlteredPaths(path []entry.Hash) [][]entry.Hash {
	altered := [][]entry.Hash{append(slices.Clone(path), entry.Hash{})}
	for i := range path {
		changed := slices.Clone(path)
		changed[i][0] ^= 1
		altered = append(altered, changed, slices.Delete(slices.Clone(path), i, i+1))
	}
	return altered
}

func TestOnlyExactProofsVerify(t *testing.T) {
	leaves, tree := buildTree()
	for size := uint64(1); size <= treeSize; size++ {
		root := computeReferenceRoot(leaves[:size])
		for position := uint64(1); position <= size; position++ {
			oldRoot := computeReferenceRoot(leaves[:position])
			inclusion, _ := proof.ProveInclusion(position, size, tree.ReadSubtree)
			consistency, _ := proof.ProveConsistency(position, size, tree.ReadSubtree)
			checkInclusion := func(path []entry.Hash) bool {
				return proof.CheckInclusion(path, position, leaves[position-1], size, root) == nil
			}
			checkConsistency := func(path []entry.Hash) bool {
				return proof.CheckConsistency(path, position, oldRoot, size, root) == nil
			}
			if !checkInclusion(inclusion) || !checkConsistency(consistency) {
				t.Fatalf("proof of %d in %d does not verify", position, size)
			}
			if slices.ContainsFunc(listAlteredPaths(inclusion), checkInclusion) || slices.ContainsFunc(listAlteredPaths(consistency), checkConsistency) ||
				proof.CheckInclusion(inclusion, position+1, leaves[position-1], size, root) == nil {
				t.Fatalf("altered proof of %d in %d verifies", position, size)
			}
		}
	}
	if proof.CheckInclusion(make([]entry.Hash, 63), 1, leaves[0], 1<<63-1, leaves[0]) == nil {
		t.Fatal("proof for a size above MaxSize verifies")
	}
}

func TestForksAreProvedAndConsistentHeadsAreNot(t *testing.T) {
	leaves, tree := buildTree()
	for newSize := uint64(1); newSize <= treeSize; newSize++ {
		larger := proof.Head{Size: newSize, Root: computeReferenceRoot(leaves[:newSize])}
		for oldSize := uint64(1); oldSize <= newSize; oldSize++ {
			honest := proof.Head{Size: oldSize, Root: computeReferenceRoot(leaves[:oldSize])}
			path, _ := proof.ProveConsistency(oldSize, newSize, tree.ReadSubtree)
			if evidence, err := proof.CompareHeads(larger, honest, path); evidence != nil || err != nil {
				t.Fatalf("sizes %d and %d: consistent heads returned %v, %v", oldSize, newSize, evidence, err)
			}
			for _, altered := range listAlteredPaths(path) {
				if evidence, err := proof.CompareHeads(honest, larger, altered); evidence != nil || err == nil {
					t.Fatalf("sizes %d and %d: an altered path returned %v, %v", oldSize, newSize, evidence, err)
				}
			}
			if bits.OnesCount64(oldSize) == 1 && oldSize < newSize {
				path = slices.Insert(path, 0, honest.Root)
			}
			evidence, err := proof.CompareHeads(proof.Head{Size: oldSize, Root: entry.Hash{0xff}}, larger, path)
			if err != nil || evidence.Check() != nil || evidence.PrefixRoot != honest.Root {
				t.Fatalf("sizes %d and %d: a fork returned %v, %v", oldSize, newSize, evidence, err)
			}
		}
	}
}

func TestHeadOpensAsAStandardSignedNote(t *testing.T) {
	log := logtest.NewLog(t)
	head := log.GetHead()
	noteVerifier, err := note.NewVerifier(proof.FormatVerifierKey(log.Origin, log.Country.NodeSigners[1].GetPublicKey()))
	if err != nil {
		t.Fatal(err)
	}
	opened, err := note.Open(head.Encode(), note.VerifierList(noteVerifier))
	if err != nil || opened.Text != string(head.EncodeBody()) {
		t.Fatalf("note is %v with error %v", opened, err)
	}
}

func TestHeadNeedsMoreThanHalfOfTheReplicas(t *testing.T) {
	log := logtest.NewCountry(t, "nl", "a", "b", "c", "d", "e", "f", "g").Registry
	var keys []entry.PublicKey
	for replicaCount, signer := range log.Country.NodeSigners {
		keys = append(keys, signer.GetPublicKey())
		for signerCount := 1; signerCount <= len(keys); signerCount++ {
			signers := log.Country.NodeSigners[:signerCount]
			err := proof.VerifyHead(log.SignHead(1, slices.Concat(signers, signers)...), keys)
			if (err == nil) != (2*signerCount > len(keys)) {
				t.Errorf("%d of %d replicas: error is %v", signerCount, replicaCount+1, err)
			}
		}
	}
}

func TestCosignaturesCountOncePerKeyAndBindTheirTime(t *testing.T) {
	head, signer := logtest.NewLog(t).GetHead(), logtest.NewSigner("witness")
	witnesses := []entry.Witness{{Name: "a", PublicKey: signer.GetPublicKey()}, {Name: "b", PublicKey: signer.GetPublicKey()}}
	head.Signatures = []proof.Signature{proof.CosignHead(head, "a", signer, 5), proof.CosignHead(head, "b", signer, 5)}
	if names, err := proof.VerifyCosignatures(head, proof.WitnessPolicy{Witnesses: witnesses, MinCount: 1}); err != nil || !slices.Equal(names, []string{"a"}) {
		t.Fatalf("names are %v with error %v, expected [a]", names, err)
	}
	if _, err := proof.VerifyCosignatures(head, proof.WitnessPolicy{Witnesses: witnesses, MinCount: 2}); entry.GetCode(err) != entry.CodeMissingCosignatures {
		t.Fatalf("one key under two names returned %v", err)
	}
	head.Signatures[0].Value[7]++
	if _, found := head.FindCosignature(witnesses[0]); found {
		t.Fatal("cosignature with an altered time verifies")
	}
}

func FuzzParseHead(f *testing.F) {
	head := logtest.NewLog(f).GetHead()
	f.Add(head.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := proof.ParseHead(data)
		if err != nil {
			return
		}
		if !bytes.Equal(parsed.Encode(), data) {
			t.Fatal("head has two encodings")
		}
		if name, shardID, err := proof.ParseOrigin(parsed.Origin); err == nil && proof.FormatOrigin(name, shardID) != parsed.Origin {
			t.Fatal("origin has two encodings")
		}
	})
}

func FuzzDecodeFrontier(f *testing.F) {
	f.Add(append([]byte{5}, make([]byte, 64)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		frontier, err := proof.DecodeFrontier(data)
		if err == nil && !bytes.Equal(frontier.AppendEncoding(nil), data) {
			t.Fatal("frontier has two encodings")
		}
		frontier.Append(frontier.ComputeRoot())
	})
}
