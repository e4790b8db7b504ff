package jsonscan

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

// convertValue returns what encoding/json decodes from value, with numbers as they are spelled.
func convertValue(t *testing.T, value Value) any {
	switch value.GetKind() {
	case Object:
		members := map[string]any{}
		for name, member := range value.VisitChildren {
			members[name] = convertValue(t, member)
		}
		for name, expected := range members {
			if member := value.GetMember(name); member.Exists() != (expected != nil) || member.GetKind() == String && member.GetString() != expected {
				t.Errorf("GetMember(%q) = %s, expected %v", name, member.GetRaw(), expected)
			}
		}
		return members
	case Array:
		elements := []any{}
		for _, element := range value.VisitChildren {
			elements = append(elements, convertValue(t, element))
		}
		if value.HasElements() != (len(elements) > 0) {
			t.Errorf("HasElements of %s is wrong", value.GetRaw())
		}
		return elements
	case String:
		return value.GetString()
	case Number:
		return json.Number(value.GetRaw())
	case Boolean:
		return value.GetRaw() == "true"
	}
	return nil
}

func FuzzValuesEqualThoseOfStandardParser(f *testing.F) {
	for _, data := range []string{
		``, `null`, `nul`, `[{"holder":"x"}]`, " {\n\"holder\" : \"x\" } ", "\v{\"holder\":\"x\"}", `{"holder":"x"}{}`, `{"holder":"x",}`, `[1,]`, `[ ]`, `{"a"}`,
		`{"ho\u006cder":"\ud800\u0041\n"}`, "{\"hold\xffer\":\"\xff\xfe long enough é\"}", `{"a":"\\","b":{"holder":"y"},"holder":"x","holder":1e999,"a":null}`,
		`[-0,0.5,-1.5E+3,true,false]`, `-`, `01`, `1.`, `1e`, `-.5`, `"\x"`, `"\u12g4"`, `"\u12`, "\"a line\nbreak in it\"", "\"short\t\"", `"no terminator`,
		strings.Repeat("[", maxDepth) + strings.Repeat("]", maxDepth), strings.Repeat("[", maxDepth+1) + strings.Repeat("]", maxDepth+1),
	} {
		f.Add([]byte(data))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		document := Parse(data)
		defer document.Release()
		root := document.GetRoot()
		if root.Exists() != json.Valid(data) {
			t.Fatalf("the validity is %t, expected the opposite", root.Exists())
		}
		var expected any
		decoder := json.NewDecoder(bytes.NewReader(data))
		if decoder.UseNumber(); root.Exists() && decoder.Decode(&expected) == nil && !reflect.DeepEqual(convertValue(t, root), expected) {
			t.Errorf("the value is %#v, expected %#v", convertValue(t, root), expected)
		}
	})
}
