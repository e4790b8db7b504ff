package client

import (
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// timeProbeCount is the number of records in one step of FindFirstPosition. A shard of 10^10 entries takes 12 steps.
const timeProbeCount = 7

// FindFirstPosition returns the first position up to lastPosition whose log time is not before minTime, or
// lastPosition+1. Log times never decrease, so it narrows a range, and proves each record that it reads.
func FindFirstPosition(ctx context.Context, c *Client, shard entry.ShardName, minTime time.Time, lastPosition uint64) (uint64, error) {
	low, high := uint64(entry.GenesisPosition), lastPosition+1
	for low < high {
		var positions []uint64
		for probe := range uint64(timeProbeCount) {
			positions = append(positions, low+(high-low)*(probe+1)/(timeProbeCount+1))
		}
		records, err := c.getRecords(ctx, shard, slices.Compact(positions), false)
		if err != nil {
			return 0, err
		}
		for _, record := range records {
			if time.UnixMicro(record.Timestamp).Before(minTime) {
				low = record.Position + 1
			} else {
				high = min(high, record.Position)
			}
		}
	}
	return low, nil
}
