package bench

import "github.com/ridgeway-exchange/chainlog/entry"

// NewEventGenerator returns a function that generates a salted event of the default workload, for one goroutine.
// A negative keyIndex selects one of keyCount keys by the Zipf distribution.
func NewEventGenerator(keyCount int) func(keyIndex int) entry.Event {
	source := newEventSource(&Workload{}, keyCount)
	return func(keyIndex int) (event entry.Event) {
		if keyIndex < 0 {
			keyIndex = int(source.keys.Uint64())
		}
		source.fillEvent(&event, uint64(keyIndex))
		_, _ = source.bytes.Read(event.Salt[:]) // ChaCha8.Read always fills the slice.
		return event
	}
}
