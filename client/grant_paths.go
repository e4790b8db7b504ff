package client

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
)

// GrantCache holds the subjects and issuers of one shard's grants. The zero value is empty, and it
// is safe for concurrent use.
type GrantCache struct {
	// grants maps a position to its *cachedGrant.
	grants   sync.Map
	holdRule holdRuleCache
}

// cachedGrant is what the entries of a grant and its issuers say.
type cachedGrant struct {
	// path is the grant followed by its issuers.
	path []entry.Issuer
	// hasHoldPermission does not reflect a hold_rule entry.
	hasHoldPermission bool
	// originPosition is that of an inherited grant in the country's shard, or 0.
	originPosition uint64
}

var cachedRootGrant = &cachedGrant{path: []entry.Issuer{{Grant: entry.RootGrant, Subject: entry.RootSubject}}, hasHoldPermission: true}

// DescribeRecord gives a single record the Subject, Issuers and LacksHoldPermission that a Consumer sets, even if its grant has ended.
func (g *GrantCache) DescribeRecord(ctx context.Context, c *Client, shard entry.ShardName, record *Record) error {
	if err := g.loadGrants(ctx, c, shard, []uint64{record.Entry.Grant}); err != nil {
		return err
	}
	g.setSigner(record)
	return g.setHoldPermission(ctx, c, shard, record)
}

// setSigner sets the Subject and Issuers of a record whose grant is loaded.
func (g *GrantCache) setSigner(record *Record) {
	// As in a verdict, the root keys have nil issuers, which Reduce can tell from empty ones.
	path := g.findGrant(record.Entry.Grant).path
	if record.Subject = path[0].Subject; len(path) > 1 {
		record.Issuers = path[1:]
	}
}

// setHoldPermission sets only record.LacksHoldPermission. It fetches nothing for an entry without a plain release.
func (g *GrantCache) setHoldPermission(ctx context.Context, c *Client, shard entry.ShardName, record *Record) error {
	if !authority.HasPlainRelease(record.Entry.Events) {
		return nil
	}
	if err := g.loadGrants(ctx, c, shard, []uint64{record.Entry.Grant}); err != nil {
		return err
	}
	grant := g.findGrant(record.Entry.Grant)
	if grant.hasHoldPermission {
		return nil
	}
	start, err := g.holdRule.getStart(ctx, c, shard, record.Position)
	record.LacksHoldPermission = err == nil && start.position != 0 && start.position < record.Position && !start.namesGrant(grant)
	return err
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

// findGrant returns the grant at position, or nil if it is not loaded.
func (g *GrantCache) findGrant(position uint64) *cachedGrant {
	if position == entry.RootGrant {
		return cachedRootGrant
	}
	cached, _ := g.grants.Load(position)
	grant, _ := cached.(*cachedGrant)
	return grant
}

// loadGrants fetches the proved entries of grants and their issuers, together for each level of delegation.
func (g *GrantCache) loadGrants(ctx context.Context, c *Client, shard entry.ShardName, grants []uint64) error {
	var missing []uint64
	for _, grant := range grants {
		if g.findGrant(grant) == nil {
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
	loaded, issuers := make([]cachedGrant, len(records)), make([]uint64, len(records))
	for i, record := range records {
		issuance := record.Entry.GetAuthorityEntry()
		created := issuance.GetCreatedGrant()
		if created == nil || issuance.Grant >= record.Position {
			return entry.Errorf(entry.CodeChainMismatch, "position %d is named as a grant, but it holds a %s entry under grant %d", record.Position, issuance.Kind, issuance.Grant)
		}
		loaded[i].path, issuers[i] = []entry.Issuer{{Grant: record.Position, Subject: created.Subject}}, issuance.Grant
		loaded[i].hasHoldPermission = created.Permissions.Contains(entry.PermissionHold)
		if inherit := record.Entry.Inherit; inherit != nil {
			loaded[i].originPosition = inherit.Record.Position
		}
	}
	if err := g.loadGrants(ctx, c, shard, issuers); err != nil {
		return err
	}
	for i, record := range records {
		loaded[i].path = append(loaded[i].path, g.findGrant(issuers[i]).path...)
		g.grants.Store(record.Position, &loaded[i])
	}
	return nil
}
