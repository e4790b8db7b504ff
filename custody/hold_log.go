package custody

import (
	"context"
	"iter"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// holdLog is what resolveHold reads: the replicas, or a journey's proof.
type holdLog interface {
	// getRegistry returns that of shard's country.
	getRegistry(ctx context.Context, shard entry.ShardName) (*client.Registry, verifier.RegistryLog, error)
	fetchSplits(ctx context.Context, shard entry.ShardName, bound client.Query) (countrySplits, error)
	fetchImportEnd(ctx context.Context, port entry.ShardName) (*entry.InheritEnd, error)
	// mayHaveOtherSpellings is false only if no other spelling of hold.Key has an entry in hold.Shard within query.
	mayHaveOtherSpellings(ctx context.Context, query client.Query, hold Hold) (bool, error)
	// readHistory is ReadHistory, except that only the events of each shard are in order.
	readHistory(ctx context.Context, queries map[entry.ShardName]client.Query, key string) iter.Seq2[Event, error]
}

// replicaLog is the holdLog of a cluster.
type replicaLog struct{ client *client.Client }

func (l replicaLog) getRegistry(ctx context.Context, shard entry.ShardName) (*client.Registry, verifier.RegistryLog, error) {
	// This updates a copy that lacks the shard.
	if _, err := l.client.GetShardID(ctx, shard); err != nil {
		return nil, verifier.RegistryLog{}, err
	}
	registry, err := l.client.GetCachedRegistry(ctx, shard.GetCountry())
	if err != nil {
		return nil, verifier.RegistryLog{}, err
	}
	log, err := l.client.GetRegistryLog(ctx, shard.GetCountry())
	return registry, log, err
}

func (l replicaLog) fetchSplits(ctx context.Context, shard entry.ShardName, bound client.Query) (countrySplits, error) {
	if bound.To == 0 {
		head, err := l.client.GetConfirmedHead(ctx, shard, 0)
		if err != nil {
			return countrySplits{}, err
		}
		bound.To = head.Size
	}
	var records []client.Record
	for _, kind := range []entry.Kind{entry.KindSplit, entry.KindEpoch} {
		for record, err := range l.client.FindRecords(ctx, shard, client.Query{Kind: kind, To: bound.To, AllowIncomplete: bound.AllowIncomplete}) {
			if err != nil {
				return countrySplits{}, err
			}
			records = append(records, record)
		}
	}
	return newCountrySplits(bound.To, records), nil
}

func (l replicaLog) fetchImportEnd(ctx context.Context, port entry.ShardName) (*entry.InheritEnd, error) {
	record, err := l.client.FindImportEnd(ctx, port)
	if err != nil {
		return nil, err
	}
	return record.Entry.Inherit.End, nil
}

// mayHaveOtherSpellings reads no record, since those may be evicted.
func (l replicaLog) mayHaveOtherSpellings(ctx context.Context, query client.Query, hold Hold) (bool, error) {
	for _, spelling := range epcis.ListSpellings(hold.Key)[1:] {
		query.Keys = append(query.Keys, []byte(spelling))
	}
	if len(query.Keys) == 0 {
		return false, nil
	}
	for list, err := range l.client.FindPositions(ctx, hold.Shard, query) {
		if err != nil || len(list.Positions) != 0 {
			return err == nil, err
		}
	}
	return false, nil
}

func (l replicaLog) readHistory(ctx context.Context, queries map[entry.ShardName]client.Query, key string) iter.Seq2[Event, error] {
	return ReadHistory(ctx, l.client, queries, key)
}
