package signature

import (
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/simd"
)

var isSigningAccelerated atomic.Bool

// EnableLoadGeneratorSigning makes Sign about seven times faster in this process, wherever
// verification is accelerated, by computing random nonces in batches. It is off because that leaks
// the key through cache timing, and because two signatures of one message then differ. Turn it on
// only where the keys protect nothing (journal/decisions/signatures.md, "Signing").
func EnableLoadGeneratorSigning() { isSigningAccelerated.Store(isAccelerated) }

// Sign returns the RFC 8032 signature of message. privateKey is a seed followed by its public key.
func Sign(privateKey *[64]byte, message []byte) [64]byte {
	if isSigningAccelerated.Load() {
		return simd.Sign(privateKey, message)
	}
	return [64]byte(ed25519.Sign(privateKey[:], message))
}
