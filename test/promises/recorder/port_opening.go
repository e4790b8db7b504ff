package recorder

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

// routedShardName is in the markers of a routed writer's events, which either of two shards may hold.
const routedShardName = "routed"

// PortOpening has writers of a port that has no shard yet, and keeps their results until it has one.
type PortOpening struct {
	load    *Load
	country *Shard
	port    entry.ShardName
	writers []history.Writer
	senders taskGroup

	mutex sync.Mutex
	// appends holds the results by the shard of their receipt, which is empty unless they are saved.
	appends map[entry.ShardName][]history.Append
}

// StartPortOpening starts the writers of port, and returns once country, its country's shard, has saved an entry of each.
func (l *Load) StartPortOpening(ctx context.Context, country *Shard, port entry.ShardName) (*PortOpening, error) {
	keyClient, _, err := country.grantNewKey(ctx)
	if err != nil {
		return nil, err
	}
	o := &PortOpening{load: l, country: country, port: port, appends: map[entry.ShardName][]history.Append{}}
	o.senders.ctx, o.senders.cancel = context.WithCancel(l.operations.ctx)
	for range l.options.WriterCount {
		description := history.Writer{
			ID: generateID(), Clock: l.clock, Shard: routedShardName, KeyPrefix: routedShardName, RoutedPort: string(port),
			KeyCount: l.options.KeyCount, PayloadBytes: l.options.PayloadBytes,
		}
		o.writers = append(o.writers, description)
		o.senders.Go(func() { o.appendAtRate(keyClient, &description) })
	}
	return o, o.waitForReceipts(ctx, country.Name)
}

func (o *PortOpening) appendAtRate(keyClient *client.Client, description *history.Writer) {
	ctx, options := o.senders.ctx, o.load.options
	writer := keyClient.NewWriter(o.port, client.WriterOptions{Timeout: options.AppendTimeout})
	defer writer.Close()
	callAtRate(ctx, float64(options.Rate)/float64(options.WriterCount), func(number uint64) bool {
		sent := history.Append{Writer: description.ID, Number: number, SentAt: o.load.GetTime()}
		return nil == writer.AppendAsync(ctx, buildEvents(description, number), func(result client.Result) {
			sent.Result, sent.DoneAt = convertResult(result), o.load.GetTime()
			o.mutex.Lock()
			defer o.mutex.Unlock()
			o.appends[result.Receipt.Shard] = append(o.appends[result.Receipt.Shard], sent)
		})
	})
}

// waitForReceipts returns once each writer has a receipt of shard.
func (o *PortOpening) waitForReceipts(ctx context.Context, shard entry.ShardName) error {
	return wait.RetryUntilSuccess(ctx, pollInterval, func() error {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		for _, writer := range o.writers {
			if !slices.ContainsFunc(o.appends[shard], func(a history.Append) bool { return a.Writer == writer.ID && a.Outcome == history.Saved }) {
				return fmt.Errorf("writer %x of %s has no receipt of %s", writer.ID, o.port, shard)
			}
		}
		return nil
	})
}

// Finish waits until each writer has followed the split, and stops it. It then adds the port to the recorder and to the load.
func (o *PortOpening) Finish(ctx context.Context) error {
	err := o.waitForReceipts(ctx, o.port)
	if o.senders.stopTasks(); err != nil {
		return err
	}
	l := o.load
	if err := l.addShards(ctx, string(o.port)); err != nil {
		return err
	}
	port := l.shards[len(l.shards)-1]
	port.keyPrefix = string(o.port)
	for _, s := range []*Shard{o.country, port} {
		s.Record(func(h *history.Shard) {
			h.Writers = append(h.Writers, o.writers...)
			for shard, appends := range o.appends {
				for _, a := range appends {
					if a.Outcome != history.Saved || shard == s.Name {
						h.Appends = append(h.Appends, a)
					}
				}
			}
		})
	}
	port.Record(func(h *history.Shard) { h.RevokedKeys = slices.Clone(l.revokedKeys[o.port.GetCountry()]) })
	return l.startShard(ctx, port, l.options.Seed+uint64(len(l.shards))<<32)
}
