package transport

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
)

// An append stream may begin with GetWriterState calls, which saves the writer a second connection.
const (
	frameWriterStateRequest  FrameType = 30
	frameWriterStateResponse FrameType = 31
)

// FetchWriterState makes such a call on a new append stream. If ctx ends first, it closes the stream.
func (c *Conn) FetchWriterState(ctx context.Context, request *connect.Request[api.GetWriterStateRequest]) (*connect.Response[api.GetWriterStateResponse], error) {
	defer context.AfterFunc(ctx, func() { c.Close() })()
	if err := c.WriteMessage(frameWriterStateRequest, request.Msg); err != nil {
		return nil, err
	}
	var response api.GetWriterStateResponse
	return connect.NewResponse(&response), c.ReadMessage(frameWriterStateResponse, &response)
}

// ServeWriterState answers those calls, and returns before the first other frame.
func (c *Conn) ServeWriterState(ctx context.Context, service apiconnect.AppendServiceHandler) error {
	const maxRequestBytes = 1 << 10
	for {
		if frameType, length, err := c.peekHeader(); err != nil || frameType != frameWriterStateRequest || length > maxRequestBytes {
			return err
		}
		var request api.GetWriterStateRequest
		if err := c.ReadMessage(frameWriterStateRequest, &request); err != nil {
			return err
		}
		response, err := service.GetWriterState(WithPeer(ctx, c.Peer), connect.NewRequest(&request))
		if err != nil {
			return err
		}
		timeout := time.AfterFunc(handshakeTimeout, func() { c.Close() })
		err = c.WriteMessage(frameWriterStateResponse, response.Msg)
		if timeout.Stop(); err != nil {
			return err
		}
	}
}
