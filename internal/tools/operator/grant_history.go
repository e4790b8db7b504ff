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
	parent  uint64
	subject string
	// signers are those of the entries that issued, rotated and revoked the grant.
	signers []entrySigner
	// keys has the first key and that of each rotation.
	keys []entry.PublicKey
	// isRevoked reports a revocation of this grant itself.
	isRevoked   bool
	isInherited bool
}

type entrySigner struct {
	key   entry.PublicKey
	grant uint64
}

// newPastGrant returns the grant that e, a genesis, grant or inherit entry, issues.
func newPastGrant(e *entry.Entry) *pastGrant {
	e = e.GetAuthorityEntry()
	issued := e.GetCreatedGrant()
	grant := &pastGrant{parent: e.Grant, subject: issued.Subject, keys: []entry.PublicKey{issued.PublicKey}}
	grant.addSigner(e)
	return grant
}

func (g *pastGrant) addSigner(e *entry.Entry) {
	g.signers = append(g.signers, entrySigner{e.Signatures[0].PublicKey, e.Grant})
}

// getFirstHolder returns the first key, or the next if that is the pending key of a finished copy.
func (g *pastGrant) getFirstHolder() entry.PublicKey {
	if len(g.keys) > 1 && g.keys[0].IsPending() {
		return g.keys[1]
	}
	return g.keys[0]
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
	history := grantHistory{entry.GenesisPosition: newPastGrant(genesis.Entry)}
	revocations := map[entry.PublicKey][]client.Record{}
	for _, kind := range []entry.Kind{entry.KindInherit, entry.KindGrant, entry.KindRotate, entry.KindRevoke, entry.KindRevokeKey} {
		for record, err := range logClient.FindRecords(ctx, shard, client.Query{Kind: kind, To: head.Size}) {
			if err != nil {
				return nil, err
			}
			switch e := record.Entry.GetAuthorityEntry(); {
			case e.GetCreatedGrant() != nil:
				history[record.Position] = newPastGrant(e)
				history[record.Position].isInherited = kind == entry.KindInherit
				history[record.Position].isRevoked = kind == entry.KindInherit && record.Entry.Inherit.Record.RevokedAt != 0
			case e.Rotate != nil && history[e.Rotate.Grant] != nil:
				history[e.Rotate.Grant].keys = append(history[e.Rotate.Grant].keys, e.Rotate.PublicKey)
				history[e.Rotate.Grant].addSigner(e)
			case kind == entry.KindRevokeKey:
				revocations[e.RevokeKey.PublicKey] = append(revocations[e.RevokeKey.PublicKey], record)
			case kind == entry.KindRevoke && history[e.Revoke.Grant] != nil:
				history[e.Revoke.Grant].isRevoked = true
				history[e.Revoke.Grant].addSigner(e)
			}
		}
	}
	for position, grant := range history {
		grant.isRevoked = grant.isRevoked || slices.ContainsFunc(revocations[grant.keys[len(grant.keys)-1]], func(record client.Record) bool {
			signer := record.Entry.RevokeKey.Signer
			return record.Position > position && (signer == entry.PublicKey{} || history.descendsFromKey(position, signer))
		})
	}
	return history, nil
}

// findWithdrawnKeys returns the keys whose grant was revoked, or rotated to another key, with the signers of those grants.
func (h grantHistory) findWithdrawnKeys() map[entry.PublicKey][]entrySigner {
	withdrawn := map[entry.PublicKey][]entrySigner{}
	for _, grant := range h {
		for _, key := range grant.keys {
			if grant.isRevoked || key != grant.keys[len(grant.keys)-1] {
				withdrawn[key] = append(withdrawn[key], grant.signers...)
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

// hasRevocation reports whether the grant at position or one of its ancestors was revoked.
func (h grantHistory) hasRevocation(position uint64) bool {
	grant := h[position]
	return grant != nil && (grant.isRevoked || (grant.parent < position && h.hasRevocation(grant.parent)))
}

// isRootOrOperator reports whether the grant at position is that of the root keys, or one of its children.
func (h grantHistory) isRootOrOperator(position uint64) bool {
	return h[position] == nil || h[position].parent == entry.RootGrant
}
