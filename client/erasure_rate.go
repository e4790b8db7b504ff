package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// Every replica and view applies a tombstone's targets before any later event. So a bulk erasure sends
// maxTargetsPerSecond less targetsPerEntry for each entry of other writers, and at least minTargetsPerSecond.
const (
	maxTargetsPerSecond = 200_000
	minTargetsPerSecond = 25_000
	targetsPerEntry     = 4
)

// erasurePacer spaces the tombstones of one call, so that other writers' events come between them.
// It never makes up for a delay. The zero value is ready for use.
type erasurePacer struct {
	nextTime time.Time

	// mutex guards the first and the latest receipt, and their number.
	mutex                       sync.Mutex
	firstPosition, lastPosition uint64
	firstTime, lastTime         time.Time
	receiptCount                uint64
}

// addResult measures the shard's load by the positions between the call's own entries. It is safe for concurrent use.
func (p *erasurePacer) addResult(result Result) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if result.Outcome != Saved || result.Receipt.Position <= p.lastPosition {
		return
	}
	p.lastPosition, p.lastTime = result.Receipt.Position, time.Now()
	if p.receiptCount++; p.receiptCount == 1 {
		p.firstPosition, p.firstTime = p.lastPosition, p.lastTime
	}
}

func (p *erasurePacer) getTargetsPerSecond() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.lastTime.After(p.firstTime) {
		return minTargetsPerSecond
	}
	entriesPerSecond := float64(p.lastPosition-p.firstPosition+1-p.receiptCount) / p.lastTime.Sub(p.firstTime).Seconds()
	return max(minTargetsPerSecond, maxTargetsPerSecond-targetsPerEntry*entriesPerSecond)
}

// waitToSend returns when content may be sent, or ctx ends.
func (p *erasurePacer) waitToSend(ctx context.Context, content *entry.Entry) {
	if content.Tombstone != nil {
		wait.Sleep(ctx, time.Until(p.nextTime))
		p.nextTime = time.Now().Add(time.Duration(float64(len(content.Tombstone.Targets)) / p.getTargetsPerSecond() * float64(time.Second)))
	}
}

// submitPaced is Submit at the rate of an erasurePacer, with the conditions of tombstones.
func (c *Client) submitPaced(ctx context.Context, shard entry.ShardName, entries []*entry.Entry) (results []Result) {
	signed := make([]signedEntry, len(entries))
	for index, content := range entries {
		signed[index].data = content.Encode()
		if erasure := getErasureCondition(content); erasure != nil {
			signed[index].condition = &signedCondition{erasure: erasure}
		}
	}
	submitPart := func(part []signedEntry) []Result {
		request := submission{client: c, shard: shard, entries: part, isAmbiguous: slices.Repeat([]bool{true}, len(part))}
		return request.submitAll(ctx)
	}
	var pacer erasurePacer
	for index := 0; index < len(entries)-1 && entries[index].Tombstone != nil; index++ {
		pacer.waitToSend(ctx, entries[index])
		if results = append(results, submitPart(signed[index:index+1])...); results[index].Outcome != Saved {
			break
		}
		pacer.addResult(results[index])
	}
	return append(results, submitPart(signed[len(results):])...)
}

func getErasureCondition(content *entry.Entry) *entry.ErasureCondition {
	if content.Tombstone == nil {
		return nil
	}
	return content.Tombstone.Condition
}
