package transport

import (
	"net"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// A source sends a TailStatus every MinStatusInterval while the shard grows, so that a subscriber notices
// a paused source. On an idle shard the interval doubles up to MaxStatusInterval.
const (
	MinStatusInterval = 100 * time.Millisecond
	MaxStatusInterval = 5 * time.Second
)

// TreeReportInterval is the time between the TreeReport frames of a member that receives fragments.
const TreeReportInterval = 250 * time.Millisecond

// MaxRedirectRelays limits the relays of one redirect, which the subscriber dials at once.
const MaxRedirectRelays = 4

// MaxOpenProbes limits the probes that a member runs for one replica. It ignores further ones.
const MaxOpenProbes = 64

// GetLastPosition returns the last position that page declares.
func GetLastPosition(page *api.Page) uint64 { return page.FirstPosition + uint64(page.RecordCount) - 1 }

// TrimPage returns a page of the records from position from on. The head and the consistency proof
// stay valid, because they concern only the page's end.
func TrimPage(page *api.Page, from uint64) (*api.Page, error) {
	if from == page.FirstPosition {
		return page, nil
	}
	records, err := entry.SkipRecords(page.Records, int(from-page.FirstPosition))
	return CopyPage(page, from, records), err
}

// CopyPage returns a page with the last position, the head and the proof of page, whose records start at position from.
func CopyPage(page *api.Page, from uint64, records []byte) *api.Page {
	return &api.Page{
		FirstPosition: from, RecordCount: uint32(GetLastPosition(page) - from + 1), Records: records,
		Head: page.Head, ConsistencyProof: page.ConsistencyProof, RegistryPosition: page.RegistryPosition,
	}
}

// WriteFrames sends encoded frames in one call of Write.
func (c *Conn) WriteFrames(frames [][]byte) (int, error) {
	if len(frames) == 1 {
		return c.Write(frames[0])
	}
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	for _, frame := range frames {
		*buffer = append(*buffer, frame...)
	}
	return c.Write(*buffer)
}

// IsLocalPeer reports whether conn stays on this machine. Loopback does not count: there a whole
// cluster shares one address, and each process stands for a machine.
func IsLocalPeer(conn *Conn) bool {
	return !conn.Peer.Address.IsLoopback() && conn.Peer.Address == conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
}
