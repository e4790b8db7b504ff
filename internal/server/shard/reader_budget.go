package shard

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// A state above readerStateBurstBytes costs the burst.
	readerStateBytesPerSecond = 16 << 10
	readerStateBurstBytes     = 4 << 20
	// freeCheckpointDistance is the distance within which a starting view with default options reuses a requested checkpoint.
	freeCheckpointDistance = verifier.CheckpointEntryCount / 4
)

// readerBudget limits the checkpoints that readers cause, since every replica keeps the state of each. One for every
// freeCheckpointDistance entries is free, so readers cannot prevent the snapshot that a starting view needs.
type readerBudget struct {
	limiter *rate.Limiter
	// chargedPosition was the shard's position at the last accepted charge.
	chargedPosition uint64
}

func newReaderBudget() readerBudget {
	return readerBudget{limiter: rate.NewLimiter(readerStateBytesPerSecond, readerStateBurstBytes)}
}

// chargeCheckpoint returns 0 if a checkpoint of stateBytes may follow position, and otherwise the seconds until it may.
func (b *readerBudget) chargeCheckpoint(position, stateBytes uint64) (delaySeconds int) {
	cost := int(min(stateBytes, readerStateBurstBytes))
	if position < b.chargedPosition+freeCheckpointDistance && !b.limiter.AllowN(time.Now(), cost) {
		return max(cost-int(b.limiter.Tokens()), 0)/readerStateBytesPerSecond + 1
	}
	b.chargedPosition = position
	return 0
}
