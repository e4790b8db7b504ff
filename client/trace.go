package client

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// Trace divides the time of a saved entry into consecutive stages, from StartTime until its receipt was verified.
// docs/benchmark.md describes them. Their names may change between releases.
type Trace struct {
	// StartTime is when the Writer queued the entry.
	StartTime time.Time
	Stages    []TraceStage

	// signedTime belongs to the latest attempt.
	signedTime time.Time
}

// TraceStage is one part of a Trace.
type TraceStage struct {
	Name     string
	Duration time.Duration
}

// responseTimes tells when the kernel received a response, and when the Writer read it.
type responseTimes struct{ arrivalTime, readTime time.Time }

// responseTracer holds the responseTimes of a connection's unhandled responses, in order. The Writer's mutex guards it.
type responseTracer struct{ queued []responseTimes }

// recordResponse takes the time that the response has spent in the socket.
func (t *responseTracer) recordResponse(inputDelay time.Duration) {
	now := time.Now()
	t.queued = append(t.queued, responseTimes{now.Add(-inputDelay), now})
}

// finishTraces sets the Trace of each saved result of the oldest response, whose attempts are still in flight.
func (t *responseTracer) finishTraces(attempts *pipeline, response *api.AppendResponse, results []Result, verifiedTime time.Time) {
	times := t.queued[0]
	t.queued = t.queued[1:]
	for i, message := range response.GetResults() {
		if pending := attempts.findInFlight(message.GetId()); pending != nil && !pending.hasResult() && results[i].Outcome == Saved {
			pending.trace.Stages, results[i].Trace = listTraceStages(pending, message.GetStages(), times, verifiedTime), pending.trace
		}
	}
}

// listTraceStages attributes to the network whatever the node does not report, so it needs no common clock.
func listTraceStages(pending *pendingEntry, nodeStages []*api.TraceStage, times responseTimes, verifiedTime time.Time) []TraceStage {
	const networkIndex, maxNodeStageCount = 2, 32
	trace := pending.trace
	stages := []TraceStage{
		{"window", pending.sendTime.Sub(trace.StartTime)},
		{"sign", trace.signedTime.Sub(pending.sendTime)},
		networkIndex: {"network", times.arrivalTime.Sub(trace.signedTime)},
	}
	for _, stage := range nodeStages[:min(len(nodeStages), maxNodeStageCount)] {
		duration := time.Duration(stage.GetMicroseconds()) * time.Microsecond
		stages = append(stages, TraceStage{stage.GetName(), duration})
		stages[networkIndex].Duration -= duration
	}
	return append(stages, TraceStage{"receive", times.readTime.Sub(times.arrivalTime)}, TraceStage{"verify", verifiedTime.Sub(times.readTime)})
}
