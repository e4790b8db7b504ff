package simd

import (
	"encoding/binary"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// The lane of a malformed item computes a fixed point, which a forger can use as the commitment.
func TestMalformedItemsAreNotAcceptedWithTheUnusedLanesPoint(t *testing.T) {
	requireSupport(t)
	points := make([]point, 1)
	computeCommitments(&points[0], nil, nil, nil)
	normalizePoints(points)
	var encodings wordVectors
	encodePoints(&encodings, &points[0])
	var canonical [64]byte
	for i := range encodings {
		binary.LittleEndian.PutUint64(canonical[8*i:], encodings[i][0])
	}
	nonCanonical := canonical
	nonCanonical[63] = 0xff
	offCurveKey := &[32]byte{2}
	items := []Item{{PublicKey: signItems(1, 1)[0].PublicKey, Signature: &nonCanonical}, {PublicKey: offCurveKey, Signature: &canonical}}
	accepted := []bool{true, true}
	Accept(items, accepted)
	if accepted[0] || accepted[1] {
		t.Errorf("accepted = %v for a non-canonical s and for a key that is not on the curve", accepted)
	}
	tables := make([]*keyTable, 1)
	if resolveTables(items[1:], tables, new(pointBuffer)); tables[0] != nil {
		t.Error("a key that is not on the curve has a table")
	}
}

// The generator's register allocator knows 32 vector registers, and the assembler would encode the
// upper 16 with AVX-512 without a warning.
func TestKernelsForEveryProcessorUseNoAVX512Register(t *testing.T) {
	source, err := os.ReadFile("kernels_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	register := regexp.MustCompile(`\b([XY](1[6-9]|[23]\d)|[ZK]\d+)\b`)
	for _, kernel := range strings.Split(string(source), "\nTEXT ·")[1:] {
		name, _, _ := strings.Cut(kernel, "(")
		if needsAVX512 := strings.HasSuffix(name, "IFMA") || name == "hashMessages"; register.MatchString(kernel) != needsAVX512 {
			t.Errorf("kernel %s has AVX-512 register %q, expected one: %t", name, register.FindString(kernel), needsAVX512)
		}
	}
}

// The kernels are chosen when the process starts, so the other set needs another process.
func TestAVX2KernelsPassTheSameTests(t *testing.T) {
	if !usesIFMA {
		t.Skip("this process already tests the AVX2 kernels, if the processor has them")
	}
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), "CHAINLOG_DISABLE_AVX512=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}
