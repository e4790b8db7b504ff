package history

import (
	"context"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// errPeerNotAlive has no code, so that it never hides the code of a live peer's failure.
var errPeerNotAlive = errors.New("the peer is not alive")

// LatePeer is a peer that was not alive when a catch-up started. Its requests fail at once until IsAlive holds.
type LatePeer struct {
	batch.Copy
	IsAlive func() bool
}

// ReadPage implements batch.Copy.
func (p LatePeer) ReadPage(ctx context.Context, from, to, treeSize uint64) ([]byte, []entry.Hash, error) {
	if !p.IsAlive() {
		return nil, nil, errPeerNotAlive
	}
	return p.Copy.ReadPage(ctx, from, to, treeSize)
}

// ProveRecords implements batch.Copy.
func (p LatePeer) ProveRecords(ctx context.Context, positions []uint64, treeSize uint64) ([]verifier.ProvedRecord, error) {
	if !p.IsAlive() {
		return nil, errPeerNotAlive
	}
	return p.Copy.ProveRecords(ctx, positions, treeSize)
}
