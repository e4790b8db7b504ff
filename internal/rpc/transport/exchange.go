package transport

import (
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/budget"
)

const (
	// maxUnchargedBytes is the size up to which a body, in either direction, counts only as part of its request.
	maxUnchargedBytes = 4 << 10
	// requestCopyCount is the ratio of a body's memory to its size, since its buffer grows by doubling.
	requestCopyCount = 2
	// responseCopyCount is the ratio of a response's memory to its encoding: the message, and a grown buffer.
	responseCopyCount = 3
	// reservedResponseBytes stands for a large response until its size is known.
	reservedResponseBytes = 8 << 20
)

// exchange is the accounting of one HTTP request, and its http.ResponseWriter. Only the handler's goroutine uses it.
type exchange struct {
	http.ResponseWriter
	caller *caller
	// receiving and sending are nil until a body exceeds maxUnchargedBytes.
	request, receiving, sending *budget.Lease
	receivedBytes               int
}

type exchangeContextKey struct{}

// serveExchange runs handler within the caller's share of the budgets.
func serveExchange(handler http.Handler, from *caller, writer http.ResponseWriter, request *http.Request) {
	from.refreshClass()
	e := &exchange{ResponseWriter: writer, caller: from, request: from.newLease(from.budgets.requests, receiveDeadline)}
	defer e.releaseLeases()
	switch err := e.request.TryAcquire(1); {
	case err == nil:
		if refusal := from.server.LevelGate.admitPeer(GetPeer(request.Context())); refusal != nil {
			_ = connect.NewErrorWriter().Write(writer, request, encodeConnectError(refusal)) // The caller may have left.
			break
		}
		request = request.WithContext(context.WithValue(request.Context(), exchangeContextKey{}, e))
		request.Body = exchangeBody{request.Body, e}
		handler.ServeHTTP(e, request)
	case from.isAnonymous():
		// An unread refusal would hold as much as the request.
		from.closeConnection()
		return
	default:
		_ = connect.NewErrorWriter().Write(writer, request, encodeConnectError(err)) // The caller may have left.
	}
	// net/http sends its buffer after the leases are released. These calls fail only on a closed connection.
	controller := http.NewResponseController(writer)
	_ = controller.SetWriteDeadline(time.Now().Add(receiveDeadline.Timeout))
	if from.isAnonymous() {
		e.request.RestartDeadline()
		_ = controller.Flush()
	}
}

func (e *exchange) releaseLeases() {
	e.request.Release()
	e.receiving.Release()
	e.sending.Release()
}

// ReserveResponse waits until the caller's share has room for a large response. A handler calls it
// once, after its other waits and before it reads what it will send.
func ReserveResponse(ctx context.Context) error {
	e, found := ctx.Value(exchangeContextKey{}).(*exchange)
	if !found || e.sending != nil {
		return nil
	}
	e.sending = e.caller.newSendLease()
	return e.sending.Acquire(ctx, reservedResponseBytes)
}

// Write implements http.ResponseWriter.
func (e *exchange) Write(data []byte) (sentCount int, err error) {
	if e.sending == nil && len(data) > maxUnchargedBytes {
		e.sending = e.caller.newSendLease()
	}
	// A short write keeps the reservation, since it may be the prefix of a large gRPC message.
	if len(data) > maxUnchargedBytes {
		e.sending.SetAmount(responseCopyCount * int64(len(data)))
	}
	e.extendDeadlines(e.sending, 0)
	for chunk := range slices.Chunk(data, flushBytes) {
		count, err := e.ResponseWriter.Write(chunk)
		if sentCount += count; err != nil {
			return sentCount, err
		}
		e.extendDeadlines(e.sending, count)
	}
	return sentCount, nil
}

func (e *exchange) extendDeadlines(transfer *budget.Lease, byteCount int) {
	e.caller.bodyBytes.Add(int64(byteCount))
	e.request.ExtendDeadline(byteCount)
	transfer.ExtendDeadline(byteCount)
}

// Flush implements http.Flusher, which gRPC needs.
func (e *exchange) Flush() {
	e.extendDeadlines(e.sending, 0)
	_ = http.NewResponseController(e.ResponseWriter).Flush() // The next Write reports the error.
}

// Unwrap serves http.ResponseController.
func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

// exchangeBody charges a request's bytes as they arrive. It refuses instead of waiting, because an
// unread HTTP/2 stream would stall the others of its connection.
type exchangeBody struct {
	io.ReadCloser
	exchange *exchange
}

func (b exchangeBody) Read(buffer []byte) (int, error) {
	e := b.exchange
	e.extendDeadlines(e.receiving, 0)
	count, err := b.ReadCloser.Read(buffer)
	if e.receivedBytes += count; count > 0 && e.receivedBytes > maxUnchargedBytes {
		if e.receiving == nil {
			e.receiving = e.caller.newReceiveLease()
		}
		if refusal := e.receiving.TryAcquire(requestCopyCount * int64(count)); refusal != nil {
			return 0, encodeConnectError(refusal)
		}
	}
	if e.extendDeadlines(e.receiving, count); err != nil {
		e.request.StopDeadline()
		e.receiving.StopDeadline()
	}
	return count, err
}

// releaseDecodedBody keeps an append that waits for a majority from excluding other requests. Its
// entries count against the node's budget of pending appends instead.
func releaseDecodedBody(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if e, found := ctx.Value(exchangeContextKey{}).(*exchange); found && request.Spec().Procedure == apiconnect.AppendServiceAppendProcedure {
			e.receiving.Release()
		}
		return next(ctx, request)
	}
}
