package code

import (
	"bytes"
	"sync"
)

// CompressedRecords keeps verified records as the fragments from which they were decoded. It is safe for concurrent use.
type CompressedRecords struct {
	// ByteCount is the length of the records, which end the decoded page.
	ByteCount int

	mutex     sync.Mutex
	fragments Assembly
}

// TakeCompressed empties a complete Assembly into the last byteCount bytes of its records.
func (a *Assembly) TakeCompressed(byteCount int) *CompressedRecords {
	a.releaseFrom(a.layout.NeededCount)
	taken := &CompressedRecords{ByteCount: byteCount, fragments: *a}
	*a = Assembly{}
	return taken
}

// Decompress returns a copy of the records, or nil after Release.
func (c *CompressedRecords) Decompress() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.fragments.IsComplete() {
		return nil
	}
	decoded, err := c.fragments.DecodeRecords()
	if err != nil {
		return nil
	}
	defer decoded.Release()
	return bytes.Clone(decoded.Bytes[len(decoded.Bytes)-c.ByteCount:])
}

// Release lets later fragments reuse the memory. On nil it does nothing.
func (c *CompressedRecords) Release() {
	if c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.fragments.Release()
	}
}
