package custody

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/lastevent"
)

// PrepareQueries sets Predecessors. Unless RequiresCurrentRows is set, it also applies AssignMinPosition to Queries.
func (r *Reader) PrepareQueries(ctx context.Context, namedCount int, key string) error {
	if len(r.Queries) == 1 || r.Queries[0].MinPosition == 0 {
		return nil
	}
	for _, query := range r.Queries {
		shards, err := r.Log.AddPredecessors(ctx, []entry.ShardName{query.Shard})
		if err != nil {
			return err
		}
		r.Predecessors = append(r.Predecessors, shards[1:]...)
	}
	if r.RequiresCurrentRows {
		return nil
	}
	return AssignMinPosition(ctx, r.Log, r.Queries, namedCount, key)
}

// AssignMinPosition handles a minimum position that may be from the receipt of a port, or of its predecessor,
// which takes the events of writers that started before the port had a shard. It is in all queries, and
// remains in those that can have issued it. It may also be the sum from a failed condition on key, unless key is empty.
// The first namedCount queries are not those of predecessors.
func AssignMinPosition(ctx context.Context, logClient *client.Client, queries []Query, namedCount int, key string) error {
	for index := namedCount; index < len(queries); index++ {
		predecessor := &queries[index]
		head, err := logClient.GetConfirmedHead(ctx, predecessor.Shard, 0)
		if err != nil {
			return err
		}
		isBeyondPredecessor := head.Size < predecessor.MinPosition
		if isBeyondPredecessor {
			predecessor.MinPosition = 0
		}
		for portIndex, port := range queries[:namedCount] {
			if port.Shard.GetCountry() != predecessor.Shard.GetCountry() {
				continue
			}
			if !isBeyondPredecessor {
				portHead, err := logClient.GetConfirmedHead(ctx, port.Shard, 0)
				if err != nil {
					return err
				}
				queries[portIndex].MinPosition = min(port.MinPosition, portHead.Size)
				continue
			}
			// Without a confirmed head the position remains the port's, which its view may have reached.
			portHead, isConfirmed, err := logClient.GetHead(ctx, port.Shard, 0)
			if key == "" || err != nil || !isConfirmed || port.MinPosition <= portHead.Size {
				continue
			}
			var sum uint64
			for _, shard := range []entry.ShardName{port.Shard, predecessor.Shard} {
				position, err := lastevent.FindLastEvent(ctx, logClient, shard, client.Query{Key: []byte(key)})
				if err != nil {
					return err
				}
				sum += position
			}
			if port.MinPosition <= min(sum, portHead.Size+head.Size) {
				queries[portIndex].MinPosition, predecessor.MinPosition = portHead.Size, head.Size
			}
		}
	}
	return nil
}
