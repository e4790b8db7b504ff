package client

import (
	"cmp"
	"context"
	"math"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
)

// portCutoff ends the prefix of a country's log that precedes all events of a port. Both bounds are inclusive.
type portCutoff struct {
	position uint64
	// timestamp bounds only a port that opened without a split, which no log has ordered against its country's.
	timestamp int64
}

func (c portCutoff) coversHold(hold rules.Hold) bool {
	return hold.Position <= c.position && hold.Time.UnixMicro() <= c.timestamp
}

// findPortCutoffs returns the cutoff of each port of bounds whose releases can lift hold.
func (c *Client) findPortCutoffs(ctx context.Context, bounds map[entry.ShardName]Query, hold rules.Hold) (map[entry.ShardName]portCutoff, error) {
	registry, err := c.GetCachedRegistry(ctx, hold.Shard.GetCountry())
	if err != nil {
		return nil, err
	}
	log, err := c.GetRegistryLog(ctx, hold.Shard.GetCountry())
	if err != nil {
		return nil, err
	}
	getSplits := sync.OnceValues(func() (countrySplits, error) { return c.fetchSplits(ctx, hold.Shard, bounds[hold.Shard]) })
	cutoffs := map[entry.ShardName]portCutoff{}
	for shard := range bounds {
		if predecessor, found := registry.FindPredecessor(shard); !found || predecessor != hold.Shard {
			continue
		}
		port, _ := registry.GetShard(shard)
		cutoff := portCutoff{position: math.MaxUint64, timestamp: log.Records[port.CreatedAt-1].Timestamp}
		if port.Inherits {
			splits, err := getSplits()
			if cutoff.timestamp = math.MaxInt64; err == nil {
				cutoff.position, err = splits.findCutoffPosition(ctx, c, shard, port.ID)
			}
			if err != nil {
				return nil, err
			}
		} else if cutoff.coversHold(hold) {
			// A split that was appended for an existing port follows its opening, whatever the clocks show.
			splits, err := getSplits()
			if err != nil {
				return nil, err
			}
			cutoff.position = cmp.Or(splits.positions[port.ID], splits.size)
		}
		if cutoff.coversHold(hold) {
			cutoffs[shard] = cutoff
		}
	}
	return cutoffs, nil
}

// countrySplits describes a prefix of a country's log.
type countrySplits struct {
	size uint64
	// positions has that of each split, by the port's shard ID.
	positions map[entry.Hash]uint64
	epochs    []*entry.Epoch
}

func (c *Client) fetchSplits(ctx context.Context, shard entry.ShardName, bound Query) (countrySplits, error) {
	if bound.To == 0 {
		head, err := c.GetConfirmedHead(ctx, shard, 0)
		if err != nil {
			return countrySplits{}, err
		}
		bound.To = head.Size
	}
	splits := countrySplits{size: bound.To, positions: map[entry.Hash]uint64{}}
	for _, kind := range []entry.Kind{entry.KindSplit, entry.KindEpoch} {
		for record, err := range c.FindRecords(ctx, shard, Query{Kind: kind, To: bound.To, AllowIncomplete: bound.AllowIncomplete}) {
			if err != nil {
				return splits, err
			}
			if kind == entry.KindSplit {
				splits.positions[record.Entry.Split.PortID] = record.Position
			} else {
				splits.epochs = append(splits.epochs, record.Entry.Epoch)
			}
		}
	}
	return splits, nil
}

// findKeptSize returns the number of leading records that precede every recovery after the epoch with epochNumber.
func (s countrySplits) findKeptSize(epochNumber uint64) uint64 {
	for _, epoch := range s.epochs {
		if epoch.Number > epochNumber {
			return epoch.BaseSize
		}
	}
	return s.size
}

// findCutoffPosition returns the position of the split from which port inherited, or the size that a later recovery kept, if that is less.
func (s countrySplits) findCutoffPosition(ctx context.Context, c *Client, port entry.ShardName, portID entry.Hash) (uint64, error) {
	position, found := s.positions[portID]
	if !found {
		position = s.size // The split follows the prefix, unless a recovery has lost it.
	}
	if position <= s.findKeptSize(0) {
		return position, nil
	}
	// A split after a recovery may repeat a lost one.
	end, err := c.fetchImportEnd(ctx, port)
	if err != nil {
		return 0, err
	}
	return min(end.SplitPosition, s.findKeptSize(end.EpochNumber)), nil
}

// fetchImportEnd returns the last inherit entry of port, which is open.
func (c *Client) fetchImportEnd(ctx context.Context, port entry.ShardName) (*entry.InheritEnd, error) {
	var lastPosition uint64 = entry.GenesisPosition
	for list, err := range c.FindPositions(ctx, port, Query{Kind: entry.KindInherit}) {
		if err != nil {
			return nil, err
		} else if len(list.Positions) > 0 {
			lastPosition = list.Positions[len(list.Positions)-1]
		}
	}
	record, err := c.GetRecord(ctx, port, lastPosition)
	if err != nil {
		return nil, err
	}
	if inherit := record.Entry.Inherit; inherit != nil && inherit.End != nil {
		return inherit.End, nil
	}
	return nil, entry.Errorf(entry.CodeInvalidInheritance, "the inherit entries of port %s have no end", port)
}
