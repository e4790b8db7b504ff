package promises

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const (
	// overlayDirectory mirrors the module, with the files that the instrumented build adds.
	overlayDirectory = "testdata/overlay"
	// substitutionsPath lists the changes that call them, which are applied in order.
	substitutionsPath = "testdata/substitutions.json"
)

// getInstrumentedExecutable returns a chainlog whose write-ahead log has a disk that can fail, and in
// which the environment variable DEFECT switches one deliberate defect on. The product has no such switch.
func getInstrumentedExecutable(t *testing.T) string {
	t.Helper()
	return harness.BuildOnce(t, "chainlog-instrumented", func(path string) error { return buildWithOverlay(path, t.TempDir()) })
}

func buildWithOverlay(outputPath, temporaryDirectory string) error {
	replacements, err := applySubstitutions(temporaryDirectory)
	if err != nil {
		return err
	}
	err = fs.WalkDir(os.DirFS(overlayDirectory), ".", func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() {
			replacements[path], err = filepath.Abs(filepath.Join(overlayDirectory, path))
		}
		return err
	})
	if err != nil {
		return err
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // Strings always encode.
	overlayPath := filepath.Join(temporaryDirectory, "overlay.json")
	if err := os.WriteFile(overlayPath, overlay, 0o600); err != nil {
		return err
	}
	if err := harness.BuildExecutable(outputPath, "-overlay", overlayPath); err != nil {
		return fmt.Errorf("if the product has changed, adapt %s and %s: %w", substitutionsPath, overlayDirectory, err)
	}
	return nil
}

// applySubstitutions writes the changed files to directory, and returns their paths by path in the module.
func applySubstitutions(directory string) (map[string]string, error) {
	encoded, err := os.ReadFile(substitutionsPath)
	if err != nil {
		return nil, err
	}
	var substitutions []struct{ File, Old, New string }
	if err := json.Unmarshal(encoded, &substitutions); err != nil {
		return nil, err
	}
	replacements := make(map[string]string)
	for index, substitution := range substitutions {
		// A file's later substitution applies to the result of its earlier one.
		source, err := os.ReadFile(cmp.Or(replacements[substitution.File], filepath.Join(harness.GetModuleRoot(), substitution.File)))
		if err != nil {
			return nil, err
		}
		if count := strings.Count(string(source), substitution.Old); count != 1 {
			return nil, fmt.Errorf("%s has %q %d times, expected once; adapt %s", substitution.File, substitution.Old, count, substitutionsPath)
		}
		replacements[substitution.File] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		changed := strings.Replace(string(source), substitution.Old, substitution.New, 1)
		if err := os.WriteFile(replacements[substitution.File], []byte(changed), 0o600); err != nil {
			return nil, err
		}
	}
	return replacements, nil
}

// Unlike the tests of the instrumented build, this one also runs with -short.
func TestEachSubstitutionMatchesOnce(t *testing.T) {
	if _, err := applySubstitutions(t.TempDir()); err != nil {
		t.Fatal(err)
	}
}
