package wal

import (
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// Location is where a record's data starts, in the file of Options.ArchiveDirectory with that name.
type Location struct {
	File   uint64
	Offset int64
}

// locationRequest is a Record.OnDurable, with the offset of the record's data in its batch.
type locationRequest struct {
	offset    int64
	onDurable func(Location)
}

// GetArchiveID returns Location.File for the log's file with the given name.
func GetArchiveID(text string) (uint64, bool) {
	name, ok := parseFileName(text)
	return name.logID ^ name.number, ok
}

// archiveFile gives a new file its second name, which outlives Drop.
func (p *filePool) archiveFile(name fileName) error {
	directory := p.log.options.ArchiveDirectory
	if directory == "" {
		return nil
	}
	path := filepath.Join(directory, fileutil.FormatID(name.logID^name.number))
	if err := os.RemoveAll(path); err != nil { // An unused spare of an earlier process may have had the number.
		return err
	}
	if err := os.Link(p.log.disk.(systemDisk).getPath(name.String()), path); err != nil {
		return err
	}
	return fileutil.SyncDirectory(directory)
}
