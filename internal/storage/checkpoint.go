package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
)

const checkpointsDirectory = "checkpoints"

// checkpointStore keeps one file per verifier state, and in memory those not yet written.
type checkpointStore struct {
	files     FileStore
	directory string

	writeMutex sync.Mutex // keeps two writers of one state from sharing its temporary file

	mutex   sync.Mutex
	pending map[uint64][]byte
}

func (c *checkpointStore) getName(position uint64) string {
	return fmt.Sprintf("%s/%016d", c.directory, position)
}

func (c *checkpointStore) write(position uint64, state []byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return replaceEnvelope(c.files, c.getName(position), magicCheckpoint, state)
}

// writePending makes every pending state durable. The caller holds the shard's syncMutex.
func (c *checkpointStore) writePending() error {
	c.mutex.Lock()
	pending := maps.Clone(c.pending)
	c.mutex.Unlock()
	for position, state := range pending {
		if err := c.write(position, state); err != nil {
			return err
		}
		c.mutex.Lock()
		delete(c.pending, position)
		c.mutex.Unlock()
	}
	return nil
}

func (c *checkpointStore) read(position uint64) ([]byte, error) {
	c.mutex.Lock()
	state, isPending := c.pending[position]
	c.mutex.Unlock()
	if isPending {
		return slices.Clone(state), nil
	}
	state, err := readEnvelope(c.files, c.getName(position), magicCheckpoint)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the state of a checkpoint at position %d: %w", position, ErrNotStored)
	}
	return state, err
}

// PutCheckpoint keeps a copy of the verifier state whose hash the checkpoint entry
// at position holds. Call it before that entry's Append. The next Sync writes it.
func (s *Shard) PutCheckpoint(position uint64, verifierState []byte) {
	c := &s.checkpoints
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		c.pending = map[uint64][]byte{}
	}
	c.pending[position] = slices.Clone(verifierState)
}

// GetCheckpoint returns the verifier state of the checkpoint entry at position.
func (s *Shard) GetCheckpoint(position uint64) ([]byte, error) {
	return useLog(s, func(log *recordLog) ([]byte, error) {
		if last := log.getPosition(); position > last {
			return nil, fmt.Errorf("checkpoint %d is above the last position %d: %w", position, last, ErrNotStored)
		}
		return s.checkpoints.read(position)
	})
}
