package witness

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	// requestTimeout bounds the submission of one head to one witness.
	requestTimeout   = 5 * time.Second
	maxResponseBytes = proof.MaxHeadBytes
)

var (
	errConflict = errors.New("the witness has cosigned another history")
	errRejected = errors.New("the witness rejects the submission")
)

// remote calls one witness. It is safe for concurrent use.
type remote struct {
	entry.Witness
	httpClient *http.Client
}

func newRemote(witness entry.Witness) *remote {
	created := &remote{Witness: witness}
	created.httpClient = &http.Client{
		Transport: &http.Transport{
			// VerifyConnection replaces the default check.
			TLSClientConfig:   &tls.Config{InsecureSkipVerify: true, VerifyConnection: created.verifyServer},
			ForceAttemptHTTP2: true,
			HTTP2:             &http.HTTP2Config{SendPingTimeout: 2 * requestTimeout, PingTimeout: requestTimeout},
			// A dial outlives the request that started it, so it needs its own bound.
			TLSHandshakeTimeout: requestTimeout,
			IdleConnTimeout:     time.Minute,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return created
}

// verifyServer accepts a certificate of the witness's own key, which another country's node
// presents, or a certificate for the URL's host from one of the system's authorities.
func (r *remote) verifyServer(state tls.ConnectionState) error {
	leaf := state.PeerCertificates[0]
	if ed25519.PublicKey(r.PublicKey[:]).Equal(leaf.PublicKey) {
		return nil
	}
	parsed, err := url.Parse(r.URL)
	if err != nil {
		return err
	}
	options := x509.VerifyOptions{DNSName: parsed.Hostname(), Intermediates: x509.NewCertPool()}
	for _, certificate := range state.PeerCertificates[1:] {
		options.Intermediates.AddCert(certificate)
	}
	_, err = leaf.Verify(options)
	return err
}

// addCheckpoint returns the witness's verified cosignature. Its error is a sizeError, wraps
// errConflict or errRejected, or else means that the witness is unavailable.
func (r *remote) addCheckpoint(ctx context.Context, submitted request) (proof.Signature, error) {
	endpoint := strings.TrimSuffix(r.URL, "/") + addCheckpointPath
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint, bytes.NewReader(submitted.encode()))
	if err != nil {
		return proof.Signature{}, err
	}
	response, err := r.httpClient.Do(httpRequest)
	if err != nil {
		return proof.Signature{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return proof.Signature{}, err
	}
	detail := fmt.Sprintf("status %d for size %d after size %d: %.200q", response.StatusCode, submitted.head.Size, submitted.oldSize, bytes.TrimSpace(body))
	switch status := response.StatusCode; {
	case status == http.StatusOK:
		return r.findCosignature(submitted.head, body)
	case status == http.StatusConflict:
		// Version 1.0.0 of the protocol also answers another root of the same size with 409.
		if size, isSize := parseSize(strings.TrimSuffix(string(body), "\n")); isSize && size != submitted.oldSize {
			return proof.Signature{}, sizeError{size}
		}
		fallthrough
	case status == http.StatusUnprocessableEntity:
		return proof.Signature{}, fmt.Errorf("%w: %s", errConflict, detail)
	case status < http.StatusInternalServerError && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests:
		return proof.Signature{}, fmt.Errorf("%w: %s", errRejected, detail)
	}
	return proof.Signature{}, errors.New(detail)
}

// findCosignature returns the line of a response that is the witness's valid cosignature of head.
func (r *remote) findCosignature(head proof.Head, body []byte) (proof.Signature, error) {
	lines, _ := proof.ParseSignatures(body) // A malformed response has no lines.
	for _, line := range lines {
		head.Signatures = []proof.Signature{line}
		if _, found := head.FindCosignature(r.Witness); found {
			return line, nil
		}
	}
	return proof.Signature{}, fmt.Errorf("%w: the response has no valid cosignature by %s", errRejected, proof.FormatWitnessKey(r.Witness))
}
