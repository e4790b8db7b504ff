package view

import (
	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// EventObserver is an Index that extends results of [ReadHistories]. Its methods are called before the commit of each entry, and exclude no reader.
type EventObserver interface {
	// OnPosition announces that the view is about to apply the entries up to position.
	OnPosition(position uint64)
	// IsWatchingAny reports whether IsWatching is to be called for the events of the next entry.
	IsWatchingAny() bool
	// IsWatching reports whether OnEvent is to receive an event of keyHash.
	IsWatching(keyHash entry.KeyHash) bool
	// OnEvent is like HistoryReducer.AddEvent.
	OnEvent(keyHash entry.KeyHash, event *Event)
}

// eventForwarder passes a table's records to its index, if that is an EventObserver.
type eventForwarder struct {
	observer EventObserver
	builder  rowBuilder
	keyHash  entry.KeyHash
	// position is the last argument of OnPosition.
	position uint64
}

func (f *eventForwarder) setIndex(index Index) {
	f.observer, _ = index.(EventObserver)
	f.position = 0
	f.builder = newForwardingBuilder(func(event *Event) { f.observer.OnEvent(f.keyHash, event) })
}

// announcePosition lets one call of OnPosition, which may need a memory barrier, cover a batch of records.
func (f *eventForwarder) announcePosition(position uint64) {
	if f.observer != nil && position > f.position {
		f.position = position
		f.observer.OnPosition(position)
	}
}

func (f *eventForwarder) forwardRecord(record *client.Record) {
	if f.announcePosition(record.Position); f.observer == nil || !f.observer.IsWatchingAny() || record.Rejected != nil {
		return
	}
	for index := range record.Entry.Events {
		if event := &record.Entry.Events[index]; f.observer.IsWatching(event.KeyHash) {
			f.keyHash = event.KeyHash
			f.builder.addEvent(&snapshot.Row{}, record, index, event.ErasedBy == 0)
			f.builder.event = Event{}
		}
	}
}
