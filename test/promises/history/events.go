package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

const (
	// typePrefix starts the type of every recorded event. The rest of the type identifies the append,
	// because the type is the only field of the writer's choice that survives erasure.
	typePrefix = "promise/"
	// markerPrefix starts a text that occurs only in one event's payload.
	markerPrefix = "MARKER:"
	// One in atomicInterval entries has atomicEventCount events, and the others have one.
	atomicInterval, atomicEventCount = 16, 3
)

// Writer describes a source of appends. Its events follow from these fields, so they are not stored.
type Writer struct {
	ID, Clock uint64
	Shard     string
	// KeyCount is the number of event keys, which the writers of one Clock share.
	KeyCount     int
	PayloadBytes int
	// IsConditional means that each entry has a condition on the key of its first event.
	IsConditional bool
	// Forgery, if set, names the reason for which none of the writer's entries may be saved.
	Forgery string
	// KeyPrefix separates a port's keys from those of its country's shard, which its views merge in.
	KeyPrefix string
	// RoutedPort, if set, is the port that the writer addressed before it had a shard. The writer is
	// then in the histories of both the port and its country's shard, and Shard names neither.
	RoutedPort string
}

// Event is the content of a recorded event.
type Event struct {
	Type, Key string
	Payload   []byte
}

// EventID identifies a recorded event.
type EventID struct {
	Writer, Number uint64
	Index          int
}

// BuildEvents returns the events of the writer's entry with the given number.
func (w *Writer) BuildEvents(number uint64) []Event {
	events := make([]Event, 1, atomicEventCount)
	if number%atomicInterval == atomicInterval-1 {
		events = events[:atomicEventCount]
	}
	var random rand.PCG
	random.Seed(w.ID, number)
	for index := range events {
		payload := fmt.Appendf(nil, `{"marker":"%s%s:%x:%x:%x;","padding":"`, markerPrefix, w.Shard, w.ID, number, index)
		payload = append(payload, strings.Repeat("x", max(0, w.PayloadBytes-len(payload)-2))...)
		events[index] = Event{
			Type:    fmt.Sprintf("%s%x/%x", typePrefix, w.ID, number),
			Key:     fmt.Sprintf("%skey-%x-%d", w.KeyPrefix, w.Clock, random.Uint64()%uint64(w.KeyCount)),
			Payload: append(payload, `"}`...),
		}
	}
	return events
}

// ParseType returns the append that an event type identifies. The writer is 0 for any other type.
func ParseType(eventType string) (writer, number uint64) {
	if suffix, found := strings.CutPrefix(eventType, typePrefix); found {
		if numbers := parseHexNumbers(strings.Split(suffix, "/")); len(numbers) == 2 {
			return numbers[0], numbers[1]
		}
	}
	return 0, 0
}

// FindMarkers calls visit for each complete marker in data.
func FindMarkers(data []byte, visit func(shard string, id EventID)) {
	const maxMarkerBytes = 96
	for {
		var found bool
		if _, data, found = bytes.Cut(data, []byte(markerPrefix)); !found {
			return
		}
		marker, _, isComplete := bytes.Cut(data[:min(len(data), maxMarkerBytes)], []byte(";"))
		fields := strings.Split(string(marker), ":")
		if numbers := parseHexNumbers(fields[1:]); isComplete && len(numbers) == 3 {
			visit(fields[0], EventID{numbers[0], numbers[1], int(numbers[2])})
		}
	}
}

// parseHexNumbers returns nil unless every field is a hexadecimal number.
func parseHexNumbers(fields []string) []uint64 {
	numbers := make([]uint64, len(fields))
	for index, field := range fields {
		var err error
		if numbers[index], err = strconv.ParseUint(field, 16, 64); err != nil {
			return nil
		}
	}
	return numbers
}
