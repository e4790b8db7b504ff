package signature

import (
	"crypto/ed25519"
	"testing"
)

func runWithBothSigners(t testing.TB, run func(name string)) {
	t.Cleanup(func() { isSigningAccelerated.Store(false) })
	run("library")
	EnableAcceleratedSigning()
	run("accelerated")
}

func TestSignaturesEqualTheStandardLibrarys(t *testing.T) {
	g := newCaseGenerator(*firstSeed)
	runWithBothSigners(t, func(name string) {
		for i := range *caseCount / 20 {
			key, message := ed25519.NewKeyFromSeed(g.generateBytes(32)), g.generateBytes(i%300)
			if actual, expected := Sign((*[64]byte)(key), message), ed25519.Sign(key, message); actual != [64]byte(expected) {
				t.Fatalf("%s signature of %x by %x is %x, expected %x", name, message, key, actual, expected)
			}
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
