package codec

import "crypto/sha256"

// HashTagged returns the SHA-256 hash of tag, which separates domains, followed by data.
func HashTagged(tag string, data []byte) (sum [sha256.Size]byte) {
	hasher := sha256.New()
	hasher.Write([]byte(tag))
	hasher.Write(data)
	hasher.Sum(sum[:0])
	return sum
}
