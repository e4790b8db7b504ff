package ingest

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	// MaxRequestEntries limits the entries of one request, and the results of one response frame.
	MaxRequestEntries = 10000
	// firstRequestTimeout ends a stream that names no shard.
	firstRequestTimeout = 10 * time.Minute
	// writeTimeout ends a stream whose client does not read its results.
	writeTimeout = 10 * time.Second
)

// ServeStream answers the requests of one append stream. findQueue resolves the shard that the
// first request names.
func ServeStream(conn *transport.Conn, findQueue func(shard string) (*Queue, error)) error {
	var request api.AppendRequest
	if err := conn.SetReadDeadline(time.Now().Add(firstRequestTimeout)); err != nil {
		return err
	}
	if err := readRequest(conn, &request); err != nil {
		return err
	}
	if err := conn.SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	shard := request.Shard
	queue, err := findQueue(shard)
	if err != nil {
		return err
	}
	stream := &responseStream{conn: conn}
	source := newWriter(queue, stream.writeResults)
	for {
		source.admit(&request)
		source.waitUntilBelow(maxWriterBytes)
		err := readRequest(conn, &request)
		if err == nil && request.Shard != "" && request.Shard != shard {
			err = entry.Errorf(entry.CodeInvalidArgument, "this append stream serves shard %s; open another for %.80q", shard, request.Shard)
		}
		if err != nil {
			// The client learns the outcomes of its earlier requests before the stream ends.
			source.waitUntilBelow(0)
			return err
		}
	}
}

// readRequest counts the entries before it decodes them, because a frame of millions of empty
// entries would decode to many times its size.
func readRequest(conn *transport.Conn, request *api.AppendRequest) error {
	frameType, payload, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	if frameType != transport.FrameAppendRequest {
		return entry.Errorf(entry.CodeMalformedFrame, "received a frame of type %d, expected type %d", frameType, transport.FrameAppendRequest)
	}
	const maxOtherFields = 2
	for rest, fieldCount := payload, 0; len(rest) > 0; fieldCount++ {
		if fieldCount == MaxRequestEntries+maxOtherFields {
			return newRequestTooLongError()
		}
		_, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			break
		}
		rest = rest[length:]
	}
	return transport.DecodeFrame(payload, request)
}

func newRequestTooLongError() *entry.Error {
	return entry.Errorf(entry.CodeLimitExceeded, "an append request has more than %d entries; split it", MaxRequestEntries)
}

// responseStream writes the results of one append stream.
type responseStream struct {
	conn          *transport.Conn
	deadlineSetAt time.Time
}

func (s *responseStream) writeResults(results []*api.AppendResult) {
	var err error
	// Moving the deadline costs a timer update, so it is not done for every response.
	if now := time.Now(); now.Sub(s.deadlineSetAt) > writeTimeout/2 {
		s.deadlineSetAt = now
		err = s.conn.SetWriteDeadline(now.Add(writeTimeout))
	}
	for chunk := range slices.Chunk(results, MaxRequestEntries) {
		if err == nil {
			err = s.conn.WriteMessage(transport.FrameAppendResponse, &api.AppendResponse{Results: chunk})
		}
	}
	if err != nil {
		s.conn.Close()
	}
}

// Append answers one Connect request, with the results in the order of its entries.
func (q *Queue) Append(ctx context.Context, request *api.AppendRequest) (*api.AppendResponse, error) {
	if len(request.Entries) > MaxRequestEntries {
		return nil, newRequestTooLongError()
	}
	response := &api.AppendResponse{Results: make([]*api.AppendResult, len(request.Entries))}
	if len(request.Entries) == 0 {
		return response, nil
	}
	done, remainingCount := make(chan struct{}), len(request.Entries)
	newWriter(q, func(results []*api.AppendResult) {
		for _, result := range results {
			response.Results[result.Id-request.FirstId] = result
		}
		if remainingCount -= len(results); remainingCount == 0 {
			close(done)
		}
	}).admit(request)
	select {
	case <-done:
		return response, nil
	case <-ctx.Done():
		return nil, entry.Errorf(entry.CodeOutcomeUnknown, "the request ended before shard %s answered: %v; send the same entries again", q.name, ctx.Err())
	}
}
