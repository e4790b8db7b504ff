package objectstore

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// listResponseErrors returns the error of each operation on a store whose every response has status and body.
func listResponseErrors(t *testing.T, status int, body string) map[string]error {
	return listHandlerErrors(t, func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(status)
		_, _ = io.WriteString(response, body)
	})
}

func listHandlerErrors(t *testing.T, handler http.HandlerFunc) map[string]error {
	t.Setenv("AWS_ACCESS_KEY_ID", "test-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	server := httptest.NewServer(handler)
	defer server.Close()
	bucket, ctx := testutil.Must(Open(fmt.Sprintf("s3://bucket/archive?endpoint=%s", server.URL))).(*s3Bucket), t.Context()
	_, readErr := bucket.ReadRange(ctx, "object", 0, 1)
	_, listErr := bucket.List(ctx, "")
	return map[string]error{
		"ReadRange": readErr, "List": listErr, "Put": putBytes(t, bucket, "object", nil, nil), "PutMarker": bucket.PutMarker(ctx, "object", nil),
		"Create": bucket.Create(ctx, "object", nil), "AbortUploads": bucket.AbortUploads(ctx, ""), "CheckDeletion": bucket.CheckDeletion(ctx),
	}
}

func TestS3ErrorOmitsABodyThatIsNoErrorDocument(t *testing.T) {
	const payload = "consignee"
	for status, body := range map[int]string{
		http.StatusInternalServerError:  "(\xb5/\xfd" + payload,
		http.StatusBadRequest:           "<html><body>" + payload + "</body></html>",
		http.StatusNonAuthoritativeInfo: payload,
	} {
		for operation, err := range listResponseErrors(t, status, body) {
			if err == nil || strings.Contains(err.Error(), payload) || !strings.Contains(err.Error(), http.StatusText(status)) {
				t.Errorf("%s returned %v, expected status %d without the body", operation, err, status)
			}
		}
	}
}

func TestS3ErrorOmitsTheBytesOfAMalformedResponse(t *testing.T) {
	const payload, chunkedHeader = "consignee", "Last-Modified: Mon, 02 Jan 2006 15:04:05 GMT\r\nTransfer-Encoding: chunked\r\n\r\n"
	for name, data := range map[string]string{
		"status line":         payload + "\r\n\r\n",
		"header":              "HTTP/1.1 200 OK\r\n" + payload + "\r\n\r\n",
		"trailer":             "HTTP/1.1 200 OK\r\n" + chunkedHeader + "0\r\n" + payload + "\r\n\r\n",
		"trailer of an error": "HTTP/1.1 400 Bad Request\r\n" + chunkedHeader + "0\r\n" + payload + "\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			errorsByOperation := listHandlerErrors(t, func(response http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				if connection, _, err := http.NewResponseController(response).Hijack(); err == nil {
					_, _ = io.WriteString(connection, data)
					_ = connection.Close()
				}
			})
			if err := errorsByOperation["ReadRange"]; !strings.Contains(fmt.Sprint(err), "malformed") {
				t.Errorf("ReadRange returned %v, expected a malformed response", err)
			}
			for operation, err := range errorsByOperation {
				if strings.Contains(fmt.Sprint(err), payload) {
					t.Errorf("%s returned %v, which has the payload", operation, err)
				}
			}
		})
	}
}

func TestS3ErrorOmitsAnObjectThatReplacesADocument(t *testing.T) {
	const payload = "consignee"
	for _, format := range []string{`{"c":"Smith&%s Sons"}`, `<a><%s></a>`, `<?xml version="1.0" encoding="%s"?><a/>`, `<%s/>`} {
		body := fmt.Sprintf(format, payload)
		errorsByOperation := listResponseErrors(t, http.StatusOK, body)
		if errorsByOperation["CheckDeletion"] == nil {
			t.Errorf("CheckDeletion accepted the response %s", body)
		}
		for operation, err := range errorsByOperation {
			if strings.Contains(fmt.Sprint(err), payload) {
				t.Errorf("%s returned %v, which has the payload", operation, err)
			}
		}
	}
}

func TestS3ErrorKeepsTheMessageOfAnErrorDocument(t *testing.T) {
	const message = "The bucket is over its quota."
	for operation, err := range listResponseErrors(t, http.StatusBadRequest, "<Error><Code>QuotaExceeded</Code><Message>"+message+"</Message></Error>") {
		if err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("%s returned %v, expected the store's message", operation, err)
		}
	}
}
