package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
)

// A request is received and decoded before any permission check, so these limits apply to anyone
// who can connect.
const (
	// maxSmallRequestBytes limits the requests that carry no entries, heads, manifest or chunk.
	maxSmallRequestBytes = 64 << 10
	// maxRequestFields limits a large request, because an empty list element decodes to 12 times its size.
	maxRequestFields = 1 << 16
	// maxReceivingBytes limits the sum of the large requests that a server has not yet decoded.
	maxReceivingBytes = 16 * MaxMessageBytes
	// receiveTimeout bounds how long one large request takes a share of maxReceivingBytes.
	receiveTimeout = 2 * time.Minute
	// receiveRetryDelay is the retry hint of a request that maxReceivingBytes excludes.
	receiveRetryDelay = time.Second
)

// HandlerOptions belongs on every Connect handler. It limits requests, and sends a returned
// *entry.Error with its code. It declines gzip, with which a small request would evade the limits.
var HandlerOptions = connect.WithHandlerOptions(
	connect.WithCompression("gzip", nil, nil),
	connect.WithConditionalHandlerOptions(selectRequestLimits),
	connect.WithInterceptors(connect.UnaryInterceptorFunc(releaseDecodedBody), newErrorInterceptor(encodeConnectError)),
)

func selectRequestLimits(spec connect.Spec) []connect.HandlerOption {
	switch spec.Procedure {
	case apiconnect.AppendServiceAppendProcedure, apiconnect.AdminServiceRecoverProcedure,
		apiconnect.SnapshotServicePutManifestProcedure, apiconnect.SnapshotServicePutChunkProcedure:
		unmarshalJSON := protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal
		return []connect.HandlerOption{
			connect.WithReadMaxBytes(MaxMessageBytes),
			connect.WithCodec(boundedCodec{"proto", proto.Marshal, proto.Unmarshal, countBinaryFields}),
			connect.WithCodec(boundedCodec{"json", protojson.Marshal, unmarshalJSON, countJSONFields}),
			connect.WithCodec(boundedCodec{"json; charset=utf-8", protojson.Marshal, unmarshalJSON, countJSONFields}),
		}
	default:
		return []connect.HandlerOption{connect.WithReadMaxBytes(maxSmallRequestBytes)}
	}
}

// boundedCodec is a connect.Codec that refuses more than maxRequestFields fields before it decodes
// any. It is for requests without nested messages.
type boundedCodec struct {
	name        string
	marshal     func(proto.Message) ([]byte, error)
	unmarshal   func([]byte, proto.Message) error
	countFields func([]byte) int
}

func (c boundedCodec) Name() string { return c.name }

func (c boundedCodec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

func (c boundedCodec) Unmarshal(data []byte, message any) error {
	if count := c.countFields(data); count > maxRequestFields {
		return fmt.Errorf("the request has %d fields and list elements, the maximum is %d", count, maxRequestFields)
	}
	return c.unmarshal(data, message.(proto.Message))
}

// countBinaryFields stops at a malformed field, as decoding does.
func countBinaryFields(data []byte) (count int) {
	for ; len(data) > 0; count++ {
		_, _, length := protowire.ConsumeField(data)
		if length < 0 {
			break
		}
		data = data[length:]
	}
	return count
}

// countJSONFields returns an upper bound, which is exact if no string has a comma. Base64 has none.
func countJSONFields(data []byte) int { return bytes.Count(data, []byte{','}) + 1 }

// budgetedBody is a request body whose bytes after maxSmallRequestBytes are charged to a server's
// budget as they arrive. It refuses instead of waiting, because an unread HTTP/2 stream would
// stall the others of its connection.
type budgetedBody struct {
	io.ReadCloser
	writer                  http.ResponseWriter
	budget                  *semaphore.Weighted
	readBytes, chargedBytes int64
}

type bodyContextKey struct{}

func (b *budgetedBody) Read(buffer []byte) (int, error) {
	length, err := b.ReadCloser.Read(buffer)
	if b.readBytes += int64(length); b.readBytes <= maxSmallRequestBytes || length == 0 {
		return length, err
	}
	if b.chargedBytes == 0 && err == nil {
		err = http.NewResponseController(b.writer).SetReadDeadline(time.Now().Add(receiveTimeout))
	}
	if !b.budget.TryAcquire(int64(length)) {
		return 0, encodeConnectError(&entry.Error{
			Code: entry.CodeOverloaded, RetryAfter: receiveRetryDelay,
			Message: fmt.Sprintf("this server is already receiving %d bytes of large requests; send the request again", maxReceivingBytes),
		})
	}
	b.chargedBytes += int64(length)
	return length, err
}

func (b *budgetedBody) releaseBudget() {
	b.budget.Release(b.chargedBytes)
	b.chargedBytes = 0
}

// limitBodies bounds the memory of the request bodies that handler is reading.
func limitBodies(handler http.Handler) http.Handler {
	budget := semaphore.NewWeighted(maxReceivingBytes)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := &budgetedBody{ReadCloser: request.Body, writer: writer, budget: budget}
		defer body.releaseBudget()
		request = request.WithContext(context.WithValue(request.Context(), bodyContextKey{}, body))
		request.Body = body
		handler.ServeHTTP(writer, request)
	})
}

// releaseDecodedBody keeps a call that waits, such as an append without a majority, from excluding others.
func releaseDecodedBody(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if body, found := ctx.Value(bodyContextKey{}).(*budgetedBody); found {
			body.releaseBudget()
		}
		return next(ctx, request)
	}
}
