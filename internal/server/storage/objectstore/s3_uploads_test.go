package objectstore

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// MinIO takes the prefix of ListMultipartUploads for a whole key.
func TestUploadIsAbortedOnAServerThatListsUploadsOnlyByKey(t *testing.T) {
	testutil.SkipIfShort(t)
	handler := gofakes3.New(s3mem.New()).Server()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); request.Method == http.MethodGet && query.Has("uploads") && query.Get("prefix") != "archive/a/object" {
			_, _ = io.WriteString(response, "<ListMultipartUploadsResult/>")
			return
		}
		handler.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	t.Setenv("CHAINLOG_TEST_S3_ENDPOINT", server.URL)
	bucket, content := createS3Bucket(t), make([]byte, partBytes+1000)

	var abortErr error
	err := putBytes(t, bucket, "a/object", content, func() error {
		abortErr = bucket.AbortUploads(t.Context(), "a/")
		return nil
	})
	testutil.RequireNoError(t, abortErr)
	if listed := testutil.Must(bucket.List(t.Context(), "")); err == nil || len(listed) > 0 {
		t.Fatalf("the aborted upload returned %v and left %v", err, listed)
	}
	testutil.RequireNoError(t, putBytes(t, bucket, "a/object", content, nil))
	if listed := testutil.Must(bucket.List(t.Context(), "")); len(listed) != 1 {
		t.Fatalf("the completed upload left %v, expected only a/object", listed)
	}
}

// interceptingTransport is called before each request is sent.
type interceptingTransport func(*http.Request)

func (intercept interceptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	intercept(request)
	return http.DefaultTransport.RoundTrip(request)
}

func TestRequestThatArrivesAfterTheAbortCreatesNoObject(t *testing.T) {
	bucket := createS3Bucket(t)
	address := testutil.Must(url.Parse("s3://" + bucket.bucket + "/archive?endpoint=" + bucket.client.EndpointURL().String()))
	delayedBucket := testutil.Must(newS3Bucket(address, interceptingTransport(func(request *http.Request) {
		isSinglePut := request.Method == http.MethodPut && request.URL.RawQuery == ""
		isCompletion := request.Method == http.MethodPost && request.URL.Query().Has("uploadId")
		if strings.HasSuffix(request.URL.Path, "/archive/a/object") && (isSinglePut || isCompletion) {
			testutil.RequireNoError(t, bucket.AbortUploads(t.Context(), "a/"))
		}
	})))
	err := putBytes(t, delayedBucket, "a/object", []byte("erased content"), nil)
	if listed := testutil.Must(bucket.List(t.Context(), "")); !errors.Is(err, ErrUploadAborted) || len(listed) > 0 {
		t.Fatalf("the aborted upload returned %v and left %v", err, listed)
	}
}
