package subscriber

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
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
	PublishPages(state ReaderState, pages []RelayedPage, records []verifier.Record)
}

// RelayedPage is a verified page. If Compressed is set, it replaces the page's records, and its receiver owns it.
type RelayedPage struct {
	*api.Page
	Compressed *code.CompressedRecords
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

// Tuning holds the savings that need more of a consumer's caller than the public API may assume.
type Tuning struct {
	// Pacer is that of Options.
	Pacer *Pacer
	// ReusesRecords lets Batch.Recycle also end the use of the events' keys, payloads and Data.
	ReusesRecords bool
}

type tuningContextKey struct{}

// WithTuning returns a context with which a new consumer has tuning.
func WithTuning(ctx context.Context, tuning Tuning) context.Context {
	return context.WithValue(ctx, tuningContextKey{}, tuning)
}

// GetTuning returns the argument of WithTuning, or the zero value.
func GetTuning(ctx context.Context) Tuning {
	tuning, _ := ctx.Value(tuningContextKey{}).(Tuning)
	return tuning
}
