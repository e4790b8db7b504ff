package commit

import (
	"math/rand/v2"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// Stage is a part of a saved entry's time in the node.
type Stage int

// The stages, in order.
const (
	StageQueue Stage = iota
	StageCheck
	StageReplicate
	StageApply
	StageHead
	StageRespond
	StageCount
)

// String returns the stage's metric label.
func (s Stage) String() string {
	return [StageCount]string{"queue", "check", "replicate", "apply", "head", "respond"}[s]
}

// StageTimes holds the end of each stage, as the time since an entry's arrival.
type StageTimes [StageCount]time.Duration

// requestTrace is shared by the attempts of a request that asks for their stages.
type requestTrace struct {
	// socketTime is the request's wait for the node's round, which precedes StageQueue.
	socketTime time.Duration
}

// startStages times one random attempt of a batch, for the node's metrics, and each traced attempt.
func startStages(batch []*attempt, admissionTime time.Time) {
	batch[rand.IntN(len(batch))].isSample = true
	for _, pending := range batch {
		if pending.isSample || pending.trace != nil {
			pending.stageTimes = &StageTimes{StageQueue: admissionTime.Sub(pending.arrivedAt)}
			pending.endStage(StageCheck)
		}
	}
}

// finishStages reports the stages of a saved attempt that has stageTimes.
func (q *Queue) finishStages(saved *attempt, result *api.AppendResult) {
	if saved.endStage(StageRespond); saved.isSample {
		q.observeStages(saved.stageTimes)
	}
	if saved.trace == nil {
		return
	}
	result.Stages = append(make([]*api.TraceStage, 0, 1+StageCount), &api.TraceStage{Name: "admission", Microseconds: uint32(saved.trace.socketTime.Microseconds())})
	var start int64
	for stage, end := range saved.stageTimes {
		result.Stages = append(result.Stages, &api.TraceStage{Name: Stage(stage).String(), Microseconds: uint32(max(0, end.Microseconds()-start))})
		start = max(start, end.Microseconds())
	}
}
