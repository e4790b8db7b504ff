package fileutil

import (
	"errors"
	"syscall"
	"time"
)

const descriptorRetryInterval = 50 * time.Millisecond

// RetryWithoutDescriptors repeats operation while it fails for lack of a file descriptor. Unlike a failed write or sync,
// that leaves the disk as it was, and the connections that hold the descriptors time out.
func RetryWithoutDescriptors(operation func() error) error {
	for {
		if err := operation(); !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return err
		}
		time.Sleep(descriptorRetryInterval)
	}
}
