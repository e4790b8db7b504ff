package recorder

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

// FindMarkers returns the shard's events whose content is in any file under directory.
func (s *Shard) FindMarkers(directory string) []history.EventID {
	markers := make(map[history.EventID]bool)
	err := filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
		var content []byte
		if err == nil && file.Type().IsRegular() {
			content, err = os.ReadFile(path)
		}
		history.FindMarkers(content, func(shard string, id history.EventID) {
			if shard == string(s.Name) {
				markers[id] = true
			}
		})
		if errors.Is(err, fs.ErrNotExist) && path != directory {
			return nil // The running process has deleted the file.
		}
		return err
	})
	s.recordFailure("scan "+directory, err)
	return slices.Collect(maps.Keys(markers))
}
