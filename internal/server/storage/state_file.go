package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
)

// Only the state ties the records to the write-ahead log, so it is stored twice. A crash can leave the
// files one write apart, and the other files then fit both.
const (
	stateName     = "state"
	stateCopyName = "state.copy"
)

func isStateLost(err error) bool { return IsCorruption(err) || errors.Is(err, fs.ErrNotExist) }

// readShardState reads the state file, or its copy if the file is damaged or missing.
func readShardState(files FileStore, directory string) (state shardState, err error) {
	payload, err := readEnvelope(files, directory+"/"+stateName, magicState)
	if isStateLost(err) {
		if copied, copyErr := readEnvelope(files, directory+"/"+stateCopyName, magicState); !isStateLost(copyErr) {
			payload, err = copied, copyErr
		}
	}
	if err == nil {
		err = json.Unmarshal(payload, &state)
	}
	return state, err
}

// checkStateFiles reports whether both files are intact and equal.
func checkStateFiles(files FileStore, directory string) (areEqual bool, _ error) {
	payload, err := readEnvelope(files, directory+"/"+stateName, magicState)
	if err != nil {
		return false, err
	}
	copied, err := readEnvelope(files, directory+"/"+stateCopyName, magicState)
	var state shardState
	if errors.Is(err, fs.ErrNotExist) && json.Unmarshal(payload, &state) == nil && !state.HasCopy {
		return false, nil
	}
	return err == nil && bytes.Equal(payload, copied), err
}

// writeStateFiles durably replaces both files, each atomically.
func writeStateFiles(files FileStore, directory string, state shardState) error {
	state.HasCopy = true
	payload, err := json.Marshal(state)
	if err != nil {
		return err
	}
	data := encodeVersionedEnvelope(magicState, stateVersion, payload)
	names := []string{directory + "/" + stateCopyName, directory + "/" + stateName}
	for _, name := range names {
		if err := writeSyncedFile(files, name+temporarySuffix, data); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := files.Rename(name+temporarySuffix, name); err != nil {
			return err
		}
	}
	return files.SyncDirectory(directory)
}

// repairStateFiles makes both files equal. It must precede any change to the logs, which would invalidate one of them.
func repairStateFiles(files FileStore, directory string) error {
	if areEqual, _ := checkStateFiles(files, directory); areEqual {
		return nil
	}
	state, err := readShardState(files, directory)
	if err == nil {
		err = writeStateFiles(files, directory, state)
	}
	if errors.Is(err, ErrNoSpace) {
		// A shard with one intact state file opens on a full disk. Its next sync writes the copy.
		if _, readErr := readEnvelope(files, directory+"/"+stateName, magicState); readErr == nil {
			return removeDurably(files, directory+"/"+stateCopyName)
		} else if isStateLost(readErr) {
			return errors.Join(files.Rename(directory+"/"+stateCopyName, directory+"/"+stateName), files.SyncDirectory(directory))
		}
	}
	return err
}
