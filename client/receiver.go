package client

import (
	"cmp"
	"context"
	"net"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

// receiveResponses serves connection until it fails or is closed.
func (w *Writer) receiveResponses(connection *appendConnection) {
	defer context.AfterFunc(w.ctx, func() { connection.Close() })()
	var err error
	handlePayload := func(payload []byte) bool {
		var response api.AppendResponse
		if err = transport.DecodeFrame(payload, &response); err == nil {
			err = w.handleResponse(connection, &response)
		}
		return err == nil
	}
	for err == nil {
		if pollError := connection.PollFrames(transport.FrameAppendResponse, handlePayload); pollError != nil {
			err = pollError
		} else if err == nil {
			var payload []byte
			if payload, err = connection.ReadExpectedFrame(transport.FrameAppendResponse); err == nil {
				handlePayload(payload)
			}
		}
	}
	connection.Close()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	connection.stopWatching()
	if connection.stopWatching = nil; w.connection == connection {
		w.connection = nil
		w.pipeline.handleDisconnect(entry.Errorf(entry.CodeUnavailable, "the connection to node %s ended: %v", connection.node.Name, err))
		w.startSender()
	}
}

// handleResponse does not block, so it leaves the callbacks to another goroutine.
func (w *Writer) handleResponse(connection *appendConnection, response *api.AppendResponse) (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.progressTime = time.Now()
	connection.responseTime, connection.activityTime = w.progressTime, w.progressTime
	var hint *api.LeaderHint
	for _, message := range response.GetResults() {
		hint = cmp.Or(message.GetLeader(), hint)
		if !w.pipeline.handleResult(w.progressTime, message.GetId(), decodeResult(w.shard, message)) {
			err = entry.Errorf(entry.CodeMalformedFrame, "the result for id %d answers no attempt in flight", message.GetId())
			break
		}
	}
	if hint == nil {
		connection.failureTime = time.Time{}
	} else if connection.failureTime.IsZero() {
		connection.failureTime = w.progressTime
	}
	if name := response.GetMoveTo(); name != "" {
		// The name may be that of a leader that this process has not heard of.
		w.pipeline.nextNodeName = name
		w.leaders.startWatching()
	}
	// Leaving the connection waits for the answers to all attempts in flight.
	if w.pipeline.inFlightCount == 0 {
		if hint != nil {
			w.leaders.observeHint(hint)
		}
		if w.pipeline.nextNodeName != "" {
			w.connection = nil
			err = cmp.Or(err, net.ErrClosed)
		}
	}
	w.startSender()
	w.startDelivery()
	return err
}

// decodeResult returns the result of one attempt. An answer that it cannot decode is Unknown.
func decodeResult(shard entry.ShardName, message *api.AppendResult) Result {
	switch {
	case message.GetOutcome() == api.Outcome_OUTCOME_SAVED && len(message.GetChainHash()) == len(entry.Hash{}):
		return Result{Outcome: Saved, Receipt: Receipt{Shard: shard, Position: message.GetPosition(), ChainHash: entry.Hash(message.GetChainHash())}}
	case message.GetError().GetCode() == "":
		return Result{Outcome: Unknown, Err: entry.Errorf(entry.CodeMalformedFrame, "the result for id %d has neither a receipt nor an error code", message.GetId())}
	case message.GetOutcome() == api.Outcome_OUTCOME_REFUSED:
		return Result{Outcome: Refused, Err: transport.DecodeError(message.GetError())}
	}
	return Result{Outcome: Unknown, Err: transport.DecodeError(message.GetError())}
}
