package transport

import (
	"context"
	"errors"
	"io"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/budget"
)

// ReadPayload returns the payload after ReadHeader, in a buffer that the caller may keep. On an
// accepted connection, one above MaxPolledBytes first waits for the peer's share of the budgets.
func (c *Conn) ReadPayload(length int) ([]byte, error) {
	lease, err := c.reservePayload(length)
	defer lease.Release()
	if err != nil {
		return nil, err
	}
	payload := make([]byte, length)
	return payload, c.fillPayload(payload, lease)
}

// reservePayload returns nil for a short payload, which counts only as part of its connection.
func (c *Conn) reservePayload(length int) (*budget.Lease, error) {
	from := c.Peer.caller
	if length <= MaxPolledBytes || from == nil {
		return nil, nil
	}
	from.refreshClass()
	ctx, cancel := context.WithTimeout(from.ctx, receiveDeadline.Timeout)
	defer cancel()
	lease := from.newReceiveLease()
	err := lease.Acquire(ctx, int64(length))
	lease.RestartDeadline()
	return lease, err
}

func (c *Conn) fillPayload(buffer []byte, lease *budget.Lease) error {
	for len(buffer) > 0 {
		count, err := c.Read(buffer)
		lease.ExtendDeadline(count)
		// crypto/tls repeats an error that came with the last bytes.
		if buffer = buffer[count:]; len(buffer) > 0 && errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if len(buffer) > 0 && err != nil {
			return err
		}
	}
	return nil
}

// chargeUnsentBytes accounts for byteCount bytes that wait for the peer to read. It requires writeMutex.
func (c *Conn) chargeUnsentBytes(byteCount int) {
	if byteCount == 0 {
		c.sending.Release()
		c.sending = nil
		return
	}
	if c.sending == nil {
		c.sending = c.Peer.caller.newSendLease()
	}
	c.sending.ExtendDeadline(0)
	c.sending.SetAmount(int64(byteCount))
}

// releaseUnsentBytes follows Close, which has ended any Write.
func (c *Conn) releaseUnsentBytes() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.chargeUnsentBytes(0)
}

func (s *socket) countUnsentBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsent == nil {
		return 0
	}
	return len(*s.unsent)
}
