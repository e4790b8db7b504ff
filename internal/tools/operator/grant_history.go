package operator

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// grantHistory is every grant that a shard has had, by position, including those that checkpoints have pruned.
type grantHistory map[uint64]*pastGrant

type pastGrant struct {
	parent uint64
	// keys has the first key and that of each rotation.
	keys []entry.PublicKey
	// isRevoked reports a revocation of this grant itself.
	isRevoked bool
}

func fetchGrantHistory(ctx context.Context, logClient *client.Client, shard entry.ShardName) (grantHistory, error) {
	head, err := logClient.GetConfirmedHead(ctx, shard, entry.GenesisPosition)
	if err != nil {
		return nil, err
	}
	genesis, err := logClient.GetRecord(ctx, shard, entry.GenesisPosition)
	if err != nil {
		return nil, err
	}
	history := grantHistory{entry.GenesisPosition: {keys: []entry.PublicKey{genesis.Entry.Genesis.Creator.PublicKey}}}
	for _, kind := range []entry.Kind{entry.KindGrant, entry.KindRotate, entry.KindRevoke} {
		for record, err := range logClient.FindRecords(ctx, shard, client.Query{Kind: kind, To: head.Size}) {
			switch e := record.Entry; {
			case err != nil:
				return nil, err
			case kind == entry.KindGrant:
				history[record.Position] = &pastGrant{parent: e.Grant, keys: []entry.PublicKey{e.NewGrant.PublicKey}}
			case kind == entry.KindRotate && history[e.Rotate.Grant] != nil:
				history[e.Rotate.Grant].keys = append(history[e.Rotate.Grant].keys, e.Rotate.PublicKey)
			case kind == entry.KindRevoke && history[e.Revoke.Grant] != nil:
				history[e.Revoke.Grant].isRevoked = true
			}
		}
	}
	return history, nil
}

// findWithdrawnKeys returns the keys whose grant was revoked, or rotated to another key.
func (h grantHistory) findWithdrawnKeys() map[entry.PublicKey]bool {
	withdrawn := map[entry.PublicKey]bool{}
	for _, grant := range h {
		for _, key := range grant.keys {
			if grant.isRevoked || key != grant.keys[len(grant.keys)-1] {
				withdrawn[key] = true
			}
		}
	}
	return withdrawn
}

// descendsFromKey reports whether key has held the grant at position or one of its ancestors.
func (h grantHistory) descendsFromKey(position uint64, key entry.PublicKey) bool {
	grant := h[position]
	return grant != nil && (slices.Contains(grant.keys, key) || (grant.parent < position && h.descendsFromKey(grant.parent, key)))
}
