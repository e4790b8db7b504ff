package peer

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// maxGroupBytes bounds what one group may queue for one peer. It exceeds the bytes that Raft
	// keeps in flight, so a healthy link drops nothing.
	maxGroupBytes = 48 << 20
	// maxQueueBytes bounds all groups together. Past it, only a group with an empty queue may add
	// a message, so that busy groups cannot exclude a quiet one.
	maxQueueBytes = 128 << 20
	// maxWriteBytes is the soft limit of one write to the connection.
	maxWriteBytes = 256 << 10
	// maxFlushedBytes is the most that Network.Flush sends on its caller's goroutine.
	maxFlushedBytes = 128 << 10
	// minCompressedBytes is the size from which a frame has enough entries to share their headers.
	minCompressedBytes = 4 << 10
	// groupBytes is the size of the group number that starts each frame's payload.
	groupBytes = 8
)

// Message is one frame for a peer. Its payload is the concatenation of Parts, which must not
// change after Send.
type Message struct {
	Type  transport.FrameType
	Group uint64
	Parts [][]byte
	// IsDeferred lets the message wait for Network.Flush.
	IsDeferred bool
}

func (m Message) countBytes() int {
	byteCount := transport.FrameHeaderBytes + groupBytes
	for _, part := range m.Parts {
		byteCount += len(part)
	}
	return byteCount
}

// groupQueue holds one group's messages in order.
type groupQueue struct {
	messages  []Message
	byteCount int
}

// sendQueue holds the messages for one connection, and serves the groups round-robin. writeMutex is held
// from taking messages until they are written, and is taken before mutex, which guards the queued messages.
type sendQueue struct {
	// hasMessages wakes runWriter, and hasDeferred is set while that is left to Network.Flush.
	hasDeferred atomic.Bool
	hasMessages wait.Signal
	conn        *transport.Conn
	// shouldCompress is false on loopback, where bytes cost less than compressing them.
	shouldCompress bool
	// preface is that of the Network, or nil if the peer accepts none.
	preface *atomic.Pointer[Message]

	writeMutex      sync.Mutex
	taken           []Message
	sentPreface     *Message
	buffer, scratch []byte
	// hasUnsentBytes is set while runWriter has to finish a write of flushMessages.
	hasUnsentBytes bool

	mutex  sync.Mutex
	groups map[uint64]*groupQueue
	// active lists the groups that have messages, the next to be served first.
	active    []*groupQueue
	byteCount int
}

func newSendQueue(conn *transport.Conn, shouldCompress bool) *sendQueue {
	return &sendQueue{conn: conn, shouldCompress: shouldCompress, hasMessages: wait.NewSignal(), groups: map[uint64]*groupQueue{}}
}

// runWriter sends the queued messages until ctx ends or a write fails.
func (q *sendQueue) runWriter(ctx context.Context) {
	for {
		q.writeMutex.Lock()
		var err error
		hasWritten := q.encodeQueued() || q.hasUnsentBytes
		if q.hasUnsentBytes = false; hasWritten {
			_, err = q.conn.Write(q.buffer)
		}
		q.writeMutex.Unlock()
		if err != nil {
			return
		}
		if !hasWritten {
			select {
			case <-q.hasMessages:
			case <-ctx.Done():
				return
			}
		}
	}
}

// flushMessages sends a short queue itself, as far as that does not block, and leaves the rest to runWriter.
func (q *sendQueue) flushMessages() {
	if q.getQueuedBytes() > maxFlushedBytes || !q.writeMutex.TryLock() {
		q.hasMessages.Notify()
		return
	}
	defer q.writeMutex.Unlock()
	if !q.hasUnsentBytes && q.encodeQueued() {
		isSent, err := q.conn.TryWrite(q.buffer)
		if q.hasUnsentBytes = !isSent; err != nil {
			q.conn.Close()
		}
	}
	if q.hasUnsentBytes || q.getQueuedBytes() > 0 {
		q.hasMessages.Notify()
	}
}

func (q *sendQueue) getQueuedBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.byteCount
}

// encodeQueued fills q.buffer with the next messages, and reports whether there were any.
func (q *sendQueue) encodeQueued() bool {
	q.buffer, q.taken = q.buffer[:0], q.take(q.taken[:0])
	if len(q.taken) > 0 && q.preface != nil && q.preface.Load() != q.sentPreface {
		q.sentPreface = q.preface.Load()
		q.encodeMessage(*q.sentPreface)
	}
	for _, message := range q.taken {
		q.encodeMessage(message)
	}
	clear(q.taken)
	return len(q.buffer) > 0
}

// add queues message, or returns false if a limit is reached.
func (q *sendQueue) add(message Message) bool {
	byteCount := message.countBytes()
	q.mutex.Lock()
	group := q.groups[message.Group]
	if group == nil {
		group = &groupQueue{}
		q.groups[message.Group] = group
	}
	if len(group.messages) == 0 {
		q.active = append(q.active, group)
	} else if group.byteCount+byteCount > maxGroupBytes || q.byteCount+byteCount > maxQueueBytes {
		q.mutex.Unlock()
		return false
	}
	group.messages = append(group.messages, message)
	group.byteCount += byteCount
	q.byteCount += byteCount
	q.mutex.Unlock()
	if message.IsDeferred {
		q.hasDeferred.Store(true)
	} else {
		q.hasMessages.Notify()
	}
	return true
}

// take appends to messages one message of each group in turn, up to maxWriteBytes.
func (q *sendQueue) take(messages []Message) []Message {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for takenBytes := 0; len(q.active) > 0 && takenBytes < maxWriteBytes; {
		group := q.active[0]
		q.active = q.active[1:]
		message := group.messages[0]
		group.messages[0] = Message{}
		if group.messages = group.messages[1:]; len(group.messages) > 0 {
			q.active = append(q.active, group)
		}
		byteCount := message.countBytes()
		group.byteCount -= byteCount
		q.byteCount -= byteCount
		takenBytes += byteCount
		messages = append(messages, message)
	}
	return messages
}

// encodeMessage appends message to q.buffer as a frame.
func (q *sendQueue) encodeMessage(message Message) {
	start := len(q.buffer)
	q.buffer = binary.BigEndian.AppendUint64(transport.BeginFrame(q.buffer, message.Type), message.Group)
	for _, part := range message.Parts {
		q.buffer = append(q.buffer, part...)
	}
	frame := transport.EndFrame(q.buffer, start)[start:]
	if q.shouldCompress && len(frame) >= minCompressedBytes {
		q.buffer = append(q.buffer[:start], transport.CompressFrame(&q.scratch, frame)...)
	}
}
