package view

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// A start buffers readAheadBytesPerRow for each row that it loads, since the load's duration follows their number.
const (
	readAheadBytesPerRow = 1 << 10
	maxReadAheadBytes    = 3 << 29
)

// earlyStream is the stream of one start. It opens before the rows are loaded, so that the view
// receives the log with all live views, and verifies it while the load waits for the network.
type earlyStream struct {
	// ReadAheadStream is nil until openStream succeeds.
	*viewsource.ReadAheadStream
	shard   *shardView
	options viewsource.StreamOptions
	// startVerifier is the encoded verifier before the first record.
	startVerifier []byte
}

// openStream keeps the open stream if that has the same options. rowCount rows are still to be loaded.
func (e *earlyStream) openStream(ctx context.Context, options viewsource.StreamOptions, rowCount uint64) error {
	if e.ReadAheadStream != nil && e.options == options {
		return nil
	}
	e.closeStream()
	e.shard.cache.expectReplay()
	stream, err := e.shard.source.OpenStream(ctx, options)
	if err != nil {
		return err
	}
	if e.startVerifier = nil; options.Checkpoint != 0 {
		stream.InspectVerifier(func(state *verifier.Verifier) { e.startVerifier = state.EncodeState() })
	}
	maxBytes := int(min(rowCount, maxReadAheadBytes/readAheadBytesPerRow)) * readAheadBytesPerRow
	e.ReadAheadStream, e.options = viewsource.StartReadAhead(stream, maxBytes), options
	return nil
}

// openAhead is openStream before a load. A failure only costs time: the call after the load reports it.
func (e *earlyStream) openAhead(ctx context.Context, options viewsource.StreamOptions, rowCount uint64) {
	if err := e.openStream(ctx, options, rowCount); err != nil {
		e.shard.logger.Debug("stream not opened before the load", "error", err)
	}
}

func (e *earlyStream) closeStream() {
	if e.ReadAheadStream != nil {
		e.Close()
		e.ReadAheadStream = nil
	}
}
