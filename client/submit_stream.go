package client

import (
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const (
	// streamRequestBytes is the size of a request on a stream. A submission opens one for at least
	// minStreamedEntries, once its link has carried that much within requestDuration.
	streamRequestBytes = 32 << 10
	minStreamedEntries = maxBatchEntries
	// maxStreamedBytes in flight is less than a node takes before it stops reading the stream.
	maxStreamedBytes = 3 << 20
)

// submissionStream pipelines a submission's entries of one session, so that distance does not limit its rate. It
// stops at the first failure of any kind, and leaves every verdict and retry to the submission's calls.
type submissionStream struct {
	*submission
	conn   *transport.Conn
	proofs transport.ProofHistory
	window window
	// inFlight is keyed by the entries' indexes, which are also their IDs on the stream.
	inFlight      map[uint64]streamedAttempt
	inFlightBytes int
}

type streamedAttempt struct {
	sendTime     time.Time
	wasAmbiguous bool
}

func (s *submission) shouldStream() bool {
	return len(s.entries)-len(s.results) >= minStreamedEntries && s.client.requestLimit.getBytes() >= streamRequestBytes
}

// streamEntries uses the replica that answered last. Its error only explains why entries remain.
func (s *submission) streamEntries(ctx context.Context) error {
	route, err := s.client.cluster.resolveShard(ctx, s.shard)
	if err != nil {
		return err
	}
	dialCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := transport.Dial(dialCtx, s.client.certificate, s.client.endpoints.sortByPreference(s.shard, route.listReplicas())[0].target, transport.ProtocolAppend)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	defer context.AfterFunc(s.client.ctx, func() { conn.Close() })()
	stream := submissionStream{submission: s, conn: conn, window: window{size: DefaultMaxPendingEntries, credit: initialCredit}, inFlight: map[uint64]streamedAttempt{}}
	for next := len(s.results); err == nil && len(s.results) < len(s.entries); {
		if err = conn.SetDeadline(time.Now().Add(resultTimeout)); err != nil {
			break
		}
		freeCount := stream.window.getLimit() - len(stream.inFlight)
		if len(stream.inFlight) == 0 || next < len(s.entries) && freeCount > 0 && stream.inFlightBytes < maxStreamedBytes && continuesSession(s.entries[next-1].data, s.entries[next].data) {
			end, _ := s.findBatchEnd(next, freeCount, streamRequestBytes)
			next, err = end, stream.sendRequest(next, end)
		} else {
			err = stream.receiveResponse(ctx)
		}
	}
	return err
}

func (s *submissionStream) sendRequest(start, end int) error {
	request, now := &api.AppendRequest{Shard: string(s.shard), FirstId: uint64(start)}, time.Now()
	setRequestEntries(request, s.entries[start:end])
	for index := start; index < end; index++ {
		s.inFlight[uint64(index)], s.isAmbiguous[index] = streamedAttempt{now, s.isAmbiguous[index]}, true
		s.inFlightBytes += len(s.entries[index].data)
	}
	return s.conn.WriteMessage(transport.FrameAppendRequest, request)
}

func (s *submissionStream) receiveResponse(ctx context.Context) error {
	var response api.AppendResponse
	if err := s.conn.ReadMessage(transport.FrameAppendResponse, &response); err != nil {
		return err
	}
	s.proofs.RestoreRepeated(response.GetProof())
	var answered []signedEntry
	var attempts []streamedAttempt
	for _, message := range response.GetResults() {
		attempt, isInFlight := s.inFlight[message.GetId()]
		if !isInFlight {
			return entry.Errorf(entry.CodeMalformedFrame, "the result for id %d answers no attempt in flight", message.GetId())
		}
		delete(s.inFlight, message.GetId())
		answered, attempts = append(answered, s.entries[message.GetId()]), append(attempts, attempt)
		s.inFlightBytes -= len(s.entries[message.GetId()].data)
	}
	results, err := s.verifyResponse(ctx, &response, answered)
	if err != nil {
		return err
	}
	for i, result := range results {
		if index := int(response.GetResults()[i].GetId()); result.hasUsedSequence() {
			s.receipts[index], s.isAmbiguous[index] = result, attempts[i].wasAmbiguous
			s.window.observeSaved(time.Since(attempts[i].sendTime), s.client.cluster.timeout, len(s.inFlight))
		} else if result.Outcome == Refused {
			s.isAmbiguous[index] = attempts[i].wasAmbiguous
		}
	}
	s.window.setCredit(&response)
	for result, isSaved := s.receipts[len(s.results)]; isSaved; result, isSaved = s.receipts[len(s.results)] {
		delete(s.receipts, len(s.results))
		s.results = append(s.results, result)
	}
	if len(results) == 0 || response.GetIsSlow() || slices.ContainsFunc(results, func(result Result) bool { return !result.hasUsedSequence() }) {
		return entry.Errorf(entry.CodeUnavailable, "the replica of shard %s is slow, or has not saved an entry", s.shard)
	}
	return nil
}
