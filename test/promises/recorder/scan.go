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

// ScanDirectory searches every file under directory for the shard's markers, and records them with
// the other fields of scan.
func (s *Shard) ScanDirectory(directory string, scan history.Scan) {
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
	scan.Markers = slices.Collect(maps.Keys(markers))
	s.Record(func(h *history.Shard) { h.Scans = append(h.Scans, scan) })
}
