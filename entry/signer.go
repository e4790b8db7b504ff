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

// Signer signs with an Ed25519 private key in memory, or with an external one. It is safe for concurrent use.
type Signer struct {
	// Exactly one of these is nil.
	privateKey ed25519.PrivateKey
	external   *externalKey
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
func (s *Signer) GetPublicKey() PublicKey {
	if s.external != nil {
		return s.external.publicKey
	}
	return PublicKey(s.privateKey[ed25519.SeedSize:])
}

// GetPrivateKey returns the private key, which the caller must not modify. It is nil for an external key.
func (s *Signer) GetPrivateKey() ed25519.PrivateKey { return s.privateKey }

// Sign returns the deterministic RFC 8032 signature of message. If an external key fails,
// it returns zeros, which verify under no valid key. TrySign returns that error.
func (s *Signer) Sign(message []byte) [64]byte {
	value, _ := s.TrySign(message)
	return value
}

// TrySign is Sign that reports the failure of an external key, with CodeUnavailable.
func (s *Signer) TrySign(message []byte) ([64]byte, error) {
	if s.external != nil {
		return s.external.signMessage(message)
	}
	return signature.Sign((*[64]byte)(s.privateKey), message), nil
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
// Each root key signs an entry with one call. If an external key fails, e is unchanged. TrySign returns that error.
func (e *Entry) Sign(shardID Hash, signer *Signer) Hash {
	digest, _ := e.TrySign(shardID, signer)
	return digest
}

// TrySign is Sign that reports the failure of an external key, with CodeUnavailable.
func (e *Entry) TrySign(shardID Hash, signer *Signer) (Hash, error) {
	digest := e.ComputeDigest(shardID)
	value, err := signer.TrySign(digest[:])
	if err != nil {
		return digest, err
	}
	added := Signature{PublicKey: signer.GetPublicKey(), Value: value}
	index, found := slices.BinarySearchFunc(e.Signatures, added, compareSignatures)
	if found {
		e.Signatures[index] = added
	} else {
		e.Signatures = slices.Insert(e.Signatures, index, added)
	}
	return digest, nil
}

func compareSignatures(a, b Signature) int { return a.PublicKey.Compare(b.PublicKey) }
