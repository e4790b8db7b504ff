package textinput

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/transform"
)

func TestDecoderPreservesValidAndInvalidText(t *testing.T) {
	for input, expected := range map[string]string{
		"": "", "a": "a", "\uFEFFa\xff": "a\xff",
		"\xff\xfea\x00\x3d\xd8\x00\xde\xfd\xff":       "a\U0001F600\uFFFD",
		"\xfe\xff\xd8\x3d\x00\n\xde\x00\x00a":         "\xff\n\xffa",
		"\xff\xfea\x00\x3d\xd8":                       "a\xff",
		"\xff\xfea\x00b":                              "a\xff",
		"\xfe\xff" + strings.Repeat("\x20\xac", 9000): strings.Repeat("€", 9000),
	} {
		for _, source := range []io.Reader{strings.NewReader(input), iotest.OneByteReader(strings.NewReader(input))} {
			if actual, err := io.ReadAll(transform.NewReader(source, NewDecoder())); err != nil || string(actual) != expected {
				t.Errorf("%.40q decodes to %.40q, %v; expected %.40q", input, actual, err, expected)
			}
		}
	}
}
