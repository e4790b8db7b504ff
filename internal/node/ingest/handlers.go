package ingest

import (
	"cmp"
	"context"
	"io"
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
	// maxUnreservedBytes is the largest request that is received without a share of the budget, so
	// that slow senders of large requests never delay a small one.
	maxUnreservedBytes = transport.MaxPolledBytes
	// transferTimeout ends a stream whose client does not read its results. A large request has
	// that long to arrive, plus its time at minBytesPerSecond.
	transferTimeout   = 10 * time.Second
	minBytesPerSecond = 64 << 10
)

// ServeStream answers the requests of one append stream. findQueue resolves the shard that the
// first request names.
func ServeStream(ctx context.Context, conn *transport.Conn, budget *Budget, findQueue func(shard string) (*Queue, error)) error {
	stream := &appendStream{conn: conn, findQueue: findQueue}
	for stream.err == nil {
		if stream.isFull {
			stream.source.waitUntilBelow(maxWriterBytes)
			stream.isFull = false
		}
		payload, err := readRequest(ctx, conn, budget)
		if err == nil && stream.handleRequest(payload) {
			err = conn.PollFrames(transport.FrameAppendRequest, stream.handleRequest)
		}
		stream.err = cmp.Or(stream.err, err)
	}
	if stream.source != nil {
		stream.source.queue.streamCount.Add(-1)
		// The client learns the outcomes of its earlier requests before the stream ends.
		stream.source.waitUntilBelow(0)
	}
	return stream.err
}

// appendStream is the receiving side of an append stream.
type appendStream struct {
	conn      *transport.Conn
	findQueue func(shard string) (*Queue, error)
	// source and shard are set by the first request.
	source *writer
	shard  string
	// isFull reports that the next request must wait for results.
	isFull bool
	err    error
}

// handleRequest admits one encoded request, which it keeps. Only the first call may block.
func (s *appendStream) handleRequest(payload []byte) (shouldContinue bool) {
	var storage [4][]byte
	request, err := decodeRequest(payload, storage[:0])
	switch {
	case err != nil:
		s.err = err
	case s.source == nil:
		var queue *Queue
		if queue, s.err = s.findQueue(string(request.shard)); s.err == nil {
			s.source, s.shard = newWriter(queue, &streamSink{conn: s.conn, queue: queue, mayMove: request.forward}), string(request.shard)
			s.source.mayForward = request.forward
			queue.streamCount.Add(1)
		}
	case len(request.shard) > 0 && string(request.shard) != s.shard:
		s.err = entry.Errorf(entry.CodeInvalidArgument, "this append stream serves shard %s; open another for %.80q", s.shard, string(request.shard))
	}
	if s.err == nil {
		s.isFull = s.source.admit(request.firstID, request.entries) > maxWriterBytes
	}
	return s.err == nil && !s.isFull
}

// readRequest returns the payload of the next request, in a buffer that nothing reuses.
func readRequest(ctx context.Context, conn *transport.Conn, budget *Budget) ([]byte, error) {
	frameType, length, err := conn.ReadHeader()
	if err = cmp.Or(err, transport.CheckFrameType(frameType, transport.FrameAppendRequest)); err != nil {
		return nil, err
	}
	isLarge := length > maxUnreservedBytes
	if isLarge {
		if err := budget.receiveBytes.Acquire(ctx, int64(length)); err != nil {
			return nil, err
		}
		defer budget.receiveBytes.Release(int64(length))
		if err := conn.SetReadDeadline(time.Now().Add(transferTimeout + time.Duration(length)*time.Second/minBytesPerSecond)); err != nil {
			return nil, err
		}
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(conn, payload); err != nil {
		return nil, err
	}
	if isLarge {
		if err := conn.SetReadDeadline(time.Time{}); err != nil {
			return nil, err
		}
	}
	return payload, nil
}

// decodedRequest is an api.AppendRequest whose fields alias its encoding.
type decodedRequest struct {
	shard   []byte
	firstID uint64
	entries [][]byte
	forward bool
}

// decodeRequest appends the request's entries to entries. It stops at MaxRequestEntries: millions
// of empty entries would decode to many times their size.
func decodeRequest(payload []byte, entries [][]byte) (request decodedRequest, _ error) {
	const shardField, firstIDField, entriesField, forwardField = 1, 2, 3, 4
	for len(payload) > 0 {
		number, wireType, length := protowire.ConsumeTag(payload)
		if length >= 0 {
			payload = payload[length:]
			switch {
			case number == entriesField && wireType == protowire.BytesType:
				if len(entries) == MaxRequestEntries {
					return request, newRequestTooLongError()
				}
				var data []byte
				data, length = protowire.ConsumeBytes(payload)
				entries = append(entries, slices.Clip(data))
			case number == shardField && wireType == protowire.BytesType:
				request.shard, length = protowire.ConsumeBytes(payload)
			case number == firstIDField && wireType == protowire.VarintType:
				request.firstID, length = protowire.ConsumeVarint(payload)
			case number == forwardField && wireType == protowire.VarintType:
				var value uint64
				value, length = protowire.ConsumeVarint(payload)
				request.forward = value != 0
			default:
				length = protowire.ConsumeFieldValue(number, wireType, payload)
			}
		}
		if length < 0 {
			return request, entry.Errorf(entry.CodeMalformedFrame, "frame payload is not a valid AppendRequest: %v", protowire.ParseError(length))
		}
		payload = payload[length:]
	}
	request.entries = entries
	return request, nil
}

func newRequestTooLongError() *entry.Error {
	return entry.Errorf(entry.CodeLimitExceeded, "an append request has more than %d entries; split it", MaxRequestEntries)
}

// streamSink is the resultSink of an append stream. After an error it closes the stream.
type streamSink struct {
	conn  *transport.Conn
	queue *Queue
	// mayMove is cleared by the first request to move, since the client may ignore it.
	mayMove bool
}

func (s *streamSink) send(results []*api.AppendResult) (isSent bool) {
	for chunk := range slices.Chunk(results, MaxRequestEntries) {
		response := api.AppendResponse{Results: chunk}
		if s.mayMove {
			response.MoveTo = s.queue.chooseDestination()
			s.mayMove = response.MoveTo == ""
		}
		var err error
		if isSent, err = s.conn.TryWriteMessage(transport.FrameAppendResponse, &response); err != nil {
			s.conn.Close()
			return true
		}
	}
	return isSent
}

func (s *streamSink) waitUntilSent() {
	timeout := time.AfterFunc(transferTimeout, func() { s.conn.Close() })
	defer timeout.Stop()
	// A failed write closes the stream, which its reader reports.
	_, _ = s.conn.Write(nil)
}

// responseSink is the resultSink of a Connect request.
type responseSink struct {
	firstID        uint64
	results        []*api.AppendResult
	remainingCount int
	// isComplete is closed when every result has arrived.
	isComplete chan struct{}
}

func (s *responseSink) send(results []*api.AppendResult) (isSent bool) {
	for _, result := range results {
		s.results[result.Id-s.firstID] = result
	}
	if s.remainingCount -= len(results); s.remainingCount == 0 {
		close(s.isComplete)
	}
	return true
}

func (*responseSink) waitUntilSent() {}

// Append answers one Connect request, with the results in the order of its entries.
func (q *Queue) Append(ctx context.Context, request *api.AppendRequest) (*api.AppendResponse, error) {
	if len(request.Entries) > MaxRequestEntries {
		return nil, newRequestTooLongError()
	}
	count := len(request.Entries)
	if count == 0 {
		return &api.AppendResponse{}, nil
	}
	sink := &responseSink{firstID: request.FirstId, results: make([]*api.AppendResult, count), remainingCount: count, isComplete: make(chan struct{})}
	newWriter(q, sink).admit(request.FirstId, request.Entries)
	select {
	case <-sink.isComplete:
		return &api.AppendResponse{Results: sink.results}, nil
	case <-ctx.Done():
		return nil, entry.Errorf(entry.CodeOutcomeUnknown, "the request ended before shard %s answered: %v; send the same entries again", q.name, ctx.Err())
	}
}
