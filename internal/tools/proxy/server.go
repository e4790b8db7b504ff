// Package proxy lets a program on the same machine use a signing key over plain HTTP.
package proxy

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
)

const (
	// TransferTimeout bounds the receipt of a request, and each write of a response.
	TransferTimeout = time.Minute
	headerTimeout   = 5 * time.Second
	shutdownTimeout = 5 * time.Second
	maxHeaderBytes  = 16 << 10
)

// Server accepts requests from those who can read the token in its state directory.
type Server struct {
	// URL is the base of all requests.
	URL           string
	authorization []byte
	listener      net.Listener
	lock          *os.File
}

// Listen locks stateDirectory and writes the files "url" and "token" to it. Each start has a new
// token, because another user may have listened on the port and received the last one.
func Listen(address, stateDirectory string) (*Server, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil || !resolved.IP.IsLoopback() {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "address %q is not a loopback address such as 127.0.0.1:7600; the proxy has no TLS", address)
	}
	if err := fileutil.CreateDirectory(stateDirectory); err != nil {
		return nil, err
	}
	token := rand.Text()
	server := &Server{authorization: []byte("Bearer " + token)}
	if server.lock, err = fileutil.Lock(filepath.Join(stateDirectory, "lock")); err != nil {
		return nil, err
	}
	if server.listener, err = net.ListenTCP("tcp", resolved); err != nil {
		return nil, errors.Join(err, server.lock.Close())
	}
	server.URL = "http://" + server.listener.Addr().String()
	if err := cmp.Or(
		replaceStateFile(filepath.Join(stateDirectory, "token"), token),
		replaceStateFile(filepath.Join(stateDirectory, "url"), server.URL),
	); err != nil {
		server.Close()
		return nil, err
	}
	return server, nil
}

// replaceStateFile replaces a file of the previous start atomically, or on a full disk after freeing its space.
func replaceStateFile(path, content string) error {
	err := fileutil.WriteFile(path, []byte(content), 0o600)
	if err != nil && os.Remove(path) == nil {
		err = fileutil.WriteFile(path, []byte(content), 0o600)
	}
	return err
}

// Close releases the port and the state directory.
func (s *Server) Close() {
	s.listener.Close()
	s.lock.Close()
}

// Serve passes authorized requests to handler until ctx ends.
func (s *Server) Serve(ctx context.Context, handler http.Handler) error {
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			writer.Header().Set("X-Content-Type-Options", "nosniff")
			if err := s.authorizeRequest(request); err != nil {
				writer.Header().Set("Connection", "close")
				WriteJSON(writer, err.Code, err)
				return
			}
			handler.ServeHTTP(writer, request)
		}),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: headerTimeout, ReadTimeout: TransferTimeout, MaxHeaderBytes: maxHeaderBytes,
	}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(s.listener) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownCtx) != nil {
		return server.Close()
	}
	return nil
}

func (s *Server) authorizeRequest(request *http.Request) *entry.Error {
	if request.Header.Get("Origin") != "" || request.Header.Get("Sec-Fetch-Site") != "" {
		return entry.Errorf(entry.CodePermissionDenied, "the proxy answers no request from a browser")
	}
	if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), s.authorization) != 1 {
		return entry.Errorf(entry.CodeUnauthenticated, `send "Authorization: Bearer TOKEN" with the file "token" of the state directory, which changes at each start`)
	}
	return nil
}

// WriteJSON responds with value, under the HTTP status of code. An empty code is a success.
func WriteJSON(writer http.ResponseWriter, code entry.Code, value any) {
	writer.WriteHeader(getHTTPStatus(code))
	_ = json.NewEncoder(writer).Encode(value) // It fails only if the caller has left.
}

func getHTTPStatus(code entry.Code) int {
	switch code {
	case "":
		return http.StatusOK
	case entry.CodeInvalidArgument, entry.CodeMalformedEntry:
		return http.StatusBadRequest
	case entry.CodeUnauthenticated:
		return http.StatusUnauthorized
	case entry.CodeNotFound, entry.CodeUnknownShard, entry.CodeUnknownCountry:
		return http.StatusNotFound
	case entry.CodeAlreadyExists:
		return http.StatusConflict
	case entry.CodeConditionFailed:
		return http.StatusPreconditionFailed
	case entry.CodeEntryTooLarge:
		return http.StatusRequestEntityTooLarge
	case entry.CodeOutcomeUnknown, entry.CodePositionNotReached, entry.CodeCanceled, entry.CodeClosed:
		return http.StatusServiceUnavailable
	}
	if code.IsIntegrityFailure() {
		return http.StatusBadGateway
	} else if retry.IsRetriable(code) {
		return http.StatusServiceUnavailable
	}
	return http.StatusForbidden
}
