package bench

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// codeMissingResult is the error code of the events of a worker without a result.
const codeMissingResult entry.Code = "missing_result"

// MissingWorker is a worker without a result, which had Count writers or views.
type MissingWorker struct {
	Index int    `json:"index"`
	Host  string `json:"host"`
	Role  Role   `json:"role"`
	Count int    `json:"count"`
}

// replaceMissingResults replaces each nil result by one in which every event and view has failed.
func replaceMissingResults(plan *Plan, results []*workerResult) (missingWorkers []MissingWorker) {
	for index, worker := range plan.Workers {
		if results[index] != nil {
			continue
		}
		missing, result := MissingWorker{Index: index, Host: worker.Host, Role: worker.Role}, &workerResult{}
		for _, task := range worker.Tasks {
			if missing.Count += task.Count; worker.Role == RoleWriter {
				result.Writers = append(result.Writers, newFailedWriterResult(plan, task))
			} else {
				result.Views = append(result.Views, &viewResult{
					ShardIndex: task.ShardIndex, Series: make([]visibilitySeries, task.Count), FailedCount: task.Count,
				})
			}
		}
		results[index], missingWorkers = result, append(missingWorkers, missing)
	}
	return missingWorkers
}

// newFailedWriterResult fails the expected number of the task's events, and at least one for each connection.
func newFailedWriterResult(plan *Plan, task Task) *writerResult {
	shard, eventCount := plan.Shards[task.ShardIndex], uint64(task.Count)
	if !task.IsUpload {
		eventCount = max(eventCount, uint64(plan.Duration.Seconds()*float64(shard.Rate)*float64(task.Count)/float64(shard.Connections)))
	}
	result := &writerResult{
		ShardIndex: task.ShardIndex, IsUpload: task.IsUpload, AckLatency: histogram{}, MaxReceiptGap: plan.Duration,
		ErrorCounts: map[entry.Code]uint64{codeMissingResult: eventCount}, FailuresByStep: map[time.Duration]uint64{},
	}
	result.AckLatency.addLatency(infinite, eventCount)
	for at := time.Duration(0); at < plan.Duration; at += recoveryStep {
		result.FailuresByStep[at] = 1 + eventCount/uint64(1+plan.Duration/recoveryStep)
	}
	return result
}
