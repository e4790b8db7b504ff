package commit

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const (
	// MaxRequestEntries limits the entries of one request, and the results of one response frame.
	MaxRequestEntries = 10000
	// transferTimeout ends a stream whose client does not read its results.
	transferTimeout = 10 * time.Second
	// moveInterval spaces a node's requests to move a stream. Each costs a TLS handshake, about 1 ms of CPU on either side.
	moveInterval = 10 * time.Millisecond
	// moveRetryInterval spaces those to one client, which may be unable to follow them.
	moveRetryInterval = 10 * time.Second
	// A replica that is left out delays each of its writers, so these apply instead.
	leftOutMovesPerSecond = 1000
	leftOutRetryInterval  = time.Second
)

// ServeStream answers the requests of one append stream. findQueue resolves the shard that the
// first request names.
func ServeStream(conn *transport.Conn, findQueue func(shard string) (*Queue, error)) error {
	stream := &appendStream{conn: conn, findQueue: findQueue}
	for stream.err == nil {
		if stream.isFull {
			stream.source.waitUntilBelow(maxWriterBytes)
			stream.isFull = false
		}
		payload, err := readRequest(conn)
		if err == nil && stream.handleRequest(payload) {
			err = conn.PollFrames(transport.FrameAppendRequest, stream.handleRequest)
		}
		stream.err = cmp.Or(stream.err, err)
	}
	if stream.source != nil {
		// The client learns the outcomes of its earlier requests before the stream ends.
		stream.source.queue.refuseBacklog(stream.source)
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
			s.source, s.shard = newWriter(queue, &streamSink{conn: s.conn, queue: queue}), string(request.shard)
		}
	case len(request.shard) > 0 && string(request.shard) != s.shard:
		s.err = entry.Errorf(entry.CodeInvalidArgument, "this append stream serves shard %s; open another for %.80q", s.shard, string(request.shard))
	}
	if s.err == nil && len(request.entries.encodings) == 0 {
		s.isFull = s.source.answerPing() > maxWriterBytes
	} else if s.err == nil {
		if request.isTraced {
			request.entries.trace = &requestTrace{socketTime: s.conn.MeasureInputDelay()}
		}
		s.isFull = s.source.admit(request.firstID, request.entries) > maxWriterBytes
	}
	return s.err == nil && !s.isFull
}

// readRequest returns the payload of the next request, in a buffer that nothing reuses.
func readRequest(conn *transport.Conn) ([]byte, error) {
	frameType, length, err := conn.ReadHeader()
	if err = cmp.Or(err, transport.CheckFrameType(frameType, transport.FrameAppendRequest)); err != nil {
		return nil, err
	}
	return conn.ReadPayload(length)
}

// decodedRequest is an api.AppendRequest whose fields alias its encoding.
type decodedRequest struct {
	shard    []byte
	firstID  uint64
	entries  requestEntries
	isTraced bool
}

// decodeRequest appends the request's entries to entries. It stops at MaxRequestEntries: millions
// of empty entries would decode to many times their size.
func decodeRequest(payload []byte, entries [][]byte) (request decodedRequest, err error) {
	const shardField, firstIDField, entriesField, conditionalEntriesField, forPortField, traceField = 1, 2, 3, 5, 70, 71
	var forPort []byte
	var conditional []*api.ConditionalEntry
	for len(payload) > 0 {
		number, wireType, length := protowire.ConsumeTag(payload)
		if length >= 0 {
			payload = payload[length:]
			switch {
			case (number == entriesField || number == conditionalEntriesField) && wireType == protowire.BytesType:
				if len(entries)+len(conditional) == MaxRequestEntries {
					return request, newRequestTooLongError()
				}
				var data []byte
				if data, length = protowire.ConsumeBytes(payload); number == entriesField {
					entries = append(entries, slices.Clip(data))
				} else if conditional = append(conditional, &api.ConditionalEntry{}); length >= 0 {
					if err := transport.DecodeFrame(data, conditional[len(conditional)-1]); err != nil {
						return request, err
					}
				}
			case number == shardField && wireType == protowire.BytesType:
				request.shard, length = protowire.ConsumeBytes(payload)
			case number == forPortField && wireType == protowire.BytesType:
				forPort, length = protowire.ConsumeBytes(payload)
			case number == firstIDField && wireType == protowire.VarintType:
				request.firstID, length = protowire.ConsumeVarint(payload)
			case number == traceField && wireType == protowire.VarintType:
				var value uint64
				value, length = protowire.ConsumeVarint(payload)
				request.isTraced = protowire.DecodeBool(value)
			default:
				length = protowire.ConsumeFieldValue(number, wireType, payload)
			}
		}
		if length < 0 {
			return request, entry.Errorf(entry.CodeMalformedFrame, "frame payload is not a valid AppendRequest: %v", protowire.ParseError(length))
		}
		payload = payload[length:]
	}
	request.entries, err = newRequestEntries(entries, conditional, entry.ShardName(forPort))
	return request, err
}

func newRequestTooLongError() *entry.Error {
	return entry.Errorf(entry.CodeLimitExceeded, "an append request has more than %d entries; split it", MaxRequestEntries)
}

// streamSink is the resultSink of an append stream. After an error it closes the stream.
type streamSink struct {
	conn  *transport.Conn
	queue *Queue
	// moveTime is the time of the last request to move.
	moveTime time.Time
	proofs   transport.ProofHistory
}

func (s *streamSink) send(finished []*attempt) (isSent bool) {
	// Any response answers a ping.
	finished = slices.DeleteFunc(finished, func(answered *attempt) bool { return answered.outcome == outcomePing })
	if len(finished) == 0 {
		return s.writeResponse(&api.AppendResponse{})
	}
	for len(finished) > 0 {
		count := 1
		for count < min(len(finished), MaxRequestEntries) && finished[count].source == finished[0].source {
			count++
		}
		response := s.queue.buildResponse(finished[:count])
		s.queue.addCredit(response, finished[:count])
		s.proofs.OmitRepeated(response.Proof)
		response.MoveTo = s.chooseDestination(time.Now())
		finished, isSent = finished[count:], s.writeResponse(response)
	}
	return isSent
}

func (s *streamSink) writeResponse(response *api.AppendResponse) (isSent bool) {
	s.queue.markIfSlow(response)
	isSent, err := s.conn.TryWriteMessage(transport.FrameAppendResponse, response)
	if err != nil {
		s.conn.Close()
	}
	return isSent || err != nil
}

func (q *Queue) markIfSlow(response *api.AppendResponse) {
	if name := q.shard.FindFasterReplica(); name != "" {
		response.MoveTo, response.IsSlow = name, true
	}
}

// chooseDestination returns the node to which the stream should move now, or "".
func (s *streamSink) chooseDestination(now time.Time) string {
	if !s.takeMoveTurn(now) {
		return ""
	}
	name := s.queue.shard.FindDestination()
	if name != "" {
		s.moveTime = now
	}
	return name
}

// takeMoveTurn reports whether the limits of the stream and of the node allow a request to move.
func (s *streamSink) takeMoveTurn(now time.Time) bool {
	budget, turn := s.queue.budget, now.UnixNano()/int64(moveInterval)
	if s.queue.shard.IsLeftOut() {
		return now.Sub(s.moveTime) >= leftOutRetryInterval && budget.leftOutMoves.AllowN(now, 1)
	}
	return now.Sub(s.moveTime) >= moveRetryInterval && budget.moveTurn.Load() != turn && budget.moveTurn.Swap(turn) != turn
}

func (s *streamSink) waitUntilSent() {
	timeout := time.AfterFunc(transferTimeout, func() { s.conn.Close() })
	defer timeout.Stop()
	// A failed write closes the stream, which its reader reports.
	s.conn.Flush()
}

// responseSink is the resultSink of a Connect request.
type responseSink struct {
	firstID        uint64
	attempts       []*attempt
	remainingCount int
	// isComplete is closed when every result has arrived.
	isComplete chan struct{}
}

func (s *responseSink) send(finished []*attempt) (isSent bool) {
	for _, answered := range finished {
		s.attempts[answered.id-s.firstID] = answered
	}
	if s.remainingCount -= len(finished); s.remainingCount == 0 {
		close(s.isComplete)
	}
	return true
}

func (*responseSink) waitUntilSent() {}

// Append answers one Connect request, with the results in the order of its entries.
func (q *Queue) Append(ctx context.Context, request *api.AppendRequest) (*api.AppendResponse, error) {
	entries, err := newRequestEntries(request.Entries, request.ConditionalEntries, entry.ShardName(request.ForPort))
	if err != nil {
		return nil, err
	}
	count := len(entries.encodings)
	if count == 0 {
		return &api.AppendResponse{}, nil
	}
	sink := &responseSink{firstID: request.FirstId, attempts: make([]*attempt, count), remainingCount: count, isComplete: make(chan struct{})}
	newWriter(q, sink).admit(request.FirstId, entries)
	select {
	case <-sink.isComplete:
		response := q.buildResponse(sink.attempts)
		if q.shard.IsLeftOut() {
			response.MoveTo = q.shard.FindDestination()
		}
		q.markIfSlow(response)
		q.addCredit(response, sink.attempts)
		for i, finished := range sink.attempts {
			if response.Results[i].Outcome == api.Outcome_OUTCOME_SAVED {
				response.Results[i].ChainHash = finished.result.ChainHash[:]
			}
		}
		return response, nil
	case <-ctx.Done():
		return nil, entry.Errorf(entry.CodeOutcomeUnknown, "the request ended before shard %s answered: %v; send the same entries again", q.name, ctx.Err())
	}
}
