package relay

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/subscriber"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// approvalLifetime is how long a replica's approval admits a reader's new calls.
	approvalLifetime = time.Second
	maxApprovalCount = 1024
)

type reader struct {
	key     entry.PublicKey
	address netip.Addr
}

// approval is a replica's answer that a reader may read.
type approval struct {
	askedAt time.Time
	// position is the relay's own when it asked, so the answer reflects every entry up to it.
	position uint64
}

// readerCheck enforces the read permission on a relay, whose own state may trail
// both a reader's grant and its revocation. A replica judges each new call, the
// network allowlist included; the relay's state then ends streams at a revocation or a
// change of the allowlist.
type readerCheck struct {
	client    *client.Client
	shard     entry.ShardName
	state     atomic.Pointer[subscriber.ReaderState]
	approvals *lru.Cache[reader, approval]
	staleness *staleness.Tracker
	// judgedPosition is the last position whose revocations and tombstones the relay enforces.
	judgedPosition atomic.Uint64
	lookahead      lookahead
}

func newReaderCheck(logClient *client.Client, shard entry.ShardName) *readerCheck {
	// New fails only for a size below 1.
	approvals, _ := lru.New[reader, approval](maxApprovalCount)
	return &readerCheck{client: logClient, shard: shard, approvals: approvals}
}

// getLocalState returns the relay's position, and whether key may read there.
func (c *readerCheck) getLocalState(key entry.PublicKey) (position uint64, canRead bool) {
	loaded := c.state.Load()
	if loaded == nil {
		return 0, false
	}
	consumer := *loaded
	if consumer.CanReadAt(key, c.staleness.GetLatestTime()) {
		return 0, true
	}
	consumer.InspectVerifier(func(state *verifier.Verifier) { position = state.GetPosition() })
	return position, false
}

// getUnreachedPosition returns the position of the lookahead while the relay is behind it, and otherwise 0.
func (c *readerCheck) getUnreachedPosition() uint64 {
	if position := c.lookahead.position.Load(); position > c.judgedPosition.Load() {
		return position
	}
	return 0
}

// checkStream passes a reader whom the relay's own state permits, and asks about any other.
func (c *readerCheck) checkStream(ctx context.Context, peer transport.Peer) error {
	if err := c.staleness.CheckServing(); err != nil {
		return err
	}
	registry, err := c.client.GetCachedRegistry(ctx, c.shard.GetCountry())
	if err != nil {
		return err
	}
	unreached := c.getUnreachedPosition()
	if position, canRead := c.getLocalState(peer.PublicKey); !canRead || unreached != 0 || !registry.AllowsAddress(peer.Address) {
		return c.checkApproval(ctx, peer, max(position, unreached))
	}
	return nil
}

// checkAddress is checkStream for the allowlist alone.
func (c *readerCheck) checkAddress(ctx context.Context, peer transport.Peer) error {
	registry, err := c.client.GetCachedRegistry(ctx, c.shard.GetCountry())
	if err != nil || registry.AllowsAddress(peer.Address) {
		return err
	}
	return c.checkApproval(ctx, peer, 0)
}

// authorizeCall judges a new call.
func (c *readerCheck) authorizeCall(ctx context.Context, peer transport.Peer) error {
	position, _ := c.getLocalState(peer.PublicKey)
	err := c.checkApproval(ctx, peer, position)
	if err == nil {
		peer.MarkGranted()
	}
	return err
}

// checkApproval needs a recent approval that reflects the entries up to position.
func (c *readerCheck) checkApproval(ctx context.Context, peer transport.Peer, position uint64) error {
	key := reader{peer.PublicKey, peer.Address}
	if known, found := c.approvals.Get(key); found && known.position >= position && time.Since(known.askedAt) < approvalLifetime {
		return nil
	}
	asked := approval{askedAt: time.Now(), position: position}
	request := &api.CheckReadPermissionRequest{Shard: string(c.shard), PublicKey: peer.PublicKey[:], Address: peer.Address.String(), MinPosition: position}
	_, err := client.CallReplicas(ctx, c.client, c.shard, func(ctx context.Context, endpoint client.Endpoint) (any, error) {
		return transport.NewReadClient(endpoint.HTTPClient, endpoint.URL).CheckReadPermission(ctx, connect.NewRequest(request))
	})
	if err == nil {
		c.approvals.Add(key, asked)
	}
	return err
}

// classifyCaller selects the caller's share of the budgets. A reader whom the relay's own state
// does not know yet is promoted by authorizeCall.
func (r *Relay) classifyCaller(peer transport.Peer) transport.Class {
	r.mutex.Lock()
	shards := slices.Collect(maps.Values(r.shards))
	r.mutex.Unlock()
	for _, shard := range shards {
		if _, canRead := shard.readers.getLocalState(peer.PublicKey); canRead {
			return transport.ClassGranted
		}
	}
	return transport.ClassAnonymous
}
