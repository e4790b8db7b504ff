package transport

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// MaxOutdatedClients bounds the clients that a LevelGate lists.
	MaxOutdatedClients = 1000
	// OutdatedClientRetention is how long a LevelGate lists a client after its last request or stream.
	OutdatedClientRetention = time.Hour
)

// OutdatedClient is a caller that supports less than entry.LatestFeatureLevel.
type OutdatedClient struct {
	PublicKey    entry.PublicKey
	Address      netip.Addr
	FeatureLevel entry.FeatureLevel
}

// LevelGate refuses callers below a required feature level, and lists those below the latest.
// The zero value requires no level, and a nil gate does nothing.
type LevelGate struct {
	mutex         sync.Mutex
	requiredLevel entry.FeatureLevel
	lastSeenAt    map[OutdatedClient]time.Time
	// streams are the open framed streams of outdated clients.
	streams map[*caller]struct{}
}

func (p Peer) isOutdated() bool {
	return p.FeatureLevel != 0 && p.FeatureLevel < entry.LatestFeatureLevel
}

// NewFeatureLevelError returns the refusal of a client that supports less than requiredLevel.
func NewFeatureLevelError(clientLevel, requiredLevel entry.FeatureLevel) error {
	return entry.Errorf(entry.CodeUnsupportedVersion, "this country is at feature level %d, and the client states level %d; upgrade the client",
		requiredLevel, max(clientLevel, entry.FeatureLevelInitial))
}

// SetRequiredLevel also closes the open streams of clients below level.
func (g *LevelGate) SetRequiredLevel(level entry.FeatureLevel) {
	g.mutex.Lock()
	g.requiredLevel = level
	streams := slices.Collect(maps.Keys(g.streams))
	g.mutex.Unlock()
	for _, stream := range streams {
		if stream.peer.FeatureLevel < level {
			stream.closeConnection()
		}
	}
}

// GetRequiredLevel returns the last argument of SetRequiredLevel.
func (g *LevelGate) GetRequiredLevel() entry.FeatureLevel {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.requiredLevel
}

// ListOutdatedClients returns those with a grant that have an open stream, or called within OutdatedClientRetention.
func (g *LevelGate) ListOutdatedClients() []OutdatedClient {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(g.lastSeenAt, func(_ OutdatedClient, seenAt time.Time) bool { return time.Since(seenAt) > OutdatedClientRetention })
	for stream := range g.streams {
		g.recordClient(stream.peer)
	}
	return slices.SortedFunc(maps.Keys(g.lastSeenAt), func(a, b OutdatedClient) int {
		return cmp.Or(a.Address.Compare(b.Address), slices.Compare(a.PublicKey[:], b.PublicKey[:]))
	})
}

// recordClient needs g.mutex. It omits nodes, and anonymous callers, which could otherwise fill the list.
func (g *LevelGate) recordClient(peer Peer) {
	client := OutdatedClient{peer.PublicKey, peer.Address, peer.FeatureLevel}
	if _, isListed := g.lastSeenAt[client]; (isListed || len(g.lastSeenAt) < MaxOutdatedClients) && Class(peer.caller.class.Load()) == ClassGranted {
		g.lastSeenAt[client] = time.Now()
	}
}

// admitPeer checks an HTTP request or a framed stream. The latter needs releaseStream at its end.
func (g *LevelGate) admitPeer(peer Peer) error {
	if g == nil || !peer.isOutdated() {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.streams == nil {
		g.streams, g.lastSeenAt = map[*caller]struct{}{}, map[OutdatedClient]time.Time{}
	}
	if g.recordClient(peer); peer.FeatureLevel < g.requiredLevel {
		return NewFeatureLevelError(peer.FeatureLevel, g.requiredLevel)
	}
	if peer.caller.isFramed {
		g.streams[peer.caller] = struct{}{}
	}
	return nil
}

func (g *LevelGate) releaseStream(peer Peer) {
	if g != nil && peer.isOutdated() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		delete(g.streams, peer.caller)
	}
}
