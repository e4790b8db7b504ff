package feed

import (
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// page is a run of records under a head.
type page struct {
	message *api.Page
	// compressed, if set, replaces the records of message.
	compressed  *code.CompressedRecords
	first, last uint64
	byteCount   int
	createdAt   time.Time
	// isStriped reports that subscribers which receive stripes get the page only that way.
	isStriped bool
	endsGroup bool
}

// newPage keeps message, which must have a record.
func newPage(message *api.Page) *page {
	const fieldBytes = 64
	return &page{
		message: message, first: message.FirstPosition, last: transport.GetLastPosition(message), createdAt: time.Now(),
		byteCount: len(message.Records) + len(message.Head) + fieldBytes*(1+len(message.ConsistencyProof)),
	}
}

// decompressPages replaces the compressed ones among pages. It returns none if the feed has dropped one meanwhile.
func decompressPages(pages []*page) []*page {
	for index, kept := range pages {
		if kept.compressed == nil {
			continue
		}
		records := kept.compressed.Decompress()
		if records == nil {
			return nil
		}
		pages[index] = newPage(transport.CopyPage(kept.message, kept.first, records))
	}
	return pages
}

// frameEncoder has the buffers of one write. Keeping each page's frames would triple a feed's memory,
// and only a few streams carry all pages of a busy shard.
type frameEncoder struct{ frames, compressed []byte }

var frameEncoders = sync.Pool{New: func() any { return new(frameEncoder) }}

// encodePages returns frames that are valid until the next call.
func (e *frameEncoder) encodePages(pages []*page, compress bool) (_ []byte, err error) {
	e.frames = e.frames[:0]
	for _, encoded := range pages {
		start := len(e.frames)
		if e.frames, err = transport.AppendFrame(e.frames, transport.FramePage, encoded.message); err != nil {
			return nil, err
		}
		if compress {
			e.frames = append(e.frames[:start], transport.CompressFrame(&e.compressed, e.frames[start:])...)
		}
	}
	return e.frames, nil
}
