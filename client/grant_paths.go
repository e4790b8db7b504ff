package client

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// GrantCache holds the subjects, parties and issuers of one shard's grants. The zero value is empty, and it
// is safe for concurrent use.
type GrantCache struct{ paths, parties sync.Map }

// DescribeRecord gives a single record the Subject, Party and Issuers that a Consumer sets, even if its grant has ended.
func (g *GrantCache) DescribeRecord(ctx context.Context, c *Client, shard entry.ShardName, record *Record) error {
	if err := g.loadGrants(ctx, c, shard, []uint64{record.Entry.Grant}); err != nil {
		return err
	}
	if party, found := g.parties.Load(record.Entry.Grant); found {
		record.Party = party.(string)
	}
	// As in a verdict, the root keys have nil issuers, which Reduce can tell from empty ones.
	path := g.findPath(record.Entry.Grant)
	if record.Subject = path[0].Subject; len(path) > 1 {
		record.Issuers = path[1:]
	}
	return nil
}

// DescribeRecords yields records after DescribeRecord for those with events. It fetches the grants of
// many records in one request, which suits a history with many writers. An error ends the sequence.
func (g *GrantCache) DescribeRecords(ctx context.Context, c *Client, shard entry.ShardName, records iter.Seq2[Record, error]) iter.Seq2[Record, error] {
	const maxPendingBytes = 1 << 20
	return func(yield func(Record, error) bool) {
		var pending []Record
		var grants []uint64
		byteCount := 0
		yieldPending := func() (shouldContinue bool) {
			err := g.loadGrants(ctx, c, shard, grants)
			for _, record := range pending {
				if err == nil && len(record.Entry.Events) > 0 {
					err = g.DescribeRecord(ctx, c, shard, &record)
				}
				if !yield(record, err) || err != nil {
					return false
				}
			}
			pending, grants, byteCount = pending[:0], grants[:0], 0
			return true
		}
		for record, err := range records {
			if err != nil {
				yield(Record{}, err)
				return
			}
			if pending = append(pending, record); len(record.Entry.Events) > 0 {
				grants = append(grants, record.Entry.Grant)
			}
			if byteCount += len(record.Data); byteCount >= maxPendingBytes && !yieldPending() {
				return
			}
		}
		yieldPending()
	}
}

// findPath returns grant followed by its issuers, or nil if it is not loaded.
func (g *GrantCache) findPath(grant uint64) []entry.Issuer {
	if grant == entry.RootGrant {
		return []entry.Issuer{{Grant: grant, Subject: entry.RootSubject}}
	}
	cached, _ := g.paths.Load(grant)
	path, _ := cached.([]entry.Issuer)
	return path
}

// loadGrants fetches the proved entries of grants and their issuers, together for each level of delegation.
func (g *GrantCache) loadGrants(ctx context.Context, c *Client, shard entry.ShardName, grants []uint64) error {
	var missing []uint64
	for _, grant := range grants {
		if g.findPath(grant) == nil {
			missing = append(missing, grant)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	slices.Sort(missing)
	records, err := c.GetRecords(ctx, shard, slices.Compact(missing)...)
	if err != nil {
		return err
	}
	subjects, issuers := make([]string, len(records)), make([]uint64, len(records))
	for i, record := range records {
		issuance := record.Entry.GetAuthorityEntry()
		created := issuance.GetCreatedGrant()
		if created == nil || issuance.Grant >= record.Position {
			return entry.Errorf(entry.CodeChainMismatch, "position %d is named as a grant, but it holds a %s entry under grant %d", record.Position, issuance.Kind, issuance.Grant)
		}
		if subjects[i], issuers[i] = created.Subject, issuance.Grant; created.Party != "" {
			g.parties.Store(record.Position, created.Party)
		}
	}
	if err := g.loadGrants(ctx, c, shard, issuers); err != nil {
		return err
	}
	for i, record := range records {
		g.paths.Store(record.Position, append([]entry.Issuer{{Grant: record.Position, Subject: subjects[i]}}, g.findPath(issuers[i])...))
	}
	return nil
}
