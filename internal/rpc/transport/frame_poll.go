package transport

import (
	"errors"
	"io"
	"syscall"
)

const (
	// MaxPolledBytes is the longest payload that PollFrames reads.
	MaxPolledBytes = 64 << 10
	// maxSharedReads is how many parts of frames the poller reads from one connection in a round.
	// A connection with more input continues on its own goroutine.
	maxSharedReads = 8
)

// PollFrames passes the payloads of the next frames to handle, which may keep them. It returns nil
// when handle returns false, and before a frame that has another type than expected or is longer
// than MaxPolledBytes; the caller then reads that frame in the usual way. After an error, the stream
// is unusable.
//
// On an append stream, handle may run on a goroutine that serves many connections, so it must not block.
func (c *Conn) PollFrames(expected FrameType, handle func(payload []byte) (shouldContinue bool)) error {
	reader := &framePoll{conn: c, expected: expected, handle: handle}
	polled := c.socket.polled.Load()
	if polled != nil {
		polled.isNonBlocking = true
		defer func() { polled.isNonBlocking = false }()
	}
	step := reader.readAvailable
	for !reader.isDone {
		if step() {
			if err := polled.waitForInput(step); err != nil {
				return err
			}
		}
	}
	return reader.err
}

// framePoll is the state of one call of PollFrames.
type framePoll struct {
	conn     *Conn
	expected FrameType
	handle   func([]byte) bool
	// payload has the capacity of the frame that is arriving, and is nil between frames.
	payload []byte
	isDone  bool
	err     error
}

// readAvailable reports whether it stopped because no more input has arrived.
func (p *framePoll) readAvailable() (isWaiting bool) {
	for i := 0; i < maxSharedReads && !p.isDone; i++ {
		if err := p.readPart(); errors.Is(err, syscall.EAGAIN) {
			return true
		} else if err != nil {
			p.isDone, p.err = true, err
		}
	}
	return false
}

// readPart completes the header or continues the payload.
func (p *framePoll) readPart() error {
	if p.payload == nil {
		frameType, length, err := p.conn.peekHeader()
		if err != nil {
			return err
		}
		if p.isDone = frameType != p.expected || length > MaxPolledBytes; !p.isDone {
			p.conn.headerCount, p.payload = 0, make([]byte, 0, length)
		}
		return nil
	}
	count, err := p.conn.Read(p.payload[len(p.payload):cap(p.payload)])
	if p.payload = p.payload[:len(p.payload)+count]; len(p.payload) == cap(p.payload) {
		// crypto/tls repeats an error that came with the last bytes.
		payload := p.payload
		p.payload = nil
		p.isDone = !p.handle(payload)
		return nil
	}
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
