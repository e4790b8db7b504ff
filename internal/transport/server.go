package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// errorWriteTimeout bounds the delivery of a stream's final error frame.
const errorWriteTimeout = time.Second

// StreamHandler serves one framed stream. The server sends a returned
// *entry.Error to the peer, and then closes conn. On shutdown it cancels ctx and closes conn.
type StreamHandler func(ctx context.Context, conn *Conn) error

// Server serves HTTP and framed streams on one TLS port. It asks every client
// for a certificate and accepts any or none: handlers decide from the Peer.
type Server struct {
	// GetCertificate returns the server's certificate for each handshake.
	GetCertificate func() *tls.Certificate
	// Handler serves HTTP/1.1 and HTTP/2 requests. GetPeer works on their contexts.
	Handler http.Handler
	// Streams holds the handler of each framed protocol.
	Streams map[Protocol]StreamHandler
	// Logger receives failed handshakes at debug level. Nil selects slog.Default.
	Logger *slog.Logger
}

// Serve accepts TCP connections from listener until ctx is cancelled, and then
// returns nil once every stream handler has returned. It closes listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Every stream handler holds streamLock for reading, so taking it waits for them all.
	var streamLock sync.RWMutex
	server := s.newHTTPServer(ctx)
	for protocol, handler := range s.Streams {
		server.TLSConfig.NextProtos = append(server.TLSConfig.NextProtos, string(protocol))
		server.TLSNextProto[string(protocol)] = func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			streamLock.RLock()
			defer streamLock.RUnlock()
			if ctx.Err() == nil {
				serveStream(ctx, conn, handler)
			}
		}
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	err := server.ServeTLS(newSocketListener(listener), "", "")
	cancel()
	streamLock.Lock()
	defer streamLock.Unlock()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

func (s *Server) newHTTPServer(ctx context.Context) *http.Server {
	logger := s.Logger
	if logger == nil {
		logger = slog.Default()
	}
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	return &http.Server{
		Handler: limitBodies(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			peer := newPeer(request.TLS, request.RemoteAddr)
			s.Handler.ServeHTTP(writer, request.WithContext(WithPeer(request.Context(), peer)))
		})),
		Protocols:    &protocols,
		HTTP2:        &http.HTTP2Config{MaxConcurrentStreams: 1000, WriteByteTimeout: idleTimeout},
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){},
		TLSConfig: &tls.Config{
			MinVersion:                  tls.VersionTLS13,
			GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.GetCertificate(), nil },
			ClientAuth:                  tls.RequestClientCert,
			SessionTicketsDisabled:      true,
			DynamicRecordSizingDisabled: true,
		},
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       2 * idleTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}

func serveStream(ctx context.Context, tlsConn *tls.Conn, handler StreamHandler) {
	conn, err := newTLSStream(tlsConn)
	if err != nil {
		// The process is out of descriptors or memory. The peer sees the connection close.
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var coded *entry.Error
	if err := handler(ctx, conn); errors.As(err, &coded) && conn.SetWriteDeadline(time.Now().Add(errorWriteTimeout)) == nil {
		// The connection closes next, so a failed write leaves nothing to do.
		_ = conn.WriteError(coded)
	}
}
