package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path"
)

const (
	// formatVersion is the version of every other file that this package writes.
	formatVersion = 1
	// stateVersion is that of a state file, and so covers its shard's directory. Version 2 added evicted positions.
	// Version 3 added packed checkpoint states, and records of feature levels 2 and 3. Versions 4 and 5 added those of their levels.
	stateVersion = 5
)

// Each type of file starts with its own magic string.
const (
	magicState      = "CLST"
	magicApplyPoint = "CLAP"
	magicCheckpoint = "CLCP"
	magicJournal    = "CLJN"
	magicRecords    = "CLRC"
	magicTable      = "CLTB"
)

const (
	magicBytes       = 4
	checksumBytes    = 4
	envelopeOverhead = magicBytes + 1 + checksumBytes
	temporarySuffix  = ".tmp"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// encodeEnvelope returns magic, the format version, payload and their CRC-32C.
func encodeEnvelope(magic string, payload []byte) []byte {
	return encodeVersionedEnvelope(magic, formatVersion, payload)
}

func encodeVersionedEnvelope(magic string, version byte, payload []byte) []byte {
	data := append(make([]byte, 0, envelopeOverhead+len(payload)), magic...)
	data = append(append(data, version), payload...)
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// decodeEnvelope returns the payload of data, which was read from the file name.
func decodeEnvelope(name, magic string, data []byte) ([]byte, error) {
	end := len(data) - checksumBytes
	if len(data) < envelopeOverhead || string(data[:magicBytes]) != magic ||
		crc32.Checksum(data[:end], castagnoli) != binary.BigEndian.Uint32(data[end:]) {
		return nil, &CorruptionError{File: name, Reason: "checksum mismatch"}
	}
	if version := data[magicBytes]; version != formatVersion && (magic != magicState || version < formatVersion || version > stateVersion) {
		return nil, fmt.Errorf("file %s has format version %d, which this build does not read: upgrade chainlog", name, version)
	}
	return data[magicBytes+1 : end], nil
}

// isDataLoss reports whether a read failed because the bytes are gone, rather
// than for a cause that may be temporary, such as EIO or the limit on open files.
func isDataLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF)
}

// readEnvelope returns the payload of a whole file.
func readEnvelope(files FileStore, name, magic string) ([]byte, error) {
	file, err := files.OpenForRead(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	readCount, err := file.ReadAt(data, 0)
	if err != nil && !isDataLoss(err) {
		return nil, wrapReadError(err, name, 0)
	}
	return decodeEnvelope(name, magic, data[:readCount])
}

// createFile opens name as an empty file.
func createFile(files FileStore, name string) (File, error) {
	if err := files.RemoveAll(name); err != nil {
		return nil, err
	}
	return files.OpenForWrite(name)
}

// writeSyncedFile writes and syncs a whole file, but does not sync its directory.
func writeSyncedFile(files FileStore, name string, data []byte) error {
	file, err := createFile(files, name)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(data, 0); err != nil {
		return err
	}
	return file.Sync()
}

// replaceEnvelope atomically and durably replaces a whole file.
func replaceEnvelope(files FileStore, name, magic string, payload []byte) error {
	return replaceFile(files, name, encodeEnvelope(magic, payload))
}

func replaceFile(files FileStore, name string, data []byte) error {
	if err := writeSyncedFile(files, name+temporarySuffix, data); err != nil {
		return err
	}
	if err := files.Rename(name+temporarySuffix, name); err != nil {
		return err
	}
	return syncParent(files, name)
}

func syncParent(files FileStore, name string) error {
	return files.SyncDirectory(path.Dir(name))
}

func createDirectory(files FileStore, directory string) error {
	if err := files.CreateDirectory(directory); err != nil {
		return err
	}
	return syncParent(files, directory)
}

func removeDurably(files FileStore, name string) error {
	if err := files.RemoveAll(name); err != nil {
		return err
	}
	return syncParent(files, name)
}

func hasFile(files FileStore, name string) (bool, error) {
	file, err := files.OpenForRead(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, file.Close()
}
