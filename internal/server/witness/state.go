package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const stateVersion = 1

// stateFile is the stored form of a shardState. The head keeps its replicas' signatures, so it is
// evidence against a later history that conflicts with it.
type stateFile struct {
	Version int        `json:"version"`
	Head    proof.Head `json:"head"`
}

// shardState is the last head that a Service cosigned for one shard.
type shardState struct {
	path string

	// mutex is held from the comparison of a head until it is durable.
	mutex    sync.Mutex
	isLoaded bool
	// head has size 0 until the first one is saved.
	head          proof.Head
	hasLoggedFork bool
}

// load reads the file once. A damaged file is an error, because starting from size 0 would accept
// any history.
func (s *shardState) load() error {
	if s.isLoaded {
		return nil
	}
	data, err := os.ReadFile(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		s.isLoaded = true
		return nil
	} else if err != nil {
		return err
	}
	var file stateFile
	if err := fileutil.DecodeCheckedJSON(data, &file); err != nil || file.Version != stateVersion || file.Head.Size == 0 {
		return fmt.Errorf("%s is not a witness state of version %d; restore it", s.path, stateVersion)
	}
	// An earlier process may have crashed between the rename and its sync.
	if err := fileutil.SyncDirectory(filepath.Dir(s.path)); err != nil {
		return err
	}
	s.head, s.isLoaded = file.Head, true
	return nil
}

// save returns once head is durable.
func (s *shardState) save(head proof.Head) error {
	data, err := fileutil.EncodeCheckedJSON(stateFile{Version: stateVersion, Head: head})
	if err == nil {
		err = fileutil.WriteFile(s.path, data, 0o600)
	}
	if err == nil {
		s.head = head
	}
	return err
}
