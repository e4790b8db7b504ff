package jsonlines

import (
	"encoding/json"
	"testing"
)

func FuzzLineWithAPositionNeverNamesAWholeKey(f *testing.F) {
	for _, line := range []string{`box`, `"box"`, `{"key":"box","reason":1}`, `{"key":"box","position":3,"index":0}`, `{"key":"box","position":0}`, `{"key":null,"position":3}`} {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		reference, err := ParseReference(line)
		if err != nil || reference.Position != 0 {
			return
		}
		var members map[string]json.RawMessage
		if isObject := json.Unmarshal(line, &members) == nil; reference.Key == "" || isObject && (members["position"] != nil || members["index"] != nil) {
			t.Errorf("line %q names the whole key %q", line, reference.Key)
		}
	})
}

func TestPositionInAnotherCaseNamesOneEvent(t *testing.T) {
	if reference, err := ParseReference([]byte(`{"key":"box","Position":3,"INDEX":0}`)); err != nil || reference.Position != 3 {
		t.Errorf("the result is %+v and %v, expected position 3", reference, err)
	}
}

func TestPositionWithoutAnIndexNamesNoEvent(t *testing.T) {
	for _, line := range []string{`{"position":5,"positions":{"nl/rtm":5},"keys":["parcel"],"truncated":false}`, `{"shard":"nl/rtm","position":5}`, `{"key":null,"position":5}`} {
		if reference, err := ParseReference([]byte(line)); err == nil {
			t.Errorf("line %s names %+v, expected a refusal", line, reference)
		}
	}
}
