//go:build !linux

package rowfile

import "errors"

// Only Linux has fallocate, without which a full file system raises SIGBUS. So Create and Open fail.

func (*mapping) allocateRange(_, _ int) error { return errors.ErrUnsupported }
func (*mapping) growRange(_, _ int) error     { return errors.ErrUnsupported }
func (*mapping) prepareRange(_, _ int) error  { return errors.ErrUnsupported }
func (*mapping) releaseRange(_, _ int)        {}
