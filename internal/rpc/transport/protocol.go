package transport

import (
	"context"
	"fmt"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Protocol is the ALPN name of a framed stream. Its suffix is the wire version.
type Protocol string

// The framed streams.
const (
	ProtocolAppend Protocol = "chainlog-append/2"
	ProtocolTail   Protocol = "chainlog-tail/2"
	ProtocolPeer   Protocol = "chainlog-peer/2"
	// ProtocolAnnouncement carries one frame, with the address of the calling node.
	ProtocolAnnouncement Protocol = "chainlog-announcement/2"
)

// maxNegotiatedVersion is the highest wire version that a handshake recognizes.
const maxNegotiatedVersion = 8

// listVersions returns the ALPN names of p and then of its other versions. A server selects the
// first of its names that the client offers, so both ends of a mismatch learn the other's version.
func (p Protocol) listVersions() []string {
	family, _, _ := strings.Cut(string(p), "/")
	names := []string{string(p)}
	for version := 1; version <= maxNegotiatedVersion; version++ {
		if name := fmt.Sprintf("%s/%d", family, version); name != string(p) {
			names = append(names, name)
		}
	}
	return names
}

// selectHandler returns handler if negotiated is p, and otherwise one that refuses the stream.
func (p Protocol) selectHandler(negotiated Protocol, handler StreamHandler) StreamHandler {
	if negotiated == p {
		return handler
	}
	return func(_ context.Context, conn *Conn) error {
		return newVersionError(negotiated, p, conn.LocalAddr().String())
	}
}

func newVersionError(client, server Protocol, serverAddress string) error {
	return entry.Errorf(entry.CodeUnsupportedVersion, "the client speaks %s, and the server at %s speaks %s; upgrade the older program", client, serverAddress, server)
}
