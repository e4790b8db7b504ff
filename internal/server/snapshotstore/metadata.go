package snapshotstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// loadMetadata reads the manifests and composites, and removes the temporary and the malformed files.
func (s *shardStore) loadMetadata() error {
	s.unreadableMetadata, s.initialFiles = map[string]func() error{}, map[entry.Hash]bool{}
	loaders := map[string]func(entry.Hash) error{manifestDirectoryName: s.loadManifest, compositeDirectoryName: s.loadComposite, chunkDirectoryName: nil}
	for subdirectory, loadFile := range loaders {
		err := s.removeFiles(subdirectory, func(hash entry.Hash) bool {
			s.initialFiles[hash] = true
			if loadFile != nil {
				s.unreadableMetadata[filepath.Join(s.directory, subdirectory, hash.String())] = func() error { return loadFile(hash) }
			}
			return false
		})
		if err != nil {
			return err
		}
	}
	return s.loadUnreadableMetadata()
}

// loadUnreadableMetadata tries each file of s.unreadableMetadata. One whose read fails stays, since its content may be intact.
func (s *shardStore) loadUnreadableMetadata() error {
	return s.resolveUnreadableMetadata(func(loadErr error) bool {
		return errors.Is(loadErr, snapshot.ErrMalformed) || errors.Is(loadErr, fs.ErrNotExist)
	})
}

// resolveUnreadableMetadata loads each file of s.unreadableMetadata, or removes it if shouldRemove accepts the error.
func (s *shardStore) resolveUnreadableMetadata(shouldRemove func(loadErr error) bool) error {
	for path, loadFile := range s.unreadableMetadata {
		if loadErr := loadFile(); loadErr != nil {
			if !shouldRemove(loadErr) {
				continue
			}
			if err := removeDurably(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		delete(s.unreadableMetadata, path)
	}
	if len(s.unreadableMetadata) != 0 || s.initialFiles == nil {
		return nil
	}
	// After a failure the map stays non-nil, so that the next call repeats the removal.
	clear(s.initialFiles)
	err := s.removeUnreferencedChunks()
	if err == nil {
		s.initialFiles = nil
	}
	return err
}

func (s *shardStore) loadManifest(hash entry.Hash) error {
	if s.manifests[hash] != nil {
		return nil // An upload or a copy has replaced the file.
	}
	data, readErr := os.ReadFile(s.getManifestPath(hash))
	info, statErr := os.Stat(s.getManifestPath(hash))
	if err := errors.Join(readErr, statErr); err != nil {
		return err
	}
	manifest, err := snapshot.DecodeManifest(data)
	if err != nil || snapshot.HashManifest(data) != hash {
		return snapshot.ErrMalformed
	}
	s.manifests[hash] = newStoredManifest(manifest, info.ModTime())
	s.attestedThrough = min(s.attestedThrough, manifest.Checkpoint)
	return nil
}

func (s *shardStore) loadComposite(hash entry.Hash) error {
	composite, err := readComposite(s.getCompositePath(hash))
	if err == nil {
		s.composites.LoadOrStore(hash, composite)
	}
	return err
}

// removeUnreadableMetadata removes the files that still fail to load, and the chunks that only they refer to.
// An erasure needs that: without the manifest, it cannot tell whether those rows belong to the log's history.
func (s *shardStore) removeUnreadableMetadata() error {
	return s.resolveUnreadableMetadata(func(error) bool { return true })
}
