// Package transport carries chainlog's traffic: TLS 1.3 with Ed25519 identities
// on one port, where ALPN selects either HTTP (the Connect API) or a stream of
// length-prefixed frames.
package transport

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"syscall"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/budget"
)

// FrameType tells what a frame's payload is.
type FrameType uint8

// The frame types of the append and tail streams; each payload is the protobuf
// message of the same name. The peer stream defines its own, from FramePeerBase.
const (
	FrameError          FrameType = 1
	FrameAppendRequest  FrameType = 2
	FrameAppendResponse FrameType = 3
	FrameTailRequest    FrameType = 4
	FrameTailStatus     FrameType = 5
	FrameTailRedirect   FrameType = 6
	FramePage           FrameType = 7
	FrameTailMode       FrameType = 8
	FrameTreeAssignment FrameType = 9
	FrameTreeReport     FrameType = 10
	FrameStripeDemand   FrameType = 11
	// FrameFragment has the encoding of package fanout/code.
	FrameFragment   FrameType = 12
	FrameRelayProbe FrameType = 13
	FramePeerBase   FrameType = 32

	// compressedFlag in the type byte marks a payload that is an S2 block.
	compressedFlag FrameType = 0x80
)

const (
	// FrameHeaderBytes is the size of a big-endian uint32 payload length and a type byte.
	FrameHeaderBytes = 5
	// MaxMessageBytes limits a frame's payload, compressed or not, and a Connect message.
	MaxMessageBytes = 16 << 20

	// maxErrorBytes limits the payload of an error frame.
	maxErrorBytes = 64 << 10
	// maxRetainedBytes is the largest read buffer that a connection keeps between frames.
	maxRetainedBytes = 2 << 20
	// minGrowthBytes is the first step by which a read buffer grows toward a declared length.
	minGrowthBytes = 64 << 10
	// minCompressedBytes is the size below which compression saves too little to try.
	minCompressedBytes = 512
)

// BeginFrame appends a frame header to buffer. Append the payload to the result,
// then call EndFrame with the length that buffer had before this call.
func BeginFrame(buffer []byte, frameType FrameType) []byte {
	return append(buffer, 0, 0, 0, 0, byte(frameType))
}

// EndFrame completes the frame that starts at offset start and ends with buffer.
func EndFrame(buffer []byte, start int) []byte {
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-FrameHeaderBytes))
	return buffer
}

// AppendFrame appends message to buffer as one frame.
func AppendFrame(buffer []byte, frameType FrameType, message proto.Message) ([]byte, error) {
	framed, err := proto.MarshalOptions{}.MarshalAppend(BeginFrame(buffer, frameType), message)
	if err != nil {
		return buffer, fmt.Errorf("encode a frame of type %d: %w", frameType, err)
	}
	return EndFrame(framed, len(buffer)), nil
}

// CompressFrame returns the compressed form of one encoded frame in scratch, which it grows, or frame
// itself if compression saves less than an eighth. ReadFrame accepts both.
func CompressFrame(scratch *[]byte, frame []byte) []byte {
	payload := frame[FrameHeaderBytes:]
	if len(payload) < minCompressedBytes {
		return frame
	}
	maxLength := FrameHeaderBytes + s2.MaxEncodedLen(len(payload))
	*scratch = slices.Grow((*scratch)[:0], maxLength)
	compressed := (*scratch)[:maxLength]
	BeginFrame(compressed[:0], FrameType(frame[FrameHeaderBytes-1])|compressedFlag)
	length := len(s2.Encode(compressed[FrameHeaderBytes:], payload))
	if length > len(payload)-len(payload)/8 {
		return frame
	}
	return EndFrame(compressed[:FrameHeaderBytes+length], 0)
}

// Conn is a framed stream. One goroutine may read while any number write. Write
// sends frames that are already encoded; put several in one call to share a system call.
type Conn struct {
	net.Conn
	// Peer is the other end.
	Peer Peer
	// MaxFrameBytes limits the payloads that ReadFrame accepts.
	MaxFrameBytes int

	socket *socket
	// rawConn is nil unless the socket has a file descriptor.
	rawConn    syscall.RawConn
	writeMutex sync.Mutex
	// sending is set while bytes wait for the peer of an accepted connection. writeMutex guards it.
	sending *budget.Lease
	// flushingBytes is what a Flush in progress sends. writeMutex guards it.
	flushingBytes int

	// header holds the first headerCount bytes of the next frame.
	header       [FrameHeaderBytes]byte
	headerCount  int
	payload      []byte
	decompressed []byte
}

// NewConn returns a framed stream over conn that accepts frames up to MaxMessageBytes.
func NewConn(conn net.Conn, peer Peer) *Conn {
	buffered := &socket{Conn: conn, isBuffered: true}
	return &Conn{Conn: buffered, Peer: peer, MaxFrameBytes: MaxMessageBytes, socket: buffered}
}

// newTLSStream is NewConn for a TLS connection over a socket, after its handshake. Append streams,
// which are many and mostly idle, move to the poller.
func newTLSStream(tlsConn *tls.Conn) (*Conn, error) {
	state := tlsConn.ConnectionState()
	conn := &Conn{Conn: tlsConn, Peer: newPeer(&state, tlsConn.RemoteAddr().String()), MaxFrameBytes: MaxMessageBytes, socket: tlsConn.NetConn().(*socket)}
	conn.socket.mutex.Lock()
	defer conn.socket.mutex.Unlock()
	conn.socket.isBuffered = true
	tcpConn, ok := conn.socket.Conn.(*net.TCPConn)
	if !ok {
		return conn, nil
	}
	// It fails only for a nil connection.
	conn.rawConn, _ = tcpConn.SyscallConn()
	if state.NegotiatedProtocol == string(ProtocolTail) || state.NegotiatedProtocol == string(ProtocolPeer) {
		conn.socket.direct.Store(new(newDirectConn(tcpConn, conn.rawConn)))
	}
	if state.NegotiatedProtocol != string(ProtocolAppend) {
		return conn, nil
	}
	polled, err := newPolledConn(tcpConn)
	if err != nil {
		return nil, err
	}
	conn.socket.polled.Store(polled)
	return conn, nil
}

// ReadFrame returns the next frame, whose payload is valid until the next call.
// An error frame is returned as an *entry.Error, and so is a malformed frame.
// A stream that ends between frames gives io.EOF.
func (c *Conn) ReadFrame() (FrameType, []byte, error) {
	if cap(c.payload) > maxRetainedBytes || cap(c.decompressed) > maxRetainedBytes {
		c.payload, c.decompressed = nil, nil
	}
	frameType, length, err := c.ReadHeader()
	if err != nil {
		return 0, nil, err
	}
	payload, err := c.readPayload(length)
	if err == nil && frameType&compressedFlag != 0 {
		frameType &^= compressedFlag
		payload, err = c.decompress(payload)
	}
	if err != nil {
		return 0, nil, err
	}
	return frameType, payload, nil
}

// ReadOwnedFrame is ReadFrame with a new payload, which the caller may keep. It reserves a declared
// length at once, so it is for authenticated peers.
func (c *Conn) ReadOwnedFrame() (FrameType, []byte, error) {
	frameType, length, err := c.ReadHeader()
	if err != nil {
		return 0, nil, err
	}
	if frameType&compressedFlag == 0 {
		payload, err := c.ReadPayload(length)
		return frameType, payload, err
	}
	payload, err := c.readPayload(length)
	if err == nil {
		payload, err = c.decompress(payload)
		c.decompressed = nil
	}
	return frameType &^ compressedFlag, payload, err
}

// ReadHeader begins a frame for a caller that reads the payload's length bytes
// itself, into memory that it keeps. It returns errors as ReadFrame does. The
// type of a compressed frame equals none of the FrameType constants.
func (c *Conn) ReadHeader() (frameType FrameType, length int, err error) {
	if frameType, length, err = c.peekHeader(); err != nil {
		return 0, 0, err
	}
	if c.headerCount = 0; frameType != FrameError {
		return frameType, length, nil
	}
	if length > maxErrorBytes {
		return 0, 0, entry.Errorf(entry.CodeMalformedFrame, "error frame of %d bytes exceeds the limit of %d bytes", length, maxErrorBytes)
	}
	var message api.Error
	payload, err := c.readPayload(length)
	if err == nil {
		err = DecodeFrame(payload, &message)
	}
	if err != nil {
		return 0, 0, err
	}
	return 0, 0, DecodeError(&message)
}

// peekHeader returns the next frame's header without consuming it. It resumes after a temporary error.
func (c *Conn) peekHeader() (frameType FrameType, length int, err error) {
	count, err := io.ReadFull(c.Conn, c.header[c.headerCount:])
	if c.headerCount += count; err == io.EOF && c.headerCount > 0 {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return 0, 0, err
	}
	length = int(min(binary.BigEndian.Uint32(c.header[:]), math.MaxInt32)) // An int may have 32 bits.
	return FrameType(c.header[4]), length, c.checkLength(length)
}

func (c *Conn) checkLength(length int) error {
	if length > c.MaxFrameBytes {
		return entry.Errorf(entry.CodeMalformedFrame, "frame payload of %d bytes exceeds the limit of %d bytes", length, c.MaxFrameBytes)
	}
	return nil
}

// readPayload grows the buffer as bytes arrive, so that a declared length alone reserves little memory.
func (c *Conn) readPayload(length int) ([]byte, error) {
	lease, err := c.reservePayload(length)
	defer lease.Release()
	if err != nil {
		return nil, err
	}
	c.payload = c.payload[:0]
	for start := 0; start < length; start = len(c.payload) {
		end := min(length, max(cap(c.payload), 2*start, minGrowthBytes))
		c.payload = slices.Grow(c.payload, end-start)[:end]
		if err := c.fillPayload(c.payload[start:], lease); err != nil {
			return nil, err
		}
	}
	return c.payload, nil
}

func (c *Conn) decompress(block []byte) ([]byte, error) {
	length, err := s2.DecodedLen(block)
	if err == nil {
		if err := c.checkLength(length); err != nil {
			return nil, err
		}
		c.decompressed, err = s2.Decode(c.decompressed[:cap(c.decompressed)], block)
	}
	if err != nil {
		return nil, entry.Errorf(entry.CodeMalformedFrame, "compressed frame payload of %d bytes does not decode: %v", len(block), err)
	}
	return c.decompressed, nil
}

// DecodeFrame decodes a frame's payload into message, which keeps no reference to it.
func DecodeFrame(payload []byte, message proto.Message) error {
	if err := proto.Unmarshal(payload, message); err != nil {
		return entry.Errorf(entry.CodeMalformedFrame, "frame payload is not a valid %s: %v", message.ProtoReflect().Descriptor().Name(), err)
	}
	return nil
}

// ReadMessage reads one frame, which must have the expected type, into message.
func (c *Conn) ReadMessage(expected FrameType, message proto.Message) error {
	payload, err := c.ReadExpectedFrame(expected)
	if err != nil {
		return err
	}
	return DecodeFrame(payload, message)
}

// ReadExpectedFrame is ReadFrame for a frame that must have the expected type.
func (c *Conn) ReadExpectedFrame(expected FrameType) ([]byte, error) {
	frameType, payload, err := c.ReadFrame()
	if err != nil {
		return nil, err
	}
	return payload, CheckFrameType(frameType, expected)
}

// CheckFrameType fails unless a received frame has the expected type.
func CheckFrameType(actual, expected FrameType) error {
	if actual != expected {
		return entry.Errorf(entry.CodeMalformedFrame, "received a frame of type %d, expected type %d", actual, expected)
	}
	return nil
}

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// WriteMessage sends message as one frame.
func (c *Conn) WriteMessage(frameType FrameType, message proto.Message) error {
	_, err := writeEncoded(frameType, message, c.Write)
	return err
}

// TryWriteMessage is TryWrite for one message.
func (c *Conn) TryWriteMessage(frameType FrameType, message proto.Message) (isSent bool, err error) {
	return writeEncoded(frameType, message, c.TryWrite)
}

func writeEncoded[T any](frameType FrameType, message proto.Message, write func([]byte) (T, error)) (result T, err error) {
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	if *buffer, err = AppendFrame((*buffer)[:0], frameType, message); err != nil {
		return result, err
	}
	return write(*buffer)
}

// WriteError sends err as an error frame, which ends the stream for the reader.
func (c *Conn) WriteError(err error) error {
	return c.WriteMessage(FrameError, EncodeError(err))
}
