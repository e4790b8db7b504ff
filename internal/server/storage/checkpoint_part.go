package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
)

// ReadCheckpointPart returns at most maxBytes, from offset on, of the verifier state of the checkpoint
// entry at position, and the size of that state. A read from offset 0 checks the whole file.
func (s *ShardStore) ReadCheckpointPart(position, offset, maxBytes uint64) (part []byte, stateBytes uint64, err error) {
	part, err = useLog(s, func(log *recordLog) ([]byte, error) {
		if last := log.getPosition(); position > last {
			return nil, fmt.Errorf("checkpoint %d is above the last position %d: %w", position, last, ErrNotStored)
		}
		if part, stateBytes, err = s.checkpoints.readPart(position, offset, maxBytes); errors.Is(err, ErrNotStored) {
			part, err = s.checkpoints.fetchState(log, position)
			part, stateBytes = clonePart(part, offset, maxBytes), uint64(len(part))
		}
		return part, err
	})
	return part, stateBytes, err
}

func (c *checkpointStore) readPart(position, offset, maxBytes uint64) (part []byte, stateBytes uint64, err error) {
	c.mutex.Lock()
	state, isPending := c.pending[position]
	c.mutex.Unlock()
	if isPending {
		return clonePart(state, offset, maxBytes), uint64(len(state)), nil
	}
	part, stateBytes, err = readEnvelopePart(c.files, c.getName(position), magicCheckpoint, offset, maxBytes)
	if errors.Is(err, fs.ErrNotExist) {
		if state, err = c.packs.ReadLocalState(position); state == nil && err == nil {
			err = newMissingStateError(position)
		}
		part, stateBytes = clonePart(state, offset, maxBytes), uint64(len(state))
	} else if isDataLoss(err) {
		err = &CorruptionError{File: c.getName(position), Reason: err.Error()}
	}
	return part, stateBytes, wrapReadError(err, c.getName(position), 0)
}

func clonePart(state []byte, offset, maxBytes uint64) []byte {
	part := state[min(offset, uint64(len(state))):]
	return slices.Clone(part[:min(maxBytes, uint64(len(part)))])
}

func newMissingStateError(position uint64) error {
	return fmt.Errorf("the state of a checkpoint at position %d: %w", position, ErrNotStored)
}

// readEnvelopePart is readEnvelope for a range of the payload, in memory proportional to that range.
func readEnvelopePart(files FileStore, name, magic string, offset, maxBytes uint64) (part []byte, payloadBytes uint64, err error) {
	file, err := files.OpenForRead(name)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, 0, err
	}
	if payloadBytes = uint64(max(size-envelopeOverhead, 0)); offset == 0 && payloadBytes <= maxBytes {
		part, err = readEnvelope(files, name, magic)
		return part, payloadBytes, err
	}
	if offset == 0 {
		if err := checkEnvelopeChecksum(file, name, size); err != nil {
			return nil, 0, err
		}
	}
	offset = min(offset, payloadBytes)
	part = make([]byte, min(maxBytes, payloadBytes-offset))
	_, err = file.ReadAt(part, envelopeOverhead-checksumBytes+int64(offset))
	return part, payloadBytes, err
}

func checkEnvelopeChecksum(file File, name string, size int64) error {
	hash, stored := crc32.New(castagnoli), make([]byte, checksumBytes)
	_, err := io.Copy(hash, io.NewSectionReader(file, 0, size-checksumBytes))
	if err == nil {
		_, err = file.ReadAt(stored, size-checksumBytes)
	}
	if err == nil && hash.Sum32() != binary.BigEndian.Uint32(stored) {
		return &CorruptionError{File: name, Reason: "checksum mismatch"}
	}
	return err
}
