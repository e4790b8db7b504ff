package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/budget"
)

const (
	// errorWriteTimeout bounds the delivery of a stream's final error frame.
	errorWriteTimeout = time.Second
	maxHeaderBytes    = 16 << 10
	// maxHTTP2FrameBytes is small because a connection allocates a frame's declared length.
	maxHTTP2FrameBytes = 64 << 10
)

// StreamHandler serves one framed stream. The server sends a returned
// *entry.Error to the peer, and then closes conn. On shutdown it cancels ctx and closes conn.
type StreamHandler func(ctx context.Context, conn *Conn) error

// Server serves HTTP and framed streams on one TLS port. It asks every client
// for a certificate and accepts any or none: handlers decide from the Peer.
type Server struct {
	// GetCertificate returns the server's certificate for each handshake.
	GetCertificate func() *tls.Certificate
	// IsSelfSigned means that this certificate names no host, so each client gets one for the host that it dialed.
	IsSelfSigned bool
	// Handler serves HTTP/1.1 and HTTP/2 requests. GetPeer works on their contexts.
	Handler http.Handler
	// Streams holds the handler of each framed protocol.
	Streams map[Protocol]StreamHandler
	// Classify selects the share of Budgets for a caller that has presented a key. If it is nil,
	// every such caller is ClassGranted.
	Classify func(Peer) Class
	// Budgets defaults to those for the process's limit on open files.
	Budgets *Budgets
	// LevelGate, if set, checks the feature level of each stream and request.
	LevelGate *LevelGate
	// Logger receives failed handshakes at debug level. Nil selects slog.Default.
	Logger *slog.Logger
}

// Serve accepts TCP connections from listener until ctx is cancelled, and then
// returns nil once every stream handler has returned. It closes listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	serveContext, cancel := context.WithCancel(ctx)
	defer cancel()
	run := s.newRun(serveContext, listener)
	context.AfterFunc(serveContext, func() { _ = listener.Close() })
	// It fails only when serveContext ends.
	goroutines.Go(func() { _ = run.newHTTPServer().Serve(run.httpListener) })
	goroutines.Go(func() { budget.EnforceDeadlines(serveContext, run.budgets.ListPools()...) })
	for sockets := newSocketListener(listener, run.budgets.handshakes); ; {
		accepted, err := sockets.acceptSocket(serveContext)
		if err != nil && ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		goroutines.Go(func() { run.serveSocket(accepted) })
	}
}

// serverRun is the state of one call of Server.Serve.
type serverRun struct {
	*Server
	ctx          context.Context
	logger       *slog.Logger
	budgets      *Budgets
	tlsConfig    *tls.Config
	handlers     map[Protocol]StreamHandler
	httpListener channelListener
}

func (s *Server) newRun(ctx context.Context, listener net.Listener) *serverRun {
	run := &serverRun{
		Server: s, ctx: ctx, logger: cmp.Or(s.Logger, slog.Default()), budgets: cmp.Or(s.Budgets, NewBudgets(budget.GetDescriptorLimit())),
		handlers: map[Protocol]StreamHandler{}, httpListener: channelListener{listener, ctx, make(chan net.Conn)},
		tlsConfig: &tls.Config{
			MinVersion:                  tls.VersionTLS13,
			GetCertificate:              s.handleClientHello,
			ClientAuth:                  tls.RequestClientCert,
			SessionTicketsDisabled:      true,
			DynamicRecordSizingDisabled: true,
		},
	}
	for protocol, handler := range s.Streams {
		for _, name := range protocol.listVersions() {
			run.tlsConfig.NextProtos = append(run.tlsConfig.NextProtos, name)
			run.handlers[Protocol(name)] = protocol.selectHandler(Protocol(name), handler)
		}
	}
	run.tlsConfig.NextProtos = append(run.tlsConfig.NextProtos, "h2", "http/1.1")
	return run
}

// handleClientHello records the caller's stated feature level, since only the hello has its ALPN names.
func (s *Server) handleClientHello(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	hello.Conn.(*socket).caller.peer.FeatureLevel = findStatedLevel(hello.SupportedProtos)
	return s.selectCertificate(hello)
}

func (r *serverRun) newHTTPServer() *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	return &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			serveExchange(r.Handler, GetPeer(request.Context()).caller, writer, applyLevelHeader(request))
		}),
		Protocols:   &protocols,
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: 1000, WriteByteTimeout: idleTimeout, MaxReadFrameSize: maxHTTP2FrameBytes},
		BaseContext: func(net.Listener) context.Context { return r.ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return WithPeer(ctx, conn.(*tls.Conn).NetConn().(*socket).caller.peer)
		},
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       2 * idleTimeout,
		ErrorLog:          slog.NewLogLogger(r.logger.Handler(), slog.LevelDebug),
	}
}

// serveSocket completes the handshake, and then serves a framed stream or passes the connection to net/http.
func (r *serverRun) serveSocket(accepted *socket) {
	from := &caller{server: r.Server, budgets: r.budgets, socket: accepted}
	from.ctx, from.cancel = context.WithCancel(r.ctx)
	accepted.caller = from
	context.AfterFunc(from.ctx, from.closeConnection)
	conn := tls.Server(accepted, r.tlsConfig)
	err := cmp.Or(conn.SetDeadline(time.Now().Add(handshakeTimeout)), conn.Handshake(), conn.SetDeadline(time.Time{}))
	gate := accepted.handshake.Swap(nil)
	// A connection counts as a handshake until it has a lease of its own, or has been refused.
	defer gate.lease.Release()
	if err != nil {
		r.logger.Debug("TLS handshake failed", "address", conn.RemoteAddr(), "error", err)
		if header, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext && header.Conn != nil {
			_, _ = io.WriteString(accepted, "HTTP/1.0 400 Bad Request\r\n\r\nThis port needs TLS 1.3; use https://.\n") // The connection closes next.
		}
		from.closeConnection()
		return
	}
	state := conn.ConnectionState()
	handler := r.handlers[Protocol(state.NegotiatedProtocol)]
	statedLevel := from.peer.FeatureLevel
	from.peer, from.isFramed = newPeer(&state, conn.RemoteAddr().String()), handler != nil
	from.peer.caller, from.peer.FeatureLevel = from, cmp.Or(statedLevel, getDefaultLevel(from.isFramed, state.PeerCertificates))
	refusal := from.setClass(from.classifyPeer())
	if refusal == nil {
		gate.lease.Release()
	} else {
		handler = func(context.Context, *Conn) error { return refusal }
	}
	if from.isFramed {
		serveStream(r.ctx, conn, from, handler)
	} else if refusal != nil || !r.httpListener.passConnection(conn) {
		from.closeConnection()
	}
}

func serveStream(ctx context.Context, tlsConn *tls.Conn, from *caller, handler StreamHandler) {
	defer from.closeConnection()
	conn, err := newTLSStream(tlsConn)
	if err != nil {
		// The process is out of descriptors or memory. The peer sees the connection close.
		return
	}
	conn.Peer = from.peer
	defer conn.releaseUnsentBytes()
	defer conn.Close()
	// A Close during the move to the poller has missed the new descriptor.
	if from.ctx.Err() != nil {
		return
	}
	if err = from.server.LevelGate.admitPeer(from.peer); err == nil {
		defer from.server.LevelGate.releaseStream(from.peer)
		err = handler(ctx, conn)
	} else if Protocol(tlsConn.ConnectionState().NegotiatedProtocol) == ProtocolTail {
		// A subscriber and its view stop only for this code. After any other they reconnect without a message.
		err = entry.Errorf(entry.CodePermissionDenied, "%v", err)
	}
	var coded *entry.Error
	if errors.As(err, &coded) && conn.SetWriteDeadline(time.Now().Add(errorWriteTimeout)) == nil {
		// The connection closes next, so a failed write leaves nothing to do.
		_ = conn.WriteError(coded)
	}
}
