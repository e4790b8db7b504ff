package transport

import (
	"context"

	"connectrpc.com/connect"
)

// ServeStream runs the handler of a server-streaming call, and encodes its error. Between two calls of
// send, the call holds no bytes of the caller's budget, and no deadline runs.
func ServeStream[Message any](ctx context.Context, stream *connect.ServerStream[Message], handler func(send func(*Message) error) error) error {
	stopAccounting := func() {
		if e, found := ctx.Value(exchangeContextKey{}).(*exchange); found {
			e.request.StopDeadline()
			e.sending.Release()
			e.sending = nil
		}
	}
	stopAccounting()
	err := handler(func(message *Message) error {
		defer stopAccounting()
		return stream.Send(message)
	})
	if err != nil {
		return encodeConnectError(err)
	}
	return nil
}

// GetStreamError returns the error that ended stream, decoded like that of a unary call.
func GetStreamError[Message any](stream *connect.ServerStreamForClient[Message]) error {
	return decodeConnectError(stream.Err())
}
