package entry

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/crypto/signature"
)

// Signature is an Ed25519 signature with the key that made it.
type Signature struct {
	PublicKey PublicKey
	Value     [64]byte
}

// Signer holds an Ed25519 private key. It is safe for concurrent use.
type Signer struct {
	privateKey ed25519.PrivateKey
}

// NewSigner returns a Signer for privateKey, which must have ed25519.PrivateKeySize bytes.
func NewSigner(privateKey ed25519.PrivateKey) *Signer { return &Signer{privateKey: privateKey} }

// GenerateSigner returns a Signer with a new random key.
func GenerateSigner() *Signer {
	var seed [ed25519.SeedSize]byte
	rand.Read(seed[:])
	return NewSigner(ed25519.NewKeyFromSeed(seed[:]))
}

// GetPublicKey returns the public key.
func (s *Signer) GetPublicKey() PublicKey { return PublicKey(s.privateKey[ed25519.SeedSize:]) }

// GetPrivateKey returns the private key, which the caller must not modify.
func (s *Signer) GetPrivateKey() ed25519.PrivateKey { return s.privateKey }

// Sign returns the deterministic RFC 8032 signature of message.
func (s *Signer) Sign(message []byte) [64]byte {
	return signature.Sign((*[64]byte)(s.privateKey), message)
}

// Verify reports whether value is k's signature of message under the ZIP-215 rule.
func (k PublicKey) Verify(message []byte, value [64]byte) bool {
	return signature.Verify((*[32]byte)(&k), message, &value)
}

// IsValid reports whether k may receive authority: it is the canonical encoding of a curve point
// that is not of small order.
func (k PublicKey) IsValid() bool { return signature.IsValidPublicKey((*[32]byte)(&k)) }

// Compare orders keys by their bytes, as the encoding requires.
func (k PublicKey) Compare(other PublicKey) int { return bytes.Compare(k[:], other[:]) }

// Sign adds signer's signature, replacing an earlier one by the same key, and returns the digest.
// Each root key signs an entry with one call.
func (e *Entry) Sign(shardID Hash, signer *Signer) Hash {
	digest := e.ComputeDigest(shardID)
	added := Signature{PublicKey: signer.GetPublicKey(), Value: signer.Sign(digest[:])}
	index, found := slices.BinarySearchFunc(e.Signatures, added, compareSignatures)
	if found {
		e.Signatures[index] = added
	} else {
		e.Signatures = slices.Insert(e.Signatures, index, added)
	}
	return digest
}

func compareSignatures(a, b Signature) int { return a.PublicKey.Compare(b.PublicKey) }
