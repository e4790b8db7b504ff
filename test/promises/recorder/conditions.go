package recorder

import (
	"context"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

const (
	// conditionalWriterCount writers compete for contestedKeyCount of the load's keys.
	conditionalWriterCount = 3
	contestedKeyCount      = 4
)

// knownPositions holds the latest position that any conditional writer has learned for each key.
// Because they share it, their concurrent appends have equal conditions.
type knownPositions struct {
	mutex     sync.Mutex
	positions map[string]uint64
}

// advance raises the position of key to at least position, and returns it.
func (k *knownPositions) advance(key []byte, position uint64) uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.positions[string(key)] = max(k.positions[string(key)], position)
	return k.positions[string(key)]
}

func (l *Load) startConditionalWriters(ctx context.Context, s *Shard) error {
	keyClient, _, err := s.grantNewKey(ctx)
	if err != nil {
		return err
	}
	known := &knownPositions{positions: map[string]uint64{}}
	for range conditionalWriterCount {
		description := s.registerWriter(history.Writer{KeyCount: contestedKeyCount, PayloadBytes: l.options.PayloadBytes, IsConditional: true})
		s.Record(func(*history.Shard) { s.savedSentAt[description.ID] = 0 })
		writer := &loadWriter{s, description, keyClient.NewWriter(s.Name, client.WriterOptions{Timeout: l.options.AppendTimeout})}
		l.operations.Go(func() {
			writer.appendConditionallyAtRate(l.operations.ctx, float64(l.options.ConditionalRate)/conditionalWriterCount, known)
		})
	}
	return nil
}

func (w *loadWriter) appendConditionallyAtRate(ctx context.Context, rate float64, known *knownPositions) {
	callAtRate(ctx, rate, func(number uint64) bool {
		events := buildEvents(w.description, number)
		sent := history.Append{Number: number, SentAt: w.GetTime(), IfLastPosition: known.advance(events[0].Key, 0)}
		return nil == w.writer.AppendIfAsync(ctx, sent.IfLastPosition, events, func(result client.Result) {
			if sent.Result = convertResult(result); result.Err != nil {
				sent.ActualPosition = entry.AsError(result.Err).LastPosition
			}
			known.advance(events[0].Key, max(sent.Position, sent.ActualPosition))
			w.addAppend(w.description, sent)
		})
	})
	w.flushAndClose()
}
