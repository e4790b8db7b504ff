package custody

import (
	"cmp"
	"context"
	"math"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// portCutoff ends the prefix of a country's log that precedes all events of a port. Both bounds are inclusive.
type portCutoff struct {
	position uint64
	// timestamp bounds only a port that opened without a split, which no log has ordered against its country's.
	timestamp int64
}

func (c portCutoff) coversHold(hold Hold) bool {
	return hold.Position <= c.position && hold.Time.UnixMicro() <= c.timestamp
}

// findPortCutoffs returns the cutoff of each port of bounds whose releases can lift hold.
func findPortCutoffs(ctx context.Context, log holdLog, registry *client.Registry, registryRecords []entry.Record, bounds map[entry.ShardName]client.Query, hold Hold) (map[entry.ShardName]portCutoff, error) {
	getSplits := sync.OnceValues(func() (countrySplits, error) { return log.fetchSplits(ctx, hold.Shard, bounds[hold.Shard]) })
	cutoffs := map[entry.ShardName]portCutoff{}
	for shard := range bounds {
		if predecessor, found := registry.FindPredecessor(shard); !found || predecessor != hold.Shard {
			continue
		}
		port, _ := registry.GetShard(shard)
		cutoff := portCutoff{position: math.MaxUint64, timestamp: registryRecords[port.CreatedAt-1].Timestamp}
		if port.Inherits {
			splits, err := getSplits()
			if cutoff.timestamp = math.MaxInt64; err == nil {
				cutoff.position, err = splits.findCutoffPosition(ctx, log, shard, port.ID)
			}
			if err != nil {
				return nil, err
			}
		} else if cutoff.coversHold(hold) && registry.GetFeatureLevel() >= entry.KindSplit.GetFeatureLevel() {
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

// newCountrySplits describes the prefix of that size from its splits and epochs, each kind in ascending order.
func newCountrySplits(size uint64, records []client.Record) countrySplits {
	splits := countrySplits{size: size, positions: map[entry.Hash]uint64{}}
	for _, record := range records {
		if record.Entry.Kind == entry.KindSplit {
			splits.positions[record.Entry.Split.PortID] = record.Position
		} else {
			splits.epochs = append(splits.epochs, record.Entry.Epoch)
		}
	}
	return splits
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
func (s countrySplits) findCutoffPosition(ctx context.Context, log holdLog, port entry.ShardName, portID entry.Hash) (uint64, error) {
	position, found := s.positions[portID]
	if !found {
		position = s.size // The split follows the prefix, unless a recovery has lost it.
	}
	if position <= s.findKeptSize(0) {
		return position, nil
	}
	// A split after a recovery may repeat a lost one.
	end, err := log.fetchImportEnd(ctx, port)
	if err != nil {
		return 0, err
	}
	return min(end.SplitPosition, s.findKeptSize(end.EpochNumber)), nil
}
