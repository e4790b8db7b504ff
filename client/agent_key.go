package client

import (
	"crypto"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// agentTimeout bounds one signature, including the time to enter a PIN or to touch a token.
const agentTimeout = time.Minute

// agentKey is the crypto.Signer of an Ed25519 key in an SSH agent, whose signatures are those of RFC 8032 (RFC 8709, section 5).
// It connects for each signature, so it needs no Close and outlasts a restart of the agent.
type agentKey struct {
	socketPath string
	publicKey  ssh.PublicKey
}

// newAgentSigner returns the Signer of publicKey, from the file at path. It does not contact the agent.
func newAgentSigner(path string, publicKey ssh.PublicKey) (*entry.Signer, error) {
	if publicKey.Type() != ssh.KeyAlgoED25519 {
		return nil, entry.Errorf(entry.CodeInvalidConfiguration, "key file %s holds an OpenSSH key of type %s; only %s makes plain Ed25519 signatures", path, publicKey.Type(), ssh.KeyAlgoED25519)
	}
	return entry.NewExternalSigner(agentKey{os.Getenv("SSH_AUTH_SOCK"), publicKey})
}

func (k agentKey) Public() crypto.PublicKey {
	return k.publicKey.(ssh.CryptoPublicKey).CryptoPublicKey()
}

func (k agentKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	if k.socketPath == "" {
		return nil, errors.New("the key file is an OpenSSH public key, and SSH_AUTH_SOCK names no SSH agent")
	}
	connection, err := net.DialTimeout("unix", k.socketPath, agentTimeout)
	if err != nil {
		return nil, fmt.Errorf("connect to the SSH agent at SSH_AUTH_SOCK: %w", err)
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(agentTimeout)); err != nil {
		return nil, err
	}
	signature, err := agent.NewClient(connection).Sign(k.publicKey, message)
	if err != nil {
		return nil, fmt.Errorf("the SSH agent at %s did not sign with %s; check that 'ssh-add -l' lists it: %w", k.socketPath, ssh.FingerprintSHA256(k.publicKey), err)
	}
	return signature.Blob, nil
}
