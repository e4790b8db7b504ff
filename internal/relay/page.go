package relay

import (
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

// page is an immutable run of records. Its frames are encoded on first use,
// because most relays are leaves of the tree and never send one.
type page struct {
	first, last uint64
	// byteCount is an upper bound on the size of the frame.
	byteCount int
	createdAt time.Time

	getFrame, getCompressedFrame func() ([]byte, error)
}

func newPage(message *api.Page) *page {
	const fieldBytes = 64
	created := &page{
		first:     message.FirstPosition,
		last:      message.FirstPosition + uint64(message.RecordCount) - 1,
		byteCount: len(message.Records) + len(message.Head) + fieldBytes*(1+len(message.ConsistencyProof)),
		createdAt: time.Now(),
	}
	created.getFrame = sync.OnceValues(func() ([]byte, error) {
		return transport.AppendFrame(make([]byte, 0, created.byteCount), transport.FramePage, message)
	})
	created.getCompressedFrame = sync.OnceValues(func() ([]byte, error) {
		frame, err := created.getFrame()
		if err != nil {
			return nil, err
		}
		return transport.CompressFrame(frame), nil
	})
	return created
}

// sliceFrom returns a page of p's records from position from on. Its head and
// consistency proof stay valid, because they concern only the page's end.
func (p *page) sliceFrom(from uint64) (*page, error) {
	frame, err := p.getFrame()
	if err != nil {
		return nil, err
	}
	var message api.Page
	if err := transport.DecodeFrame(frame[transport.FrameHeaderBytes:], &message); err != nil {
		return nil, err
	}
	if message.Records, err = entry.SkipRecords(message.Records, int(from-p.first)); err != nil {
		return nil, err
	}
	message.FirstPosition, message.RecordCount = from, uint32(p.last-from+1)
	return newPage(&message), nil
}
