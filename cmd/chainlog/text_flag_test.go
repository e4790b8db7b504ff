package main

import (
	"io"
	"strings"
	"testing"
)

func TestEmptyAndRepeatedTextFlagsAreRefused(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"rotate nl/* --public-key= --new-public-key=b":      "--public-key is empty",
		"erase nl --key=a --prepare=":                       "--prepare is empty",
		"grant nl --public-key=a --allow=append --types=":   "--types is empty",
		"grant nl --public-key=a --allow=append --expires=": "--expires is empty",
		"verify history.json --key=":                        "--key is empty",
		"append nl --key-file=":                             "--key-file is empty",
		"recover nl --head=":                                "--head is empty",
		"revoke nl --public-key=a --public-key=b":           `takes one value, and is already "a"`,
		"erase nl --from-file=a --from-file=b":              `takes one value, and is already "a"`,
		"shard create nl/ams --nodes=a\nb":                  "has a line break",
	} {
		var stderr strings.Builder
		if code := runCommandLine(t.Context(), strings.Split(commandLine, " "), strings.NewReader(""), io.Discard, &stderr); code != 2 || !strings.Contains(stderr.String(), expected) {
			t.Errorf("%s exited with %d and printed %q, expected 2 and %q", commandLine, code, stderr.String(), expected)
		}
	}
}
