package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestGuideQuotesThisProgram(t *testing.T) {
	readFile := func(path string) string {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	source := readFile("definition.go") + readFile("definition_test.go") + readFile("main.go")
	snippets := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(readFile("../../docs/guides/write-a-view.md"), -1)
	if len(snippets) == 0 {
		t.Error("docs/guides/write-a-view.md has no Go snippet")
	}
	for _, snippet := range snippets {
		if !strings.Contains(source, snippet[1]) {
			t.Errorf("docs/guides/write-a-view.md has code that is not in this program:\n%s", snippet[1])
		}
	}
}
