package storage

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	magicStatePack = "CLSP"
	// The newest wholeStateCount states, from which views and replicas start, keep their own files.
	wholeStateCount = 2
	// A pack is rewritten for at least minPackedStateCount states, and at most maxPackedStateCount at a time.
	minPackedStateCount = 4
	maxPackedStateCount = 64
)

// ListFiles implements statepack.Files.
func (c *checkpointStore) ListFiles() ([]string, error) {
	names, err := c.files.List(c.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// ReadPack implements statepack.Files.
func (c *checkpointStore) ReadPack(name string) ([]byte, error) {
	return c.readIntactFile(c.directory+"/"+name, magicStatePack)
}

// ReplacePack implements statepack.Files.
func (c *checkpointStore) ReplacePack(name string, data []byte) error {
	return replaceEnvelope(c.files, c.directory+"/"+name, magicStatePack, data)
}

// RemoveFile implements statepack.Files.
func (c *checkpointStore) RemoveFile(name string) error {
	return c.files.RemoveAll(c.directory + "/" + name)
}

// readIntactFile returns nil if the file is missing or damaged. The scrub then recomputes its states.
func (c *checkpointStore) readIntactFile(name, magic string) ([]byte, error) {
	payload, err := readEnvelope(c.files, name, magic)
	if isDamage(err) || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return payload, err
}

// listWholeStates returns the ascending positions whose states have their own files.
func (c *checkpointStore) listWholeStates() (positions []uint64, _ error) {
	names, err := c.ListFiles()
	for _, name := range names {
		if position, err := strconv.ParseUint(name, 10, 64); err == nil {
			positions = append(positions, position)
		}
	}
	slices.Sort(positions)
	return positions, err
}

// ListCheckpointStates returns the ascending positions whose states are in local files. It uses no index.
func (s *ShardStore) ListCheckpointStates() ([]uint64, error) {
	whole, wholeErr := s.checkpoints.listWholeStates()
	packed, packedErr := s.checkpoints.packs.ListLocalPositions()
	return slices.Compact(slices.Sorted(slices.Values(append(whole, packed...)))), errors.Join(wholeErr, packedErr)
}

// packStates moves the older states up to syncedPosition into packs. On a full disk they keep their files.
func (c *checkpointStore) packStates(ctx context.Context, log *recordLog, syncedPosition uint64) error {
	positions, err := c.listWholeStates()
	syncedCount, _ := slices.BinarySearch(positions, syncedPosition+1)
	if syncedCount < wholeStateCount+minPackedStateCount {
		return err
	}
	// Closing the log waits for this mutex, so no file is written after the shard's removal.
	log.maintenanceMutex.Lock()
	defer log.maintenanceMutex.Unlock()
	for positions = positions[:syncedCount-wholeStateCount]; len(positions) > 0 && err == nil; {
		var visitedCount int
		if err = log.throttle(ctx, maintenanceBurstBytes); err == nil {
			visitedCount, err = c.packPrefix(positions[:min(len(positions), maxPackedStateCount)])
		}
		positions = positions[visitedCount:]
	}
	if errors.Is(err, ErrNoSpace) {
		return nil
	}
	return err
}

func (c *checkpointStore) packPrefix(positions []uint64) (visitedCount int, _ error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	visitedCount, added, err := c.packs.AddStates(positions, func(position uint64) ([]byte, error) {
		return c.readIntactFile(c.getName(position), magicCheckpoint)
	})
	for i := 0; i < len(added) && err == nil; i++ {
		err = c.files.RemoveAll(c.getName(added[i]))
	}
	return visitedCount, err
}

// readState returns the state of the checkpoint at position, from the object store if it is evicted and not local.
func (c *checkpointStore) readState(log *recordLog, position uint64) ([]byte, error) {
	state, err := c.read(position)
	if errors.Is(err, ErrNotStored) {
		return c.fetchState(log, position)
	}
	return state, err
}

// fetchState reads the object store, and checks the state against the hash in the checkpoint entry.
func (c *checkpointStore) fetchState(log *recordLog, position uint64) (state []byte, _ error) {
	if !log.isEvicted(position) || log.store.options.Objects == nil {
		return nil, newMissingStateError(position)
	}
	record, err := log.getRecord(position)
	if decoded, decodeErr := entry.Decode(record.Data); decodeErr == nil && decoded.Checkpoint != nil {
		state, err = c.packs.FetchState(log.lifetime, position, decoded.Checkpoint.StateHash)
	}
	if state == nil && err == nil {
		err = newMissingStateError(position)
	}
	return state, err
}
