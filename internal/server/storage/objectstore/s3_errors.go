package objectstore

import (
	"bytes"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
)

// maxErrorBodyBytes is as much as the client library reads of an error's body.
const maxErrorBodyBytes = 1 << 20

// errorDocumentTransport discards the body of an error response unless it is an S3 error document.
// The client library would copy any other body into its error, from where it reaches logs and
// clients. That body can be an object or an upload, whose payloads no erasure would remove there.
type errorDocumentTransport struct{ next http.RoundTripper }

func (t errorDocumentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.next.RoundTrip(request)
	if err != nil {
		return nil, omitQuotedBytes(err)
	}
	response.Body = responseBody{response.Body}
	// The read of an object has no query. Any other successful response is an XML document, or is not parsed.
	if response.StatusCode == http.StatusOK && request.URL.RawQuery != "" {
		response.Body = &documentBody{ReadCloser: response.Body}
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		return response, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if err != nil {
		return nil, err
	}
	if xml.Unmarshal(body, new(minio.ErrorResponse)) != nil {
		body = nil
	}
	filtered := *response
	filtered.Body = io.NopCloser(bytes.NewReader(body))
	return &filtered, nil
}

var errUnexpectedDocument = errors.New("the store's response is not the expected XML document")

// documentBody yields a body only if it is empty or well-formed XML, since a syntax error quotes its input.
type documentBody struct {
	io.ReadCloser
	document *bytes.Reader
}

func (b *documentBody) Read(buffer []byte) (int, error) {
	if b.document == nil {
		data, err := io.ReadAll(b.ReadCloser)
		if err != nil {
			return 0, err
		}
		if len(data) > 0 && xml.Unmarshal(data, new(struct{})) != nil {
			return 0, errUnexpectedDocument
		}
		b.document = bytes.NewReader(data)
	}
	return b.document.Read(buffer)
}

// omitElementName replaces an error that names the root element of another document than the expected one.
func omitElementName(err error) error {
	if _, isUnexpected := errors.AsType[xml.UnmarshalError](err); isUnexpected {
		return errUnexpectedDocument
	}
	return err
}

// omitQuotedBytes truncates the message of err, which may be nil, before its first quotation mark. That is how
// net/http reports a malformed status line, header or trailer, which is a part of an object if the framing is broken.
func omitQuotedBytes(err error) error {
	if _, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err); err == nil || isCertificateError {
		return err
	}
	if prefix, _, isQuoted := strings.Cut(err.Error(), `"`); isQuoted {
		return errors.New(prefix + "(omitted)")
	}
	return err
}

// responseBody applies omitQuotedBytes to the errors of a body.
type responseBody struct{ body io.ReadCloser }

func (b responseBody) Read(buffer []byte) (int, error) {
	count, err := b.body.Read(buffer)
	return count, omitQuotedBytes(err)
}

func (b responseBody) Close() error { return omitQuotedBytes(b.body.Close()) }
