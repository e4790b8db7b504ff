package viewsource

import (
	"context"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
)

// ReadAheadStream receives and verifies a Stream's records while its caller loads the rows that they
// apply to. Once the caller has caught up with it, or its buffer is full, it only passes calls on.
type ReadAheadStream struct {
	Stream
	cancel context.CancelFunc
	reader sync.WaitGroup

	mutex  sync.Mutex
	buffer recordBuffer
	// err is the Stream's final error.
	err error

	decoder recordDecoder
}

// StartReadAhead buffers about maxBytes of the records of stream.
func StartReadAhead(stream Stream, maxBytes int) *ReadAheadStream {
	ctx, cancel := context.WithCancel(context.Background())
	s := &ReadAheadStream{Stream: stream, cancel: cancel}
	s.reader.Go(func() {
		for hasSpace := maxBytes > 0; hasSpace && ctx.Err() == nil; {
			records, err := stream.ReadRecords(ctx)
			s.mutex.Lock()
			if s.buffer.appendRecords(records); ctx.Err() == nil {
				s.err = err
			}
			hasSpace = err == nil && s.buffer.byteCount < maxBytes
			s.mutex.Unlock()
		}
	})
	return s
}

// IsAhead reports whether the verifier may be past the records that ReadRecords has returned.
func (s *ReadAheadStream) IsAhead() bool { return s.getBlockCount() != 0 }

func (s *ReadAheadStream) getBlockCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.buffer.blocks)
}

func (s *ReadAheadStream) stopReader() {
	s.cancel()
	s.reader.Wait()
}

// ReadRecords implements Stream.
func (s *ReadAheadStream) ReadRecords(ctx context.Context) ([]client.Record, error) {
	s.decoder.freeBlock()
	// The reader appends to the last block.
	if s.getBlockCount() <= 1 {
		s.stopReader()
	}
	block, err := s.takeBlock(ctx)
	if err != nil {
		return nil, err
	} else if block != nil {
		return s.decoder.decodeBlock(block), nil
	}
	s.decoder = recordDecoder{}
	return s.Stream.ReadRecords(ctx)
}

func (s *ReadAheadStream) takeBlock(ctx context.Context) (*recordBlock, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil || len(s.buffer.blocks) == 0 {
		return nil, s.err
	} else if err := ctx.Err(); err != nil {
		return nil, err
	}
	return s.buffer.takeBlock(), nil
}

// Close implements Stream.
func (s *ReadAheadStream) Close() {
	s.stopReader()
	s.Stream.Close()
	s.decoder.freeBlock()
	for block := s.buffer.takeBlock(); block != nil; block = s.buffer.takeBlock() {
		block.freeData()
	}
}
