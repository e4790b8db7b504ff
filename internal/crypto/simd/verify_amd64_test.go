package simd

import (
	"encoding/binary"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestMalformedItemsAreNotAccepted(t *testing.T) {
	requireSupport(t)
	valid := signItems(1, 1)[0]
	nonCanonical := *valid.Signature
	response := addUint256(decodeUint256(nonCanonical[32:]), groupOrder)
	if _, err := binary.Encode(nonCanonical[32:], binary.LittleEndian, []uint64{response.w0, response.w1, response.w2, response.w3}); err != nil {
		t.Fatal(err)
	}
	offCurveKey := &[32]byte{2}
	items := []Item{{valid.PublicKey, valid.Message, &nonCanonical}, {offCurveKey, valid.Message, valid.Signature}}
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
		if needsAVX512 := strings.HasSuffix(name, "IFMA"); register.MatchString(kernel) != needsAVX512 {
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
