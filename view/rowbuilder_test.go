package view

import (
	"errors"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

func TestFailedReduceDamagesNeitherStateNorEarlierPayloads(t *testing.T) {
	builder := rowBuilder{definition: &Definition{Reduce: func(state []byte, event *Event) ([]byte, error) {
		switch event.Type {
		case "replace":
			return event.Payload, nil
		case "shift":
			return append(state, event.Payload...)[1:], nil
		}
		clear(state[:cap(state)])
		return nil, errors.New("refused")
	}}}
	var row snapshot.Row
	payload := append(make([]byte, 0, 1024), "abc"...)
	for _, step := range [][2]string{{"replace", "abc"}, {"fail", "abc"}, {"shift", "bcabc"}, {"fail", "bcabc"}, {"shift", "cabcabc"}, {"shift", "abcabcabc"}, {"fail", "abcabcabc"}} {
		builder.event = Event{Type: step[0], Payload: payload}
		if builder.reduceEvent(&row); string(row.State) != step[1] || string(payload) != "abc" {
			t.Fatalf("after %s, the state is %q and the payload %q; expected %q and abc", step[0], row.State, payload, step[1])
		}
	}
}
