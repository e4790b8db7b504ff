package signature

import (
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/ridgeway-exchange/chainlog/internal/signature/ifma"
)

var isSigningAccelerated atomic.Bool

// EnableAcceleratedSigning makes Sign about 1.8 times faster in this process, wherever verification
// is accelerated. The signatures are the same. It is off by default because the code is written to
// run in constant time but has had no independent side-channel review. Turn it on where the keys
// protect nothing, as in a load generator (journal/signatures.md, "Signing").
func EnableAcceleratedSigning() { isSigningAccelerated.Store(isAccelerated) }

// Sign returns the RFC 8032 signature of message. privateKey is a seed followed by its public key.
func Sign(privateKey *[64]byte, message []byte) [64]byte {
	if isSigningAccelerated.Load() {
		return ifma.Sign(privateKey, message)
	}
	return [64]byte(ed25519.Sign(privateKey[:], message))
}
