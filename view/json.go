package view

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// NewJSONReducer returns a Reducer whose state is a value of type S in JSON.
// reduce gets the zero S for a key's first event, and changes it in place. An event
// is skipped if the state after it cannot be encoded and decoded again.
func NewJSONReducer[S any](reduce func(state *S, event *Event) error) Reducer {
	return func(encoded []byte, event *Event) ([]byte, error) {
		state, err := DecodeJSON[S](encoded)
		if err != nil {
			return nil, err
		}
		if err := reduce(&state, event); err != nil {
			return nil, err
		}
		if encoded, err = json.Marshal(&state); err != nil {
			return nil, err
		}
		// json.Marshal accepts states that json.Unmarshal refuses, such as one of over 10,000 levels.
		if _, err := DecodeJSON[S](encoded); err != nil {
			return nil, err
		}
		return encoded, nil
	}
}

// DecodeJSON decodes a state of NewJSONReducer. An absent state gives the zero S.
func DecodeJSON[S any](encoded []byte) (state S, err error) {
	if len(encoded) == 0 {
		return state, nil
	}
	if err := json.Unmarshal(encoded, &state); err != nil {
		return state, fmt.Errorf("decode state as %T: %w", state, err)
	}
	return state, nil
}

// GetJSON is [View.Get] for a view of NewJSONReducer. It also returns the decoded state.
func GetJSON[S any](ctx context.Context, v *View, shard entry.ShardName, key []byte, minPosition uint64) (state S, row Row, err error) {
	if row, err = v.Get(ctx, shard, key, minPosition); err != nil {
		return state, row, err
	}
	state, err = DecodeJSON[S](row.State)
	return state, row, err
}

// NewJSONIndex returns a value for Definition.NewIndex that lists each row of
// NewJSONReducer under the terms of its state. Query it with [Reader.FindRows].
func NewJSONIndex[S any](getTerms func(state *S) []string) func() Index {
	return func() Index { return &jsonIndex[S]{getTerms: getTerms} }
}

type jsonIndex[S any] struct {
	TermIndex
	getTerms func(state *S) []string
}

func (i *jsonIndex[S]) OnChange(change Change) {
	for _, term := range i.decodeTerms(change.OldState) {
		i.RemoveKey([]byte(term), change.KeyHash)
	}
	for _, term := range i.decodeTerms(change.NewState) {
		i.AddKey([]byte(term), change.KeyHash)
	}
}

func (i *jsonIndex[S]) decodeTerms(encoded []byte) []string {
	state, err := DecodeJSON[S](encoded)
	if err != nil && strings.Contains(err.Error(), "exceeded max depth") {
		// A stored snapshot can have such a state, for which every read fails too.
		return nil
	} else if err != nil {
		// Continuing would serve an index that silently lacks rows.
		panic(fmt.Sprintf("view: NewJSONIndex and Reduce disagree on the state's type: %v", err))
	}
	if len(encoded) == 0 {
		return nil
	}
	return i.getTerms(&state)
}
