package promises

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/klauspost/compress/zstd"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const bucketName = "history"

// objectStore is an S3 bucket in memory, which each node reaches at its own address.
type objectStore struct {
	t       *testing.T
	backend *s3mem.Backend
	handler http.Handler
	// interceptor, if set, handles each request for a segment's objects.
	interceptor atomic.Pointer[func(storeRequest)]
}

// storeRequest is a node's request, and its response so far.
type storeRequest struct {
	nodeName string
	// operation is put, read, list or delete. It is multipart for the requests of an upload other than the one that creates its object.
	operation string
	response  *httptest.ResponseRecorder
	// execute makes the store handle the request.
	execute func()
}

func newObjectStore(t *testing.T) *objectStore {
	backend := s3mem.New()
	testutil.RequireNoError(t, backend.CreateBucket(bucketName))
	testutil.Must(backend.PutObject(bucketName, "country/nl", nil, strings.NewReader(""), 0, nil))
	return &objectStore{t: t, backend: backend, handler: gofakes3.New(backend).Server()}
}

func (s *objectStore) setInterceptor(intercept func(storeRequest)) {
	if s.interceptor.Store(nil); intercept != nil {
		s.interceptor.Store(&intercept)
	}
}

func classifyRequest(request *http.Request) string {
	switch query := request.URL.Query(); {
	case strings.HasPrefix(query.Get("prefix"), "shards/") && !query.Has("uploads"):
		return "list"
	case request.Method == http.MethodPost && query.Has("uploadId"):
		return "put"
	case query.Has("uploadId") || request.Method == http.MethodPost && query.Has("uploads") || strings.Contains(request.URL.Path, "/uploads/shards/"):
		return "multipart"
	case strings.Contains(request.URL.Path, "/shards/"):
		return map[string]string{http.MethodPut: "put", http.MethodGet: "read", http.MethodDelete: "delete"}[request.Method]
	}
	return ""
}

// addEndpoint returns a node's object_store.
func (s *objectStore) addEndpoint(nodeName string) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The whole request has arrived, so it can take effect after its sender's death.
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		response := httptest.NewRecorder()
		intercepted := storeRequest{nodeName, classifyRequest(request), response, func() { s.handler.ServeHTTP(response, request) }}
		if intercept := s.interceptor.Load(); intercept != nil && intercepted.operation != "" {
			(*intercept)(intercepted)
		} else {
			intercepted.execute()
		}
		for name, values := range response.Header() {
			writer.Header()[name] = values
		}
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(response.Body.Bytes()) // The node may be dead.
	}))
	s.t.Cleanup(server.Close)
	return "s3://" + bucketName + "?endpoint=" + server.URL
}

// listObjects returns the names that contain part, in order, without the markers of uploads.
func (s *objectStore) listObjects(part string) (names []string) {
	for _, object := range testutil.Must(s.backend.ListBucket(bucketName, nil, gofakes3.ListBucketPage{})).Contents {
		names = append(names, object.Key)
	}
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, part) || strings.HasPrefix(name, "uploads/") })
}

// readObject returns nil for a missing object.
func (s *objectStore) readObject(name string) []byte {
	object, err := s.backend.GetObject(bucketName, name, nil)
	if err != nil {
		return nil
	}
	return testutil.Must(io.ReadAll(object.Contents))
}

// decompressObjects returns a new directory with the records of every object.
func (s *objectStore) decompressObjects() string {
	directory := s.t.TempDir()
	for _, name := range s.listObjects("shards/") {
		decoder := testutil.Must(zstd.NewReader(bytes.NewReader(s.readObject(name)), zstd.WithDecoderConcurrency(1)))
		content, _ := io.ReadAll(decoder) // It fails at the object's directory.
		decoder.Close()
		testutil.RequireNoError(s.t, os.WriteFile(filepath.Join(directory, filepath.Base(name)), content, 0o600))
	}
	return directory
}
