package bench

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/view"
)

// BenchmarkCustodyReduce times Reduce on the mixed payloads, in rows of 8 events. The other cases
// take only the JSON half, and add a member that makes Reduce parse each payload in full.
func BenchmarkCustodyReduce(b *testing.B) {
	for name, member := range map[string]string{"mixed": "", "holder": `"holder":"carrier"`, "epcis": `"eventTime":"2026-01-01T00:00:00Z"`} {
		source, events := newEventSource(&Workload{EventsPerEntry: 1}, 100), []view.Event{}
		for len(events) < 1024 {
			generated := source.generateEntry()[0]
			payload := bytes.Clone(generated.Payload)
			if member != "" {
				if !bytes.HasPrefix(payload, []byte(`{"type"`)) {
					continue
				}
				payload = fmt.Appendf(nil, "{%s,%s", member, payload[1:])
			}
			events = append(events, view.Event{Key: []byte("SHIP1"), Type: generated.Type, Payload: payload, Position: uint64(len(events)), Timestamp: time.Now()})
		}
		b.Run(name, func(b *testing.B) {
			reduce, state := custody.NewDefinition().Reduce, make([]byte, 0, 4*maxPayloadBytes)
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				next, err := reduce(state, &events[index%len(events)])
				if err != nil {
					b.Fatal(err)
				}
				if state = state[:0]; index%8 != 0 {
					state = append(state, next...)
				}
			}
		})
	}
}
