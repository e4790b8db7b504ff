package commands

import (
	"slices"
	"strings"
	"testing"
)

func TestSystemdUnitMayWriteTheDocumentedWitnessDirectory(t *testing.T) {
	writablePaths := strings.Fields(findGroups(`ReadWritePaths=(.*)`, readProjectFile(t, "deploy/chainlog-node.service"))[0])
	directory := findGroups(`"state_directory": "(.*?)"`, readProjectFile(t, "docs/reference/witnesses.md"))[0]
	if !slices.ContainsFunc(writablePaths, func(path string) bool { return strings.HasPrefix(directory, path+"/") }) {
		t.Errorf("state_directory %s is outside ReadWritePaths %q", directory, writablePaths)
	}
}
