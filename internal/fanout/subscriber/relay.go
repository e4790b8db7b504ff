package subscriber

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/stripe"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Relay serves what a consumer receives.
type Relay interface {
	// GetOffer returns the values of Options.Offer and Options.Stripes.
	GetOffer() (*api.RelayOffer, *stripe.Table)
	// PublishPages receives verified pages in order, as soon as they may be passed on. Most need no
	// verdicts for that. One with an entry that can change a permission, and those behind it, wait for
	// theirs, so state reflects every revocation in them. It must neither block nor keep records.
	PublishPages(state ReaderState, pages []*api.Page, records []verifier.Record)
}

// ReaderState is a consumer's knowledge of who may read.
type ReaderState interface {
	CanReadAt(key entry.PublicKey, timestamp int64) bool
	InspectVerifier(inspect func(*verifier.Verifier))
}

type relayContextKey struct{}

// WithRelay returns a context with which a new consumer feeds relay. This keeps relays out of the public API.
func WithRelay(ctx context.Context, relay Relay) context.Context {
	return context.WithValue(ctx, relayContextKey{}, relay)
}

// GetRelay returns the argument of WithRelay, or nil.
func GetRelay(ctx context.Context) Relay {
	relay, _ := ctx.Value(relayContextKey{}).(Relay)
	return relay
}
