package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// cursorFile has the last entry of each shard that `read` has printed or skipped. A nil one has no cursor, and stores none.
type cursorFile struct {
	path    string
	lock    *os.File
	mutex   sync.Mutex
	content struct {
		// Since is the --since of the first run, at which the shards without a cursor start. An age would move on between runs, and skip entries.
		Since   *time.Time                        `json:"since,omitempty"`
		Cursors map[entry.ShardName]client.Cursor `json:"cursors"`
	}
}

// openCursorFile refuses any other file, which storeCursor would replace. A missing or empty file starts at since, which may be nil.
func openCursorFile(path string, since *time.Time) (_ *cursorFile, err error) {
	file := &cursorFile{path: path}
	if file.lock, err = fileutil.Lock(path + ".lock"); err != nil {
		return nil, newUsageError("--cursor-file: %v", err)
	}
	data, err := fileutil.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(bytes.TrimSpace(data)) == 0 {
		file.content.Since, file.content.Cursors = since, map[entry.ShardName]client.Cursor{}
		err = fileutil.WriteJSON(path, &file.content, 0o600)
	} else if err == nil {
		err = fileutil.DecodeJSON(data, &file.content)
	}
	if err == nil && file.content.Cursors == nil {
		err = errors.New("it has no member cursors")
	}
	if err != nil {
		return nil, errors.Join(newUsageError("%s cannot be the --cursor-file: %v", path, err), file.lock.Close())
	}
	return file, nil
}

func (f *cursorFile) getCursor(shard entry.ShardName) client.Cursor {
	if f == nil {
		return client.Cursor{}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.content.Cursors[shard]
}

func (f *cursorFile) storeCursor(shard entry.ShardName, cursor client.Cursor) error {
	if f == nil {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.content.Cursors[shard] = cursor
	if err := fileutil.WriteJSON(f.path, &f.content, 0o600); err != nil {
		return fmt.Errorf("write --cursor-file: %w", err)
	}
	return nil
}
