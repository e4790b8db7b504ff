package subscriber

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// maxJoinedBytes is the size up to which copying a page costs less than checking its head.
const maxJoinedBytes = 32 << 10

// Page is a page that awaits verification.
type Page struct {
	*api.Page
	// Buffer, unless nil, holds the records. The caller of TakePages may release it.
	Buffer *code.Buffer

	sender *sender
	// assembly is nil for a whole page. Otherwise only TakePages sets the records, and fragmentBytes is the page's memory.
	assembly      *pageAssembly
	fragmentBytes int
}

// GetConnection returns a comparable value that identifies the connection on which p arrived.
func (p Page) GetConnection() any { return p.sender }

func (p Page) countBytes() int {
	const overheadBytes = 256
	byteCount := overheadBytes + len(p.Head) + overheadBytes*len(p.ConsistencyProof)
	if p.assembly != nil {
		return byteCount + p.fragmentBytes
	}
	return byteCount + len(p.Records)
}

// trimBefore returns the page without its records before position from.
func (p Page) trimBefore(from uint64) Page {
	if p.assembly != nil && from != p.FirstPosition {
		p.Page = transport.CopyPage(p.Page, from, nil)
	} else if trimmed, err := transport.TrimPage(p.Page, from); err == nil {
		// A page that cannot be trimmed fails its verification, which names the sender.
		p.Page = trimmed
	}
	return p
}

// JoinSmallPages replaces each run of small, consecutive pages by one page under the last head, so that a relay checks only that head.
// It copies their records, and leaves their fragments to the Subscriber.
func JoinSmallPages(pages []Page) (joined []Page) {
	for len(pages) > 0 {
		count, byteCount := 0, 0
		for ; count < len(pages) && byteCount+len(pages[count].Records) <= maxJoinedBytes && len(pages[count].Records) > 0; count++ {
			byteCount += len(pages[count].Records)
		}
		if count < 2 {
			joined, pages = append(joined, pages[0]), pages[1:]
			continue
		}
		records, last := slices.Grow([]byte(nil), byteCount), pages[count-1]
		for _, page := range pages[:count] {
			records = append(records, page.Records...)
		}
		joined, pages = append(joined, Page{Page: transport.CopyPage(last.Page, pages[0].FirstPosition, records), sender: last.sender}), pages[count:]
	}
	return joined
}
