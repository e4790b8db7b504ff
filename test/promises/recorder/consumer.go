package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

const (
	// headSampleInterval is the number of batches for which one head's signatures are kept.
	headSampleInterval = 64
	// maxRewindCount bounds how far before the latest receipt a brief consumer starts.
	maxRewindCount = 2000
	// replicaPollInterval separates two looks at the replica set.
	replicaPollInterval = 200 * time.Millisecond
)

// consume records what a new consumer returns, until that includes position to or an error ends it.
// If to is 0, Load.Stop waits for the consumer.
func (s *Shard) consume(ctx context.Context, description string, options client.ConsumerOptions, to uint64) error {
	recorded := history.Consumer{ID: generateID(), From: options.From}
	recorded.Description = fmt.Sprintf("consumer %x (%s)", recorded.ID, description)
	if options.Start != nil {
		recorded.Checkpoint = options.Start.GetPosition()
		recorded.From = recorded.Checkpoint + 1
	}
	s.Record(func(h *history.Shard) {
		if h.Consumers = append(h.Consumers, recorded); to == 0 {
			s.consumedPositions[recorded.ID] = 0
		}
	})
	defer s.Record(func(*history.Shard) { delete(s.consumedPositions, recorded.ID) })
	consumer, err := s.client.NewConsumer(ctx, s.Name, options)
	if err != nil {
		return err
	}
	defer consumer.Close()
	for batchCount, position := 0, recorded.From-1; to == 0 || position < to; batchCount++ {
		batch, err := consumer.Next(ctx)
		if err != nil {
			return fmt.Errorf("%s after position %d: %w", recorded.Description, position, err)
		}
		deliveries := s.summarizeBatch(recorded.ID, batch)
		position = batch.Records[len(batch.Records)-1].Position
		s.Record(func(h *history.Shard) {
			if h.Deliveries = append(h.Deliveries, deliveries...); to == 0 {
				s.consumedPositions[recorded.ID] = position
			}
			if batchCount%headSampleInterval == 0 {
				h.Heads = append(h.Heads, history.Head{Note: string(batch.Head.Encode())})
			}
		})
	}
	return nil
}

// summarizeBatch returns one delivery for each run of consecutive positions.
func (s *Shard) summarizeBatch(consumerID uint64, batch *client.Batch) []history.Delivery {
	var deliveries []history.Delivery
	for index, record := range batch.Records {
		if index == 0 || record.Position != batch.Records[index-1].Position+1 {
			deliveries = append(deliveries, history.Delivery{
				Consumer: consumerID, FirstPosition: record.Position, HeadSize: batch.Head.Size, HeadRoot: batch.Head.Root, DeliveredAt: s.GetTime(),
			})
		}
		delivery := &deliveries[len(deliveries)-1]
		delivery.LastPosition = record.Position
		decoded, err := spec.DecodeEntry(s.id, record.Data)
		if err != nil || record.Rejected != nil {
			delivery.RejectedCount++
			continue
		}
		delivery.Fingerprint += history.ComputeFingerprint(decoded, record.Position, record.Timestamp, record.ChainHash)
		for eventIndex, event := range decoded.Events {
			if event.ErasedBy != 0 {
				address := history.Address{Position: record.Position, Index: eventIndex}
				delivery.Stubs = append(delivery.Stubs, history.Stub{Address: address, ErasedBy: event.ErasedBy})
			}
		}
	}
	return deliveries
}

// consumeReplicas tails each node from position from, for as long as it is a replica.
func (s *Shard) consumeReplicas(ctx context.Context, from uint64) {
	var group sync.WaitGroup
	defer group.Wait()
	var consumedNodes sync.Map
	for isLive := true; isLive; isLive = wait.Sleep(ctx, replicaPollInterval) {
		endpoints, _ := s.client.ListEndpoints(ctx, s.Name) // The next round repeats a call that failed.
		for _, endpoint := range endpoints {
			name := endpoint.Node.Name
			if _, isConsumed := consumedNodes.LoadOrStore(name, true); isConsumed {
				continue
			}
			group.Go(func() {
				err := s.consume(ctx, "tailing "+name, client.ConsumerOptions{From: from, Node: name}, 0)
				if entry.GetCode(err) == entry.CodeNotFound {
					consumedNodes.Delete(name) // The replica has moved away, and may return.
				} else if ctx.Err() == nil {
					s.recordFailure("tail a replica", err)
				}
			})
		}
	}
}

// consumeBriefly runs a consumer that starts a little before the latest receipt.
func (s *Shard) consumeBriefly(ctx context.Context, options LoadOptions, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, options.ConsumerLifetime)
	defer cancel()
	latest := max(s.getLatest().position, 1)
	from := latest - random.Uint64N(min(latest, maxRewindCount))
	err := s.consume(ctx, "choosing its source", client.ConsumerOptions{From: from, Relays: options.Relays}, 0)
	// At its deadline, Next reports the last source's failure, which a relay may have caused.
	if _, isConflict := errors.AsType[*client.ConflictError](err); isConflict || ctx.Err() == nil {
		s.recordIntegrityFailure("consume from any source", err)
	}
}

// ReadReplica records the whole log as one node serves it, up to a confirmed head.
func (s *Shard) ReadReplica(ctx context.Context, nodeName string) error {
	head, err := s.waitForConfirmedHead(ctx)
	if err != nil {
		return err
	}
	return s.consume(ctx, "replaying "+nodeName, client.ConsumerOptions{From: 1, Node: nodeName}, head.Size)
}
