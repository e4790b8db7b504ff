package client

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"runtime/debug"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// outboxDatabase is a bbolt file whose damage gives errors, where bbolt panics.
type outboxDatabase struct{ *bbolt.DB }

func newOutboxDamageError(cause any) error {
	return entry.Errorf(entry.CodeCorruptData, "the file is damaged (%v); keep it, and compare its input with the shard before you send that through another outbox", cause)
}

// catchDamage calls access, and converts a panic or a fault in the mapped file to an error.
func catchDamage(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = newOutboxDamageError(cause)
		}
	}()
	return access()
}

func openOutboxDatabase(path string) (database outboxDatabase, err error) {
	err = catchDamage(func() (err error) {
		if err = resetPartialOutbox(path); err != nil {
			return err
		}
		if err = checkOutboxLength(path); err == nil {
			// FreelistMapType splits a random run of free pages, which on a full disk can leave none for a large entry.
			database.DB, err = bbolt.Open(path, 0o600, &bbolt.Options{Timeout: outboxLockTimeout, FreelistType: bbolt.FreelistArrayType})
		}
		return err
	})
	return database, err
}

// resetPartialOutbox empties a file whose initialization was cut short, as by a full disk. bbolt writes four pages,
// of which the first has the transaction ID 0 until the first commit. So such a file never held an entry.
func resetPartialOutbox(path string) error {
	const magic, magicOffset, transactionIDOffset = 0xED0CDAED, 16, 64
	initialBytes := 4 * os.Getpagesize()
	if info, _ := os.Stat(path); info == nil || info.Size() == 0 || info.Size() >= int64(initialBytes) {
		return nil
	}
	// The lock conflicts with bbolt's, so no other process can commit between the read and the truncation.
	file, err := fileutil.Lock(path)
	if errors.Is(err, fileutil.ErrLocked) {
		return bolterrors.ErrTimeout
	} else if err != nil {
		return err
	}
	header := make([]byte, transactionIDOffset+8)
	_, readErr := file.ReadAt(header, 0)
	if readErr == nil && binary.NativeEndian.Uint32(header[magicOffset:]) == magic && binary.NativeEndian.Uint64(header[transactionIDOffset:]) == 0 {
		err = file.Truncate(0)
	}
	return errors.Join(err, file.Close())
}

// IsOutboxUninitialized reports whether the creation of the file at GetOutboxPath was cut short, as by a full disk.
// Such a file never held an entry.
func IsOutboxUninitialized(directory string, shard entry.ShardName) (isUninitialized bool) {
	path := GetOutboxPath(directory, shard)
	// OpenOutbox reports any error.
	_ = catchDamage(func() error {
		if err := resetPartialOutbox(path); err != nil {
			return err
		}
		if info, err := os.Stat(path); err != nil || info.Size() == 0 {
			isUninitialized = err == nil
			return err
		}
		database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: outboxLockTimeout, ReadOnly: true})
		if err != nil {
			return err
		}
		return errors.Join(database.View(func(tx *bbolt.Tx) error {
			// bbolt writes the transaction IDs 0 and 1 when it creates a file.
			isUninitialized = tx.ID() <= 1
			return nil
		}), database.Close())
	})
	return isUninitialized
}

// checkOutboxLength refuses a truncated file, which a write would extend with zeros.
func checkOutboxLength(path string) error {
	info, _ := os.Stat(path)
	if info == nil || info.Size() == 0 {
		return nil // bbolt creates the file, or reports why it cannot.
	}
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: outboxLockTimeout, ReadOnly: true})
	// bbolt has no error value for a file that ends before its two meta pages do.
	if _, isAccessError := errors.AsType[*fs.PathError](err); err != nil && !isAccessError && !errors.Is(err, bolterrors.ErrTimeout) && info.Size() < int64(2*os.Getpagesize()) {
		return newOutboxDamageError("it is truncated")
	} else if err != nil {
		return err
	}
	return errors.Join(database.View(func(tx *bbolt.Tx) error {
		info, err := os.Stat(path)
		if err == nil && info.Size() < tx.Size() {
			return newOutboxDamageError("it is truncated")
		}
		return err
	}), database.Close())
}

func (d outboxDatabase) Update(write func(*bbolt.Tx) error) error {
	return catchDamage(func() error { return d.DB.Update(write) })
}

func (d outboxDatabase) View(read func(*bbolt.Tx) error) error {
	return catchDamage(func() error { return d.DB.View(read) })
}
