package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// maxQueuedResponseBytes bounds the responses that wait to be verified.
const maxQueuedResponseBytes = 4 * transport.MaxMessageBytes

// receiveResponses serves connection until it fails or is closed.
func (w *Writer) receiveResponses(connection *appendConnection) {
	defer context.AfterFunc(w.ctx, func() { connection.Close() })()
	var err error
	handlePayload := func(payload []byte) bool {
		err = w.queueResponse(connection, payload)
		return err == nil
	}
	for err == nil {
		if pollError := connection.PollFrames(transport.FrameAppendResponse, handlePayload); pollError != nil {
			err = pollError
		} else if err == nil {
			var payload []byte
			if payload, err = connection.ReadExpectedFrame(transport.FrameAppendResponse); err == nil {
				handlePayload(bytes.Clone(payload))
			}
		}
	}
	connection.Close()
	connection.verifier.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.connection != connection {
		return
	}
	w.pipeline.handleDisconnect(entry.Errorf(entry.CodeUnavailable, "the connection to node %s ended: %v", connection.nodeName, cmp.Or(connection.responseError, err)))
	if connection.stall == stallNone {
		w.selector.reportStreamFailure(connection.nodeName, time.Now())
	}
	if w.finishMove(); w.connection == connection {
		w.connection = nil
		w.startSender()
	}
}

// queueResponse does not block, so it leaves the encoded response to another goroutine.
func (w *Writer) queueResponse(connection *appendConnection, payload []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if connection.stall == stallPing {
		w.endStall(connection)
	}
	if connection.pingTime = (time.Time{}); len(payload) == 0 {
		connection.pongTime = time.Now()
		connection.pongs.Notify()
		return nil
	}
	// The answer to a ping has no result.
	if connection.responseBytes += len(payload); len(connection.responses) > w.pipeline.inFlightCount || connection.responseBytes > maxQueuedResponseBytes {
		return entry.Errorf(entry.CodeMalformedFrame, "%d bytes of responses answer %d attempts in flight", connection.responseBytes, w.pipeline.inFlightCount)
	}
	if w.options.Trace {
		connection.tracer.recordResponse(connection.MeasureInputDelay())
	}
	if connection.responses = append(connection.responses, payload); !connection.isVerifying {
		connection.isVerifying = true
		connection.verifier.Add(1)
		go w.verifyResponses(connection)
	}
	return nil
}

// verifyResponses handles the queued responses, and then runs the callbacks.
func (w *Writer) verifyResponses(connection *appendConnection) {
	growStack()
	w.mutex.Lock()
	for len(connection.responses) > 0 && connection.responseError == nil && w.connection == connection {
		w.startDelivery()
		payload := connection.responses[0]
		connection.responses, connection.responseBytes = slices.Delete(connection.responses, 0, 1), connection.responseBytes-len(payload)
		w.mutex.Unlock()
		var response api.AppendResponse
		results, err := w.decodeResponse(connection, payload, &response)
		if entry.GetCode(err).IsIntegrityFailure() {
			w.client.cluster.logger.Warn("a node's receipt does not verify", "shard", connection.shard.name, "node", connection.nodeName, "error", err)
		}
		w.mutex.Lock()
		if err == nil && w.connection == connection {
			err = w.handleResponse(connection, &response, results)
		}
		if connection.responseError = err; err != nil {
			connection.Close()
		}
	}
	connection.isVerifying = false
	connection.verifier.Done()
	w.deliverAndUnlock()
}

// decodeResponse fills response, and returns its verified results.
func (w *Writer) decodeResponse(connection *appendConnection, payload []byte, response *api.AppendResponse) ([]Result, error) {
	if err := transport.DecodeFrame(payload, response); err != nil {
		return nil, err
	}
	connection.proofs.RestoreRepeated(response.GetProof())
	sent := make([]sentEntry, len(response.GetResults()))
	w.mutex.Lock()
	for i, message := range response.GetResults() {
		if pending := w.pipeline.findInFlight(message.GetId()); pending != nil {
			sent[i] = pending.sent
		}
	}
	w.mutex.Unlock()
	return w.client.verifyResponse(w.ctx, connection.shard, response, sent)
}

// handleResponse records the verified results of response. The caller holds the mutex.
func (w *Writer) handleResponse(connection *appendConnection, response *api.AppendResponse, results []Result) error {
	defer w.startSender()
	now := time.Now()
	if len(results) > 0 {
		w.typicalLatency.addSample(w.pipeline.getOldestAttemptAge(now), now)
	}
	if w.options.Trace {
		connection.tracer.finishTraces(&w.pipeline, response, results, now)
	}
	for i, message := range response.GetResults() {
		if !w.pipeline.handleResult(now, message.GetId(), results[i]) {
			return entry.Errorf(entry.CodeMalformedFrame, "the result for id %d answers no attempt in flight", message.GetId())
		}
		if connection.activityTime = now; results[i].hasUsedSequence() {
			if connection.failureTime = (time.Time{}); !response.GetIsSlow() && !w.pipeline.window.isCongested() {
				w.selector.reportTimelyReceipt()
			}
		} else if connection.failureTime.IsZero() && classifyRefusal(entry.GetCode(results[i].Err)) == refusalTransient {
			connection.failureTime = now
		}
	}
	if connection.stall == stallResult && w.pipeline.getOldestAttemptAge(now) < resultTimeout {
		w.endStall(connection)
	}
	w.pipeline.window.setCredit(response)
	connection.isSlow = response.GetIsSlow()
	// Each timely receipt allows one move from a slow replica even to one that has failed.
	mayReturn := connection.isSlow && w.selector.failureCount == 0
	if name := response.GetMoveTo(); name != "" && !connection.isMoving && (mayReturn || !w.selector.hasStreamFailed(name, now)) &&
		(connection.isSlow || !w.distance.isAvoided(name, now)) {
		w.startMove(connection, name)
	}
	w.checkDistance(connection, now)
	w.finishMove()
	return nil
}
