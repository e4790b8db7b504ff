package recorder

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

const (
	// flushTimeout is how long a stopping writer waits for its pending entries.
	flushTimeout = time.Second
	// operationTimeout bounds one background operation, so that a fault does not stall its task.
	operationTimeout = 2 * time.Second
)

var appendGrant = entry.Grant{Subject: "promise check", Permissions: entry.PermissionAppend}

// grantNewKey returns a client whose new key may append to the shard, and the position of its grant.
func (s *Shard) grantNewKey(ctx context.Context) (*client.Client, uint64, error) {
	return s.issueGrant(ctx, s.client, entry.GenerateSigner(), appendGrant)
}

// issueGrant has issuer give grant to signer's key. It returns a client with that key, and the grant's position.
func (s *Shard) issueGrant(ctx context.Context, issuer *client.Client, signer *entry.Signer, grant entry.Grant) (*client.Client, uint64, error) {
	grant.PublicKey = signer.GetPublicKey()
	result := issuer.AppendEntries(ctx, s.Name, entry.Entry{Kind: entry.KindGrant, NewGrant: &grant})[0]
	if result.Err != nil {
		return nil, 0, result.Err
	}
	keyClient, err := s.client.WithKey(signer)
	return keyClient, result.Receipt.Position, err
}

// registerWriter adds a writer with the settings of template to the history.
func (s *Shard) registerWriter(template history.Writer) *history.Writer {
	template.ID, template.Clock, template.Shard = generateID(), s.clock, string(s.Name)
	template.KeyCount, template.KeyPrefix = max(template.KeyCount, 1), s.keyPrefix
	s.Record(func(h *history.Shard) { h.Writers = append(h.Writers, template) })
	return &template
}

func (s *Shard) closeWriter(writer *history.Writer) {
	s.Record(func(h *history.Shard) { h.ClosedWriters = append(h.ClosedWriters, writer.ID) })
}

func buildEvents(writer *history.Writer, number uint64) []entry.Event {
	var events []entry.Event
	for _, event := range writer.BuildEvents(number) {
		events = append(events, entry.NewEvent(event.Type, []byte(event.Key), event.Payload))
	}
	return events
}

func (s *Shard) recordAppend(writer *history.Writer, number uint64, sentAt int64, result history.Result) {
	s.addAppend(writer, history.Append{Number: number, SentAt: sentAt, Result: result})
}

// addAppend sets the Writer and DoneAt of finished, and records it.
func (s *Shard) addAppend(writer *history.Writer, finished history.Append) {
	finished.Writer, finished.DoneAt = writer.ID, s.GetTime()
	s.Record(func(h *history.Shard) {
		h.Appends = append(h.Appends, finished)
		if finished.Outcome != history.Saved {
			return
		}
		saved := savedAppend{writer, finished.Number, finished.Position}
		if saved.position > s.latest.position {
			s.latest = saved
		}
		if index := rand.IntN(64 * len(s.samples)); index < len(s.samples) {
			s.samples[index] = saved
		}
		if _, isLoadWriter := s.savedSentAt[writer.ID]; isLoadWriter {
			s.savedSentAt[writer.ID] = finished.SentAt
		}
	})
}

// callAtRate calls send with 0, 1, ... at rate calls a second, until ctx ends or send returns false.
// Calls that were delayed follow at once, so that the offered load does not depend on the cluster.
func callAtRate(ctx context.Context, rate float64, send func(number uint64) bool) {
	startTime := time.Now()
	for number := uint64(0); ctx.Err() == nil && send(number); number++ {
		if delay := time.Duration(float64(number+1)/rate*float64(time.Second)) - time.Since(startTime); delay > 0 {
			wait.Sleep(ctx, max(delay, time.Millisecond))
		}
	}
}

type loadWriter struct {
	*Shard
	description *history.Writer
	writer      *client.Writer
}

func (s *Shard) newWriter(keyClient *client.Client, options LoadOptions) *loadWriter {
	description := s.registerWriter(history.Writer{KeyCount: options.KeyCount, PayloadBytes: options.PayloadBytes})
	s.Record(func(*history.Shard) { s.savedSentAt[description.ID] = 0 })
	return &loadWriter{s, description, keyClient.NewWriter(s.Name, client.WriterOptions{Timeout: options.AppendTimeout})}
}

func (w *loadWriter) appendAtRate(ctx context.Context, rate float64) {
	callAtRate(ctx, rate, func(number uint64) bool {
		sentAt := w.GetTime()
		return nil == w.writer.AppendAsync(ctx, buildEvents(w.description, number), func(result client.Result) {
			w.recordAppend(w.description, number, sentAt, convertResult(result))
		})
	})
	w.flushAndClose()
}

func (w *loadWriter) flushAndClose() {
	flushContext, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	_ = w.writer.Flush(flushContext) // Close reports what is still pending.
	w.writer.Close()
	w.closeWriter(w.description)
}

// AppendOnce appends and records one entry under the recorder's own key.
func (s *Shard) AppendOnce(ctx context.Context) client.Result {
	writer, sentAt := s.registerWriter(history.Writer{}), s.GetTime()
	defer s.closeWriter(writer)
	result := s.client.AppendEntries(ctx, s.Name, entry.Entry{Kind: entry.KindEvents, Events: buildEvents(writer, 0)})[0]
	s.recordAppend(writer, 0, sentAt, convertResult(result))
	return result
}

// eraseSample erases a saved event, or every event of its key.
func (s *Shard) eraseSample(ctx context.Context, random *rand.Rand) {
	sample := s.chooseSample(random)
	if sample.writer == nil {
		return
	}
	events := sample.writer.BuildEvents(sample.number)
	index := random.IntN(len(events))
	target := spec.Target{KeyHash: spec.HashKey(s.id, []byte(events[index].Key))}
	if random.IntN(2) == 0 {
		target.Position, target.Index = sample.position, index
	}
	s.eraseTarget(ctx, target)
}

func (s *Shard) eraseTarget(ctx context.Context, target spec.Target) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	tombstone := entry.Tombstone{Targets: []entry.Target{{KeyHash: target.KeyHash, Position: target.Position, Index: target.Index}}}
	result := s.client.AppendEntries(ctx, s.Name, entry.Entry{Kind: entry.KindTombstone, Tombstone: &tombstone})[0]
	s.Record(func(h *history.Shard) {
		h.Erasures = append(h.Erasures, history.Erasure{Target: target, Result: convertResult(result)})
	})
}

func (s *Shard) requestCheckpoint(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	_, err := s.client.CreateCheckpoint(ctx, s.Name)
	s.recordIntegrityFailure("create a checkpoint", err)
}

func (s *Shard) requestCompaction(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	s.recordIntegrityFailure("compact", operator.CompactShard(ctx, s.client, s.Name, s.getLatest().position, nil))
}
