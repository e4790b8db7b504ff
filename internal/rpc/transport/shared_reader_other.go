//go:build !linux

package transport

// SharedReader runs a read loop only on its own goroutine on this system.
type SharedReader struct{}

// NewSharedReader returns a SharedReader.
func (*Conn) NewSharedReader() *SharedReader { return &SharedReader{} }

// Run returns the error of readLoop.
func (*SharedReader) Run(readLoop func() error) error { return readLoop() }

// ReadAvailable does nothing.
func (*SharedReader) ReadAvailable() {}

// IsOnOwnGoroutine returns true.
func (*SharedReader) IsOnOwnGoroutine() bool { return true }

// SetDeferred does nothing.
func (*SharedReader) SetDeferred(bool) {}
