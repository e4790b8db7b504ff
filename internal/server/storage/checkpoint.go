package storage

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/statepack"
)

const (
	checkpointsDirectory = "checkpoints"
	// maxPendingStateBytes bounds the states that wait in memory for a sync, apart from the latest.
	maxPendingStateBytes = 32 << 20
)

// checkpointStore keeps a file for each recent verifier state, the older ones in packs, and in memory those not yet written.
type checkpointStore struct {
	files     FileStore
	directory string
	packs     *statepack.Library

	writeMutex sync.Mutex // keeps two writers of one state from sharing its temporary file; taken before the locks of packs

	mutex   sync.Mutex
	pending map[uint64][]byte
}

func newCheckpointStore(files FileStore, shardDirectory string, objects derived.Store) *checkpointStore {
	c := &checkpointStore{files: files, directory: shardDirectory + "/" + checkpointsDirectory}
	c.packs = statepack.NewLibrary(c, objects)
	return c
}

func (c *checkpointStore) getName(position uint64) string {
	return fmt.Sprintf("%s/%016d", c.directory, position)
}

func (c *checkpointStore) write(position uint64, state []byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if exists, err := hasFile(c.files, c.directory); !exists {
		// The scrub recomputes the states of a deleted directory.
		if err := errors.Join(err, createDirectory(c.files, c.directory)); err != nil {
			return err
		}
	}
	return replaceEnvelope(c.files, c.getName(position), magicCheckpoint, state)
}

// writeIfPresent ignores the nil state of a record that is not a checkpoint.
func (c *checkpointStore) writeIfPresent(position uint64, state []byte) error {
	if state == nil {
		return nil
	}
	return c.write(position, state)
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
	state, _, err := c.readPart(position, 0, math.MaxUint64)
	return state, err
}

// addPending keeps a copy of the verifier state whose hash the checkpoint entry at position holds.
// Above maxPendingStateBytes it writes the state instead. If that fails, the next sync retries and reports it.
func (c *checkpointStore) addPending(position uint64, verifierState []byte) {
	if c.countPendingBytes() >= maxPendingStateBytes && c.write(position, verifierState) == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		c.pending = map[uint64][]byte{}
	}
	c.pending[position] = slices.Clone(verifierState)
}

func (c *checkpointStore) countPendingBytes() (byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, state := range c.pending {
		byteCount += len(state)
	}
	return byteCount
}

// GetCheckpoint returns the verifier state of the checkpoint entry at position.
func (s *ShardStore) GetCheckpoint(position uint64) ([]byte, error) {
	state, _, err := s.ReadCheckpointPart(position, 0, math.MaxUint64)
	return state, err
}
