package entry

import (
	"bytes"
	"crypto/sha256"
)

// pendingKeyPrefix fixes 128 bits of a key, so finding a private key for any pending key is infeasible.
const pendingKeyPrefix = "chainlog pending"

// DerivePendingKey returns the key that holds a copied grant until its issuer rotates it to k. Nobody can sign with it.
func (k PublicKey) DerivePendingKey() (pending PublicKey) {
	prefixLength := copy(pending[:], pendingKeyPrefix)
	for digest := sha256.Sum256(k[:]); ; digest = sha256.Sum256(digest[:]) {
		if copy(pending[prefixLength:], digest[:]); pending.IsValid() {
			return pending
		}
	}
}

// IsPending reports whether k has the form of a result of DerivePendingKey.
func (k PublicKey) IsPending() bool { return bytes.HasPrefix(k[:], []byte(pendingKeyPrefix)) }
