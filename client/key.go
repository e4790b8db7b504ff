package client

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/crypto/ssh"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

const keyBlockType = "PRIVATE KEY"

// LoadKey reads an Ed25519 private key in PKCS #8 PEM. If the file is an OpenSSH public key instead,
// the Signer asks the SSH agent at $SSH_AUTH_SOCK for each signature.
func LoadKey(path string) (*entry.Signer, error) {
	data, err := fileutil.ReadFile(path, fileutil.MaxSettingsBytes)
	if err != nil {
		return nil, entry.Errorf(entry.CodeInvalidConfiguration, "read the key file: %v", err)
	}
	if block, _ := pem.Decode(data); block != nil && block.Type == keyBlockType {
		// A parse error leaves key nil, which fails the type assertion.
		key, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if privateKey, ok := key.(ed25519.PrivateKey); ok {
			return entry.NewSigner(privateKey), nil
		}
	}
	if publicKey, _, _, _, err := ssh.ParseAuthorizedKey(data); err == nil {
		return newAgentSigner(path, publicKey)
	}
	return nil, entry.Errorf(entry.CodeInvalidConfiguration,
		"key file %s does not hold an unencrypted Ed25519 key in PKCS #8 PEM, or the OpenSSH public key of one in an SSH agent; create one with 'chainlog key generate'", path)
}

// SaveKey durably writes signer's private key to a new file with mode 0600. It never replaces a
// file: if path exists, the error has entry.CodeAlreadyExists.
func SaveKey(path string, signer *entry.Signer) error {
	if signer.IsExternal() {
		return entry.Errorf(entry.CodeInvalidArgument, "key %s is external, so it cannot be saved to %s", signer.GetPublicKey(), path)
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(signer.GetPrivateKey())
	if err != nil {
		return entry.AsError(err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return entry.Errorf(entry.CodeAlreadyExists, "key file %s exists and was not replaced; choose another path", path)
	}
	if err != nil {
		return entry.Errorf(entry.CodeInvalidArgument, "create the key file: %v", err)
	}
	defer file.Close()
	err = errors.Join(pem.Encode(file, &pem.Block{Type: keyBlockType, Bytes: encoded}), file.Sync(), fileutil.SyncDirectory(filepath.Dir(path)))
	if err != nil {
		return entry.Errorf(entry.CodeInternal, "write key file %s: %v", path, errors.Join(err, os.Remove(path)))
	}
	return nil
}
