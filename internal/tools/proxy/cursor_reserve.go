package proxy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const (
	// reserveDirectory holds the files that become cursor files while the disk is full.
	reserveDirectory = "cursor-reserve"
	reserveFileCount = 32
)

func (s *CursorStore) getReservePath(index int) string {
	return filepath.Join(s.directory, reserveDirectory, fmt.Sprint(index))
}

// CreateReserve allocates the blocks for the first reads of reserveFileCount shards on a full disk.
func (s *CursorStore) CreateReserve() error {
	err := os.MkdirAll(filepath.Join(s.directory, reserveDirectory), 0o700)
	for index := 0; index < reserveFileCount && err == nil; index++ {
		if !s.hasReserveFile(index) {
			err = os.WriteFile(s.getReservePath(index), make([]byte, binary.Size(deliveryState{})), 0o600)
		}
	}
	return err
}

// hasReserveFile does not count a file that a crash or a full disk has left empty.
func (s *CursorStore) hasReserveFile(index int) bool {
	info, err := s.fileSystem.Stat(s.getReservePath(index))
	return err == nil && info.Size() > 0
}

// writeStateFromReserve writes state to a file of the reserve, and only then renames that to path.
func (s *CursorStore) writeStateFromReserve(path string, state deliveryState) error {
	for index := range reserveFileCount {
		if !s.hasReserveFile(index) {
			continue
		}
		if err := s.overwriteFile(s.getReservePath(index), state); err != nil {
			return err
		}
		return s.fileSystem.Rename(s.getReservePath(index), path)
	}
	return errors.New("the disk is full, and no reserved cursor file is left; free some space")
}
