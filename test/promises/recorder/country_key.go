package recorder

import (
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

// CountryKey is a key that appends to every shard of a country until it is revoked.
type CountryKey struct {
	load    *Load
	country string
	signer  *entry.Signer
	grants  map[*Shard]uint64
	senders taskGroup
}

// StartCountryKey grants a new key in each shard of country, and starts a writer with it there.
func (l *Load) StartCountryKey(ctx context.Context, country string) (*CountryKey, error) {
	k := &CountryKey{load: l, country: country, signer: entry.GenerateSigner(), grants: map[*Shard]uint64{}}
	k.senders.ctx, k.senders.cancel = context.WithCancel(l.operations.ctx)
	for _, s := range l.shards {
		if s.Name.GetCountry() != country {
			continue
		}
		keyClient, grant, err := s.issueGrant(ctx, s.client, k.signer, appendGrant)
		if err != nil {
			k.senders.stopTasks()
			return nil, err
		}
		k.grants[s] = grant
		description := s.registerWriter(history.Writer{KeyCount: l.options.KeyCount, PayloadBytes: l.options.PayloadBytes})
		writer := &loadWriter{s, description, keyClient.NewWriter(s.Name, client.WriterOptions{Timeout: l.options.AppendTimeout})}
		k.senders.Go(func() { writer.appendAtRate(k.senders.ctx, l.getMinorRate()) })
	}
	return k, nil
}

// Revoke makes one attempt to revoke the key in the whole country. It returns the number of shards that saved the revocation.
func (k *CountryKey) Revoke(ctx context.Context) (savedCount int) {
	results, _ := k.load.client.Revoke(ctx, entry.ShardName(k.country+"/*"), k.signer.GetPublicKey()) // The results show what was saved.
	for _, result := range results {
		if result.Outcome != client.Saved {
			continue
		}
		savedCount++
		if index := slices.IndexFunc(k.load.shards, func(s *Shard) bool { return s.Name == result.Receipt.Shard }); index >= 0 {
			k.load.shards[index].Record(func(h *history.Shard) { h.Changes = append(h.Changes, convertResult(result)) })
		}
	}
	return savedCount
}

// Finish follows a Revoke that any shard has saved. It waits until the nodes have passed the revocation
// to every shard, submits an entry under each revoked grant, and stops the writers.
func (k *CountryKey) Finish(ctx context.Context) error {
	defer k.senders.stopTasks()
	l, key := k.load, k.signer.GetPublicKey()
	l.revokedKeys[k.country] = append(l.revokedKeys[k.country], key)
	for s, grant := range k.grants {
		s.Record(func(h *history.Shard) { h.RevokedKeys = append(h.RevokedKeys, key) })
		err := wait.RetryUntilSuccess(ctx, 10*pollInterval, func() error {
			held, err := s.client.ListGrants(ctx, s.Name, key)
			if err == nil && len(held) > 0 {
				return fmt.Errorf("key %s still has a grant in %s", key, s.Name)
			}
			return err
		})
		if err != nil {
			return err
		}
		s.submitSigned(ctx, "a key that is revoked in the whole country", &entry.Entry{Grant: grant, Stream: 1}, func(e *entry.Entry) { e.Sign(s.id, k.signer) })
	}
	return nil
}
