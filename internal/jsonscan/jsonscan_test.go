package jsonscan

import (
	"encoding/json"
	"strings"
	"testing"
)

func FuzzMemberEqualsThatOfStandardParser(f *testing.F) {
	for _, data := range []string{
		``, `null`, `[{"holder":"x"}]`, " {\n\"holder\" : \"x\" } ", "\v{\"holder\":\"x\"}", `{"holder":"x"}{}`, `{"holder":"x",}`,
		`{"ho\u006cder":"\ud800\u0041\n"}`, "{\"holder\":\"\xff\xfe\"}", `{"a":"\\","b":{"holder":"y"},"holder":"x","holder":1e999}`,
		`{"holder":"x","a":` + strings.Repeat("[", 1<<19) + strings.Repeat("]", 1<<19) + `}`,
		`{"a":"` + strings.Repeat("y", maxRecursiveBytes) + `","holder":"x"}`,
	} {
		f.Add([]byte(data))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var members map[string]json.RawMessage
		var expected string
		if json.Unmarshal(data, &members) == nil {
			_ = json.Unmarshal(members["holder"], &expected) // Any other type leaves it empty.
		}
		object, _ := ParseObject(data, "lder")
		if actual := GetMemberString(object, "holder"); actual != expected {
			t.Errorf("holder = %q, expected %q", actual, expected)
		}
	})
}
