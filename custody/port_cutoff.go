package custody

import (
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
func findPortCutoffs(ctx context.Context, logClient *client.Client, bounds map[entry.ShardName]client.Query, hold Hold) (map[entry.ShardName]portCutoff, error) {
	registry, err := logClient.GetCachedRegistry(ctx, hold.Shard.GetCountry())
	if err != nil {
		return nil, err
	}
	log, err := logClient.GetRegistryLog(ctx, hold.Shard.GetCountry())
	if err != nil {
		return nil, err
	}
	getSplits := sync.OnceValues(func() (countrySplits, error) { return fetchSplits(ctx, logClient, hold.Shard, bounds[hold.Shard]) })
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
				cutoff.position, err = splits.findCutoffPosition(ctx, logClient, shard, port.ID)
			}
			if err != nil {
				return nil, err
			}
		}
		if cutoff.coversHold(hold) {
			cutoffs[shard] = cutoff
		}
	}
	return cutoffs, nil
}

// countrySplits describes a prefix of a country's log.
type countrySplits struct {
	byPortID map[entry.Hash]entry.Record
	// originalSize is the number of leading records that precede every recovery.
	originalSize uint64
}

func fetchSplits(ctx context.Context, logClient *client.Client, shard entry.ShardName, bound client.Query) (countrySplits, error) {
	if bound.To == 0 {
		head, err := logClient.GetConfirmedHead(ctx, shard, 0)
		if err != nil {
			return countrySplits{}, err
		}
		bound.To = head.Size
	}
	splits := countrySplits{byPortID: map[entry.Hash]entry.Record{}, originalSize: bound.To}
	for _, kind := range []entry.Kind{entry.KindSplit, entry.KindEpoch} {
		for record, err := range logClient.FindRecords(ctx, shard, client.Query{Kind: kind, To: bound.To, AllowIncomplete: bound.AllowIncomplete}) {
			if err != nil {
				return splits, err
			}
			if kind == entry.KindSplit {
				splits.byPortID[record.Entry.Split.PortID] = record.Record
			} else {
				splits.originalSize = min(splits.originalSize, record.Entry.Epoch.BaseSize)
			}
		}
	}
	return splits, nil
}

// findCutoffPosition returns the position of the split from which port inherited. If that is not among the
// splits, it lies after the prefix or a recovery has lost it, so only the original records are known to precede it.
func (s countrySplits) findCutoffPosition(ctx context.Context, logClient *client.Client, port entry.ShardName, portID entry.Hash) (uint64, error) {
	split, found := s.byPortID[portID]
	if !found {
		return s.originalSize, nil
	}
	if split.Position <= s.originalSize {
		return split.Position, nil
	}
	// A split after a recovery may repeat a lost one.
	inherited, err := fetchInheritedSplit(ctx, logClient, port)
	if inherited.Position != split.Position || inherited.Timestamp != split.Timestamp {
		return s.originalSize, err
	}
	return split.Position, nil
}

// fetchInheritedSplit returns the split that the first entry of port's completed import embeds.
func fetchInheritedSplit(ctx context.Context, logClient *client.Client, port entry.ShardName) (entry.IncludedRecord, error) {
	var positions []uint64
	for list, err := range logClient.FindPositions(ctx, port, client.Query{Kind: entry.KindInherit}) {
		if err != nil {
			return entry.IncludedRecord{}, err
		}
		positions = append(positions, list.Positions...)
	}
	for index := len(positions) - 1; index >= 0; {
		record, err := logClient.GetRecord(ctx, port, positions[index])
		if err != nil {
			return entry.IncludedRecord{}, err
		}
		inherit := record.Entry.Inherit
		if inherit != nil && inherit.Start != nil {
			return inherit.Start.Split, nil
		} else if inherit == nil || inherit.Index == 0 || inherit.Index > uint64(index) {
			break
		}
		index -= int(inherit.Index)
	}
	return entry.IncludedRecord{}, entry.Errorf(entry.CodeInvalidInheritance, "the inherit entries of port %s have no start", port)
}
