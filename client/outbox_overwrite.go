package client

import (
	"bytes"
	"errors"
	"io"
	"os"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

const (
	// minOverwriteDelay lets the uploads of that period share one pass over the file.
	minOverwriteDelay = time.Second
	// A pass blocks the outbox, so it takes at most 1/overwriteTimeShare of the time.
	overwriteTimeShare = 50
)

// scheduleOverwrite arranges that the free pages, which hold the events of saved entries, are overwritten.
func (o *Outbox) scheduleOverwrite() {
	if o.isOverwriteScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(max(minOverwriteDelay, overwriteTimeShare*time.Duration(o.overwriteDuration.Load())), o.overwriteFreePages)
	}
}

func (o *Outbox) overwriteFreePages() {
	o.closeMutex.Lock()
	defer o.closeMutex.Unlock()
	o.isOverwriteScheduled.Store(false)
	err := o.database.Update(func(tx *bbolt.Tx) error {
		defer func(startTime time.Time) { o.overwriteDuration.Store(int64(time.Since(startTime))) }(time.Now())
		return zeroFreePages(tx)
	})
	// Close reports a failure that lasts.
	if err != nil && !errors.Is(err, bolterrors.ErrDatabaseNotOpen) {
		o.scheduleOverwrite()
	}
}

// zeroFreePages overwrites the pages that earlier transactions have freed, and those after the last page in use, where
// a failed or interrupted commit leaves its writes. No read transaction may be open. The commit of tx syncs the file.
func zeroFreePages(tx *bbolt.Tx) (err error) {
	file, err := os.OpenFile(tx.DB().Path(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	pageBytes := tx.DB().Info().PageSize
	content, zeros := make([]byte, pageBytes), make([]byte, pageBytes)
	for id := 0; ; id++ {
		page, err := tx.Page(id)
		if err != nil {
			return err
		}
		if page != nil && page.Type != "free" {
			continue
		}
		offset := int64(id) * int64(pageBytes)
		byteCount, err := file.ReadAt(content, offset)
		if !bytes.Equal(content[:byteCount], zeros[:byteCount]) {
			if _, err := file.WriteAt(zeros[:byteCount], offset); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
