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

// sendQueue holds the messages for one connection, and serves the groups round-robin.
type sendQueue struct {
	// hasMessages wakes runWriter, and hasDeferred is set while that is left to Network.Flush.
	hasDeferred atomic.Bool
	hasMessages wait.Signal
	conn        *transport.Conn
	// shouldCompress is false on loopback, where bytes cost less than compressing them.
	shouldCompress bool
	// preface is that of the Network, or nil if the peer accepts none.
	preface *atomic.Pointer[Message]
	// buffer and scratch belong to runWriter.
	buffer, scratch []byte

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
	var messages []Message
	var sentPreface *Message
	for {
		if messages = q.take(messages[:0]); len(messages) == 0 {
			select {
			case <-q.hasMessages:
				continue
			case <-ctx.Done():
				return
			}
		}
		q.buffer = q.buffer[:0]
		if q.preface != nil && q.preface.Load() != sentPreface {
			sentPreface = q.preface.Load()
			q.encodeMessage(*sentPreface)
		}
		for _, message := range messages {
			q.encodeMessage(message)
		}
		clear(messages)
		if _, err := q.conn.Write(q.buffer); err != nil {
			return
		}
	}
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
