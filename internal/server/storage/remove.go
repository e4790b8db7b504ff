package storage

import (
	"errors"
	"io/fs"
	"slices"
)

// removalMarkerName distinguishes the remains of an interrupted RemoveShard from a shard that has lost its state files.
const removalMarkerName = "removed"

// removeShardFiles deletes a shard's directory. The marker goes after the logs.
func (s *Store) removeShardFiles(directory string) error {
	// A rename creates the marker on a full disk too.
	for _, name := range []string{stateCopyName, stateName} {
		exists, err := hasFile(s.files, directory+"/"+name)
		if exists {
			err = errors.Join(s.files.Rename(directory+"/"+name, directory+"/"+removalMarkerName), s.files.SyncDirectory(directory))
		}
		if err != nil {
			return err
		}
	}
	// The deletion of an index needs space, so the records go first. Their directories stay, since they name the indexes.
	if err := s.emptyLogDirectories(directory); err != nil {
		return err
	}
	if err := s.removeLogs(directory); err != nil {
		return err
	}
	return removeDurably(s.files, directory)
}

func (s *Store) emptyLogDirectories(shardDirectory string) error {
	ids, err := listLogIDs(s.files, shardDirectory)
	for _, id := range ids {
		directory := (&logState{ID: id}).getDirectory(shardDirectory)
		names, listErr := s.files.List(directory)
		err = errors.Join(err, listErr)
		for _, name := range names {
			err = errors.Join(err, s.files.RemoveAll(directory+"/"+name))
		}
	}
	return err
}

// resolveInterruptedRemoval finishes a removal that has taken both state files, and cancels an earlier one.
func (s *Store) resolveInterruptedRemoval(directory string) error {
	names, err := s.files.List(directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil || !slices.Contains(names, removalMarkerName):
		return err
	case slices.Contains(names, stateName):
		return errors.Join(s.files.Rename(directory+"/"+removalMarkerName, directory+"/"+stateCopyName), s.files.SyncDirectory(directory))
	}
	return s.removeShardFiles(directory)
}

// isCreationOrRemovalInterrupted reports whether a crash has left directory without a shard to check.
func isCreationOrRemovalInterrupted(files FileStore, directory string) (bool, error) {
	names, err := files.List(directory)
	if isMarked := slices.Contains(names, removalMarkerName); err != nil || isMarked || slices.Contains(names, stateName) {
		return isMarked, err
	}
	// Both state files precede the first log, and the copy is renamed first.
	ids, err := listLogIDs(files, directory)
	state, stateErr := readShardState(files, directory)
	return len(ids) == 0 && (!slices.Contains(names, stateCopyName) || stateErr == nil && state.Log.Position == 0), err
}
