package transport

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
)

// A request is received and decoded before any permission check, so these limits apply to anyone
// who can connect.
const (
	// maxSmallRequestBytes limits the requests that carry no entries, keys, heads, manifest or chunk.
	maxSmallRequestBytes = 64 << 10
	// maxRequestFields limits a large request, because an empty list element decodes to 12 times its size.
	maxRequestFields = 1 << 16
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
	case apiconnect.AppendServiceAppendProcedure, apiconnect.AdminServiceRecoverProcedure, apiconnect.AdminServicePlanRecoveryProcedure,
		apiconnect.SnapshotServicePutManifestProcedure, apiconnect.SnapshotServicePutChunkProcedure, apiconnect.PeerServiceFindLastEventsProcedure:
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
// any. It is for requests whose nested messages have no lists.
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
