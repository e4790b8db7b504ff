package transport

import (
	"context"
	"errors"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// EncodeError returns the wire form of err. An error without a code becomes
// "timeout" if a context ended, and "internal" otherwise.
func EncodeError(err error) *api.Error {
	var coded *entry.Error
	switch {
	case errors.As(err, &coded):
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		coded = entry.Errorf(entry.CodeTimeout, "%v", err)
	default:
		coded = entry.Errorf(entry.CodeInternal, "%v", err)
	}
	message := &api.Error{
		Code: string(coded.Code),
		// Protobuf strings must be UTF-8, and a message can quote a caller's bytes.
		Message:      strings.ToValidUTF8(coded.Message, "\uFFFD"),
		RetryAfterMs: uint32(coded.RetryAfter / time.Millisecond),
	}
	if coded.Code == entry.CodeConditionFailed {
		message.LastPosition = new(coded.LastPosition)
	}
	return message
}

// DecodeError is the inverse of EncodeError.
func DecodeError(message *api.Error) *entry.Error {
	return &entry.Error{
		Code:         entry.Code(message.GetCode()),
		Message:      message.GetMessage(),
		RetryAfter:   time.Duration(message.GetRetryAfterMs()) * time.Millisecond,
		LastPosition: message.GetLastPosition(),
	}
}

// connectCodes gives the status, for generic HTTP and gRPC clients, of each code
// that is not a failed precondition.
var connectCodes = map[entry.Code]connect.Code{
	entry.CodeMalformedEntry:     connect.CodeInvalidArgument,
	entry.CodeEntryTooLarge:      connect.CodeInvalidArgument,
	entry.CodeInvalidArgument:    connect.CodeInvalidArgument,
	entry.CodeUnauthenticated:    connect.CodeUnauthenticated,
	entry.CodePermissionDenied:   connect.CodePermissionDenied,
	entry.CodeNetworkNotAllowed:  connect.CodePermissionDenied,
	entry.CodeUnknownShard:       connect.CodeNotFound,
	entry.CodeWrongCountry:       connect.CodeNotFound,
	entry.CodeNotFound:           connect.CodeNotFound,
	entry.CodeAlreadyExists:      connect.CodeAlreadyExists,
	entry.CodeOverloaded:         connect.CodeResourceExhausted,
	entry.CodeLimitExceeded:      connect.CodeResourceExhausted,
	entry.CodeNotLeader:          connect.CodeUnavailable,
	entry.CodeNoQuorum:           connect.CodeUnavailable,
	entry.CodePortPending:        connect.CodeUnavailable,
	entry.CodeNotReady:           connect.CodeUnavailable,
	entry.CodeUnavailable:        connect.CodeUnavailable,
	entry.CodeRangeUnavailable:   connect.CodeUnavailable,
	entry.CodePositionNotReached: connect.CodeDeadlineExceeded,
	entry.CodeTimeout:            connect.CodeDeadlineExceeded,
	entry.CodeCorruptData:        connect.CodeDataLoss,
	entry.CodeInternal:           connect.CodeInternal,
}

func encodeConnectError(err error) error {
	message := EncodeError(err)
	status, found := connectCodes[entry.Code(message.Code)]
	if !found {
		status = connect.CodeFailedPrecondition
	}
	connectError := connect.NewError(status, DecodeError(message))
	if detail, err := connect.NewErrorDetail(message); err == nil {
		connectError.AddDetail(detail)
	}
	return connectError
}

// decodeConnectError returns the *entry.Error that a server attached to err, or else err.
func decodeConnectError(err error) error {
	var connectError *connect.Error
	if !errors.As(err, &connectError) {
		return err
	}
	for _, detail := range connectError.Details() {
		value, _ := detail.Value()
		if message, ok := value.(*api.Error); ok {
			return DecodeError(message)
		}
	}
	return err
}

func newErrorInterceptor(convert func(error) error) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if err != nil {
				return nil, convert(err)
			}
			return response, nil
		}
	}
}

// ClientOptions belongs on every Connect client. It limits responses, and turns
// a server's coded error into an *entry.Error; any other error is a transport
// failure. It declines gzip, which costs more than the records' signatures.
var ClientOptions = connect.WithClientOptions(
	connect.WithReadMaxBytes(MaxMessageBytes),
	connect.WithAcceptCompression("gzip", nil, nil),
	connect.WithInterceptors(newErrorInterceptor(decodeConnectError)),
)
