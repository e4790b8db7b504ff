package signature

import (
	"encoding/binary"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// validKeys caches valid public keys by their first two bytes; an empty slot is zero. A node checks
// the key of a grant when it proposes and applies it, and again for each port that inherits it.
var validKeys struct {
	sync.Mutex
	slots [1 << 16][32]byte
}

// IsValidPublicKey reports whether publicKey is the canonical encoding of a curve point that is
// not of small order. ZIP-215 accepts forged signatures for small-order keys, so only keys that
// pass this check may receive authority.
func IsValidPublicKey(publicKey *[32]byte) bool {
	slot := &validKeys.slots[binary.LittleEndian.Uint16(publicKey[:])]
	validKeys.Lock()
	isCached := *slot == *publicKey && *slot != [32]byte{}
	validKeys.Unlock()
	if isCached || !isLargeOrderPoint(publicKey) {
		return isCached
	}
	validKeys.Lock()
	defer validKeys.Unlock()
	*slot = *publicKey
	return true
}

func isLargeOrderPoint(publicKey *[32]byte) bool {
	compressed := (*curve.CompressedEdwardsY)(publicKey)
	if !compressed.IsCanonicalVartime() {
		return false
	}
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY(compressed); err != nil {
		return false
	}
	return !point.IsSmallOrder()
}
