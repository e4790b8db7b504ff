package commit

import (
	"sync"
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

// StageTotals sums the stages of a shard's saved entries. The zero value is ready.
type StageTotals struct {
	mutex        sync.Mutex
	entryCount   uint64
	microseconds [StageCount]uint64
}

// addSample counts times for each of entryCount entries.
func (t *StageTotals) addSample(times *StageTimes, entryCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entryCount += uint64(entryCount)
	var start time.Duration
	for stage, end := range times {
		t.microseconds[stage] += uint64((max(0, end-start) * time.Duration(entryCount)).Microseconds())
		start = max(start, end)
	}
}

// EncodeTotals returns the wire form of the sums.
func (t *StageTotals) EncodeTotals() *api.AppendStages {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	encoded := &api.AppendStages{EntryCount: t.entryCount}
	for stage := range StageCount {
		encoded.Stages = append(encoded.Stages, &api.AppendStage{Name: stage.String(), Microseconds: t.microseconds[stage]})
	}
	return encoded
}
