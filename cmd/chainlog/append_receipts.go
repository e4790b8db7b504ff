package main

import (
	"errors"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// maxConcurrentReceiptWrites lets receipt files share the disk's syncs.
const maxConcurrentReceiptWrites = 32

// createReceiptDirectory fails unless files can be created in directory.
func createReceiptDirectory(directory string) error {
	if err := fileutil.CreateDirectory(directory); err != nil {
		return err
	}
	probe, err := os.CreateTemp(directory, ".probe")
	if err != nil {
		return err
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

// receiptWriter writes receipt files, unless its directory is "".
type receiptWriter struct {
	directory string
	writes    errgroup.Group
}

func newReceiptWriter(directory string) *receiptWriter {
	created := &receiptWriter{directory: directory}
	created.writes.SetLimit(maxConcurrentReceiptWrites)
	return created
}

// wrapCallback returns a Writer's callback that completes pending once its receipt is written.
func (w *receiptWriter) wrapCallback(pending *pendingResult) func(client.Result) {
	return func(result client.Result) {
		if w.directory == "" || result.Outcome != client.Saved {
			pending.complete(result)
			return
		}
		w.writes.Go(func() error {
			pending.receiptErr = client.SaveReceipt(w.directory, result)
			pending.complete(result)
			return nil
		})
	}
}
