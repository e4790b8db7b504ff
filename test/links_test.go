package test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

var (
	codeBlockPattern    = regexp.MustCompile("(?s)```.*?```")
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern  = regexp.MustCompile(`[^\w\- ]`)
	markdownLinkPattern = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	// manualPathPattern matches a page's path from the module's root, as in a comment or an alert's runbook.
	manualPathPattern = regexp.MustCompile(`\b(docs/[\w/-]+\.md(?:#[\w-]+)?)`)
)

func listAnchors(markdown []byte) (anchors []string) {
	for _, match := range headingPattern.FindAllSubmatch(codeBlockPattern.ReplaceAll(markdown, nil), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(string(match[1])), ""), " ", "-"))
	}
	return anchors
}

// The journal is exempt, because it describes earlier commits.
func TestLinksToTheManualResolve(t *testing.T) {
	linkCount := 0
	checkLinks := func(source, directory string, matches [][][]byte) {
		for _, match := range matches {
			target, anchor, _ := strings.Cut(string(match[1]), "#")
			path := source
			if linkCount++; target != "" {
				path = filepath.Join(directory, target)
			}
			if _, err := os.Stat(path); err != nil {
				t.Errorf("%s links to %s: %v", source, match[1], err)
			} else if anchor != "" && !slices.Contains(listAnchors(testutil.Must(os.ReadFile(path))), anchor) {
				t.Errorf("%s links to %s, which has no such heading", source, match[1])
			}
		}
	}
	testutil.RequireNoError(t, filepath.WalkDir("..", func(path string, file fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case file.IsDir() && slices.Contains([]string{".git", "journal", "node_modules", "testdata"}, file.Name()):
			return filepath.SkipDir
		case filepath.Ext(path) == ".md":
			checkLinks(path, filepath.Dir(path), markdownLinkPattern.FindAllSubmatch(codeBlockPattern.ReplaceAll(testutil.Must(os.ReadFile(path)), nil), -1))
		case slices.Contains([]string{".go", ".proto", ".ts", ".yml", ".service"}, filepath.Ext(path)):
			checkLinks(path, "..", manualPathPattern.FindAllSubmatch(testutil.Must(os.ReadFile(path)), -1))
		}
		return nil
	}))
	if linkCount < 300 {
		t.Errorf("found %d links, expected at least 300", linkCount)
	}
}
