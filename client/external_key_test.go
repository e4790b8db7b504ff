package client_test

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/crypto/ssh"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// faultyKey is an external key that signs remainingCount more digests, and then returns the results of signWrongly. TLS handshakes always succeed.
type faultyKey struct {
	ed25519.PrivateKey
	remainingCount atomic.Int64
	signWrongly    func() ([]byte, error)
}

func (k *faultyKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if len(message) == len(entry.Hash{}) && k.remainingCount.Add(-1) < 0 {
		return k.signWrongly()
	}
	return k.PrivateKey.Sign(random, message, options)
}

const unlimitedSignatures = 1 << 40

var signerFaults = map[string]func() ([]byte, error){
	"error with a verdict's code": func() ([]byte, error) { return nil, entry.Errorf(entry.CodeWrongKey, "the token is locked") },
	"wrong signature":             func() ([]byte, error) { return make([]byte, ed25519.SignatureSize), nil },
	"short signature":             func() ([]byte, error) { return []byte{1}, nil },
}

func requireSignerFailure(t *testing.T, err error) {
	t.Helper()
	if testutil.RequireCode(t, err, entry.CodeUnavailable); !strings.Contains(err.Error(), "the signer of key") {
		t.Fatalf("the error is %v, expected one that names the signer", err)
	}
}

func (f *fixture) newExternalClient(signWrongly func() ([]byte, error)) (*client.Client, *faultyKey) {
	key := &faultyKey{PrivateKey: f.client.GetSigner().GetPrivateKey(), signWrongly: signWrongly}
	key.remainingCount.Store(unlimitedSignatures)
	return f.NewClient(testutil.Must(entry.NewExternalSigner(key))), key
}

func TestWriterOutlastsAFailingSigner(t *testing.T) {
	for name, signWrongly := range signerFaults {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			external, key := f.newExternalClient(signWrongly)
			writer := external.NewWriter(shard, client.WriterOptions{})
			defer writer.Close()
			var saved []string
			for round, signatureCount := range []int64{0, 1, 70} {
				key.remainingCount.Store(signatureCount)
				payloads, refusedCount := makePayloads(string(rune('a'+round)), 100), 0
				for index, result := range appendAll(t, writer, payloads...) {
					if result.Outcome == client.Saved {
						saved = append(saved, payloads[index])
						continue
					}
					requireEqual(t, "outcome", result.Outcome, client.Refused)
					requireSignerFailure(t, result.Err)
					refusedCount++
				}
				requireEqual(t, "some entry is refused", refusedCount > 0, true)
				key.remainingCount.Store(unlimitedSignatures)
				saved = append(saved, "after "+payloads[0])
				f.requireSaved(writer, saved[len(saved)-1])
			}
			f.requirePayloads(saved...)
		})
	}
}

func TestSignerFailureAfterAnUnknownOutcomeIsNoRefusal(t *testing.T) {
	f := newFixture(t, 1)
	external, key := f.newExternalClient(func() ([]byte, error) { return nil, errors.New("the token was removed") })
	f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
		result := handle(data)
		if hasPayload(decoded, "ambiguous") {
			key.remainingCount.Store(0)
			return newUnknownResult()
		}
		return result
	})
	writer := external.NewWriter(shard, client.WriterOptions{})
	defer writer.Close()
	requireEqual(t, "outcome", appendAll(t, writer, "ambiguous")[0].Outcome, client.Unknown)
	key.remainingCount.Store(unlimitedSignatures)
	f.requireSaved(writer, "next")
	f.requirePayloads("ambiguous", "next")
}

func TestOutboxKeepsWhatItsSignerFailedToSign(t *testing.T) {
	for name, signWrongly := range signerFaults {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			external, key := f.newExternalClient(signWrongly)
			outbox, payloads := openOutbox(t, t.TempDir()), makePayloads("p", 6)
			enqueuePayloads(t, outbox, payloads...)
			key.remainingCount.Store(3)
			requireSignerFailure(t, outbox.Upload(t.Context(), external, nil))
			requireQueuedCount(t, outbox, len(payloads))
			key.remainingCount.Store(unlimitedSignatures)
			testutil.RequireNoError(t, outbox.Upload(t.Context(), external, nil))
			f.requireUploaded(outbox, payloads...)
		})
	}
}

func TestProposalIsSignedWhollyOrNotAtAll(t *testing.T) {
	other, signer := entry.GenerateSigner(), entry.GenerateSigner()
	newProposal := func() *client.Proposal {
		proposal := &client.Proposal{Entries: []client.ProposedEntry{{Entry: entry.Entry{Kind: entry.KindEvents}}, {Entry: entry.Entry{Kind: entry.KindEvents, Sequence: 2}}}}
		testutil.RequireNoError(t, proposal.Sign(other))
		return proposal
	}
	for name, signWrongly := range signerFaults {
		key := &faultyKey{PrivateKey: signer.GetPrivateKey(), signWrongly: signWrongly}
		external, actual, expected := testutil.Must(entry.NewExternalSigner(key)), newProposal(), newProposal()
		key.remainingCount.Store(1)
		requireSignerFailure(t, actual.Sign(external))
		requireEqual(t, name+": the proposal is unchanged", reflect.DeepEqual(actual, expected), true)
		key.remainingCount.Store(unlimitedSignatures)
		testutil.RequireNoError(t, errors.Join(actual.Sign(external), expected.Sign(signer)))
		requireEqual(t, name+": the signatures are those of the key in memory", reflect.DeepEqual(actual, expected), true)
	}
}

func TestOpenSSHKeyFilesThatCannotSign(t *testing.T) {
	t.Setenv("SSH_AUTH_SOCK", "")
	signer, path := entry.GenerateSigner(), filepath.Join(t.TempDir(), "key.pub")
	loadKey := func(key ssh.PublicKey) (*entry.Signer, error) {
		testutil.RequireNoError(t, os.WriteFile(path, ssh.MarshalAuthorizedKey(key), 0o600))
		return client.LoadKey(path)
	}
	external := testutil.Must(loadKey(testutil.Must(ssh.NewPublicKey(signer.GetPrivateKey().Public()))))
	requireEqual(t, "public key", external.GetPublicKey(), signer.GetPublicKey())
	_, err := external.TrySign(nil)
	requireSignerFailure(t, err)
	testutil.RequireCode(t, client.SaveKey(path+".key", external), entry.CodeInvalidArgument)

	_, err = loadKey(testutil.Must(ssh.NewPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize))))
	testutil.RequireCode(t, err, entry.CodeInvalidKey)
	fidoKey := ssh.Marshal(struct{ Type, Key, Application string }{ssh.KeyAlgoSKED25519, string(signer.GetPrivateKey()[ed25519.SeedSize:]), "ssh:"})
	_, err = loadKey(testutil.Must(ssh.ParsePublicKey(fidoKey)))
	testutil.RequireCode(t, err, entry.CodeInvalidConfiguration)
}
