package entry

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"io"
)

// externalKey is a crypto.Signer that verifies each result of another.
type externalKey struct {
	signer    crypto.Signer
	publicKey PublicKey
}

// NewExternalSigner returns a Signer for an Ed25519 key outside the process, such as in an HSM. key
// must be safe for concurrent use, and should time out by itself. Each of its signatures is verified before use.
func NewExternalSigner(key crypto.Signer) (*Signer, error) {
	public := key.Public()
	publicKey, _ := public.(ed25519.PublicKey)
	if len(publicKey) != ed25519.PublicKeySize || !PublicKey(publicKey).IsValid() {
		return nil, Errorf(CodeInvalidKey, "the signer's public key, of type %T, is not a valid ed25519.PublicKey", public)
	}
	return &Signer{external: &externalKey{key, PublicKey(publicKey)}}, nil
}

// IsExternal reports whether s is from NewExternalSigner, so that signing may block or fail.
func (s *Signer) IsExternal() bool { return s.external != nil }

// GetCryptoSigner returns the key for use with crypto/tls and crypto/x509.
func (s *Signer) GetCryptoSigner() crypto.Signer {
	if s.external != nil {
		return s.external
	}
	return s.privateKey
}

// signMessage fails with CodeUnavailable whatever the signer's error is, so that no caller takes it for a shard's verdict.
func (k *externalKey) signMessage(message []byte) ([64]byte, error) {
	// The copy keeps the callers' digests on their stacks.
	value, err := k.signer.Sign(rand.Reader, bytes.Clone(message), crypto.Hash(0))
	if err != nil {
		return [64]byte{}, Errorf(CodeUnavailable, "the signer of key %s failed: %v", k.publicKey, err)
	}
	if len(value) != ed25519.SignatureSize || !k.publicKey.Verify(bytes.Clone(message), [64]byte(value)) {
		return [64]byte{}, Errorf(CodeUnavailable, "the signer of key %s returned %d bytes that are not that key's Ed25519 signature of the message", k.publicKey, len(value))
	}
	return [64]byte(value), nil
}

// Public implements crypto.Signer.
func (k *externalKey) Public() crypto.PublicKey {
	return ed25519.PublicKey(bytes.Clone(k.publicKey[:]))
}

// Sign implements crypto.Signer, for pure Ed25519.
func (k *externalKey) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if options.HashFunc() != 0 {
		return nil, Errorf(CodeInvalidArgument, "an external key signs whole messages, not a hash of type %s", options.HashFunc())
	}
	value, err := k.signMessage(message)
	if err != nil {
		return nil, err
	}
	return value[:], nil
}
