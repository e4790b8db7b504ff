package raftlog

import (
	"bytes"
	"context"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/wal"
)

const (
	minLocatedPartBytes = 4 << 10
	// maxEntryGapBytes bounds the framing before an entry in a proposal.
	maxEntryGapBytes = 32
)

// locatedPart is the rest of a durable proposal, after the entries that Locate has returned.
type locatedPart struct {
	write    uint64
	data     []byte
	location wal.Location
}

func (g *Group) addLocatedParts(write uint64, parts [][]byte, location wal.Location) {
	g.locatedMutex.Lock()
	defer g.locatedMutex.Unlock()
	for _, part := range parts {
		if len(part) >= minLocatedPartBytes {
			g.located = append(g.located, locatedPart{write, part, location})
		}
		location.Offset += int64(len(part))
	}
}

// releaseLocatedParts forgets the parts whose files Erase may delete.
func (g *Group) releaseLocatedParts(firstNeeded uint64) {
	g.locatedMutex.Lock()
	defer g.locatedMutex.Unlock()
	for len(g.located) > 0 && g.located[0].write < firstNeeded {
		g.located[0], g.located = locatedPart{}, g.located[1:]
	}
}

// Locate returns where the archive holds data, which is the next entry that the replica applies.
// It compares the bytes, so a truncated or skipped entry can only make it fail.
func (g *Group) Locate(data []byte) (wal.Location, bool) {
	g.locatedMutex.Lock()
	defer g.locatedMutex.Unlock()
	for i := range g.located {
		part := &g.located[i]
		if gap := bytes.Index(part.data[:min(len(part.data), maxEntryGapBytes+len(data))], data); gap >= 0 {
			location := wal.Location{File: part.location.File, Offset: part.location.Offset + int64(gap)}
			part.data, part.location.Offset = part.data[gap+len(data):], location.Offset+int64(len(data))
			clear(g.located[:i])
			g.located = g.located[i:]
			return location, true
		}
	}
	return wal.Location{}, false
}

// eraseArchive deletes the archived files that the log has dropped, once no segment refers to them.
func (l *Log) eraseArchive(ctx context.Context) error {
	if l.archiveDirectory == "" {
		return nil
	}
	archived, err := os.ReadDir(l.archiveDirectory)
	if err != nil {
		return err
	}
	live, err := os.ReadDir(l.directory)
	if err != nil {
		return err
	}
	isLive := map[string]bool{}
	for _, file := range live {
		if id, ok := wal.GetArchiveID(file.Name()); ok {
			isLive[fileutil.FormatID(id)] = true
		}
	}
	if err := l.ResolveReferences(ctx); err != nil {
		return err
	}
	for _, file := range archived {
		if !isLive[file.Name()] {
			if err := os.Remove(filepath.Join(l.archiveDirectory, file.Name())); err != nil {
				return err
			}
		}
	}
	return fileutil.SyncDirectory(l.archiveDirectory)
}
