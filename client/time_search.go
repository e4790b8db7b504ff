package client

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// FindFirstPosition returns the first position up to lastPosition whose log time is not before minTime, or
// lastPosition+1. Log times never decrease, so it is a binary search, which proves each record that it reads.
func (c *Client) FindFirstPosition(ctx context.Context, shard entry.ShardName, minTime time.Time, lastPosition uint64) (uint64, error) {
	low, high := uint64(entry.GenesisPosition), lastPosition+1
	for low < high {
		middle := low + (high-low)/2
		records, err := c.getRecords(ctx, shard, []uint64{middle}, false)
		if err != nil {
			return 0, err
		}
		if time.UnixMicro(records[0].Timestamp).Before(minTime) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, nil
}
