package signature

import (
	"crypto/ed25519"
	"testing"
)

func runWithBothSigners(t testing.TB, run func(name string)) {
	t.Cleanup(func() { isSigningAccelerated.Store(false) })
	run("library")
	EnableLoadGeneratorSigning()
	run("accelerated")
}

func TestSignaturesEqualTheStandardLibrarys(t *testing.T) {
	g := newCaseGenerator(*firstSeed)
	for i := range *caseCount / 20 {
		key, message := ed25519.NewKeyFromSeed(g.generateBytes(32)), g.generateBytes(i%300)
		if actual, expected := Sign((*[64]byte)(key), message), ed25519.Sign(key, message); actual != [64]byte(expected) {
			t.Fatalf("signature of %x by %x is %x, expected %x", message, key, actual, expected)
		}
	}
}

func TestSignaturesVerifyAndNeverShareANonce(t *testing.T) {
	g, isUsed := newCaseGenerator(*firstSeed), map[[32]byte]bool{}
	runWithBothSigners(t, func(name string) {
		for i := range *caseCount / 20 {
			key, message := ed25519.NewKeyFromSeed(g.generateBytes(32)), g.generateBytes(i%300)
			signature := Sign((*[64]byte)(key), message)
			commitment := [32]byte(signature[:32])
			if isValid := ed25519.Verify(key.Public().(ed25519.PublicKey), message, signature[:]); !isValid || isUsed[commitment] {
				t.Fatalf("%s signature %x of %x by %x: valid %t, nonce reused %t", name, signature, message, key, isValid, isUsed[commitment])
			}
			isUsed[commitment] = true
		}
	})
}

func BenchmarkSign(b *testing.B) {
	key, message := (*[64]byte)(ed25519.NewKeyFromSeed(make([]byte, 32))), make([]byte, 32)
	runWithBothSigners(b, func(name string) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Sign(key, message)
			}
		})
	})
}
