package test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

var (
	fencedCodePattern = regexp.MustCompile("(?s)```.*?```")
	inlineCodePattern = regexp.MustCompile("`[^`\n]*`")
	linkPattern       = regexp.MustCompile(`\]\(([^)#\s]*)(?:#([^)\s]+))?\)`)
	headingPattern    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	nonAnchorPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
	// pagePattern matches a page that a comment, a message or an alert names by its path from the module root.
	pagePattern = regexp.MustCompile(`\b((?:docs|journal)/[\w/-]+\.md)(?:#([\w-]+))?`)
)

// listAnchors returns the anchors that GitHub derives from the headings of markdown.
func listAnchors(markdown string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(fencedCodePattern.ReplaceAllString(markdown, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(nonAnchorPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestDocumentsLinkOnlyToFilesAndHeadingsThatExist(t *testing.T) {
	t.Parallel()
	module, linkCount := os.DirFS(".."), 0
	checkLink := func(source, target, anchor string) {
		linkCount++
		if _, err := fs.Stat(module, target); err != nil {
			t.Errorf("%s refers to %s, which does not exist", source, target)
		} else if anchor != "" {
			content, err := fs.ReadFile(module, target)
			if err != nil || !slices.Contains(listAnchors(string(content)), anchor) {
				t.Errorf("%s refers to %s#%s, which is not a heading", source, target, anchor)
			}
		}
	}
	testutil.RequireNoError(t, fs.WalkDir(module, ".", func(source string, file fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if file.IsDir() && source != "." && (file.Name() == "node_modules" || strings.HasPrefix(file.Name(), ".")) {
			return fs.SkipDir
		}
		if !slices.Contains([]string{".md", ".go", ".ts", ".proto", ".yml", ".service"}, path.Ext(source)) {
			return nil
		}
		content, err := fs.ReadFile(module, source)
		if path.Ext(source) != ".md" {
			for _, match := range pagePattern.FindAllStringSubmatch(string(content), -1) {
				checkLink(source, match[1], match[2])
			}
			return err
		}
		prose := inlineCodePattern.ReplaceAllString(fencedCodePattern.ReplaceAllString(string(content), ""), "")
		for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
			if match[1] == "" {
				checkLink(source, source, match[2])
			} else if !strings.Contains(match[1], "://") {
				checkLink(source, path.Join(path.Dir(source), match[1]), match[2])
			}
		}
		return err
	}))
	if linkCount < 300 {
		t.Errorf("found %d links, expected at least 300", linkCount)
	}
}
