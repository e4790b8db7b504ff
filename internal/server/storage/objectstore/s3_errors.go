package objectstore

import (
	"bytes"
	"encoding/xml"
	"io"
	"net/http"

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
	if err != nil || response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		return response, err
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
