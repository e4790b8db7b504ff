package transport

import "errors"

func writeDescriptor(int, []byte) (int, error) { return 0, errors.ErrUnsupported }

// sendWithoutBlocking takes nothing, and leaves the data to a Write in the background.
func (c *Conn) sendWithoutBlocking([]byte) (sentCount int, err error) {
	go func() { _, _ = c.Write(nil) }() // A failed write closes the connection.
	return 0, nil
}

// HasUnreadInput is always false on Windows, where no node runs.
func (*Conn) HasUnreadInput() bool { return false }
