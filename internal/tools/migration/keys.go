package migration

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
)

// aliasesPerEntry keeps an entry with the longest spellings below entry.MaxEntryBytes.
const aliasesPerEntry = 500

// KeyOptions decides about the open holds whose keys are erased.
type KeyOptions struct {
	// ErasedKeys are keys that such holds may be on, in any spelling. Those with an event in the country need not be listed.
	ErasedKeys []string
	// AcceptsUnknownHolds continues although no known key matches such a hold.
	AcceptsUnknownHolds bool
}

// KeyResult is what the key steps have appended to one shard.
type KeyResult struct {
	AliasCount int `json:"alias_count"`
	// Holds are those that were opened again under their canonical keys.
	Holds []ErasedHold `json:"holds,omitempty"`
	// UnknownHolds match no known key.
	UnknownHolds []ErasedHold `json:"unknown_holds,omitempty"`
}

// ErasedHold is an open hold whose stored key is erased.
type ErasedHold struct {
	Type     string `json:"type"`
	Position uint64 `json:"position"`
	// Key is the canonical key of the hold's shipment, or empty if that is unknown.
	Key string `json:"key,omitempty"`
}

func (h *openHold) describe(link string) ErasedHold {
	return ErasedHold{holdtype.FormatType(h.name), h.openings[0].Position, link}
}

// migrateKeys appends an alias for each unlisted spelling in shard, and a hold under the canonical key for each open hold whose
// unlisted spelling is erased. It appends only what the log lacks, so it can be repeated. The shard must admit only canonical keys.
func migrateKeys(ctx context.Context, c *client.Client, shard entry.ShardName, options KeyOptions) (result KeyResult, _ error) {
	scan, err := scanKeys(ctx, c, shard)
	if err != nil {
		return result, err
	}
	if err := scan.identifyErasedKeys(ctx, options.ErasedKeys); err != nil {
		return result, err
	}
	if result.UnknownHolds = scan.listUnknownHolds(); len(result.UnknownHolds) != 0 && !options.AcceptsUnknownHolds {
		return result, newUnknownHoldsError(shard, result.UnknownHolds)
	}
	if result.AliasCount, err = scan.appendAliases(ctx); err != nil {
		return result, err
	}
	result.Holds, err = scan.appendCanonicalHolds(ctx)
	return result, err
}

func (s *keyScan) appendAliases(ctx context.Context) (aliasCount int, _ error) {
	var entries []entry.Entry
	missing := slices.DeleteFunc(slices.Sorted(maps.Values(s.spellings)), func(unlisted string) bool { return s.hasAlias[unlisted] })
	for part := range slices.Chunk(missing, aliasesPerEntry) {
		content := entry.Entry{Kind: entry.KindEvents}
		for _, unlisted := range part {
			content.Events = append(content.Events, spelling.NewAlias(s.shardID, unlisted))
		}
		entries = append(entries, content)
	}
	// The entries of one call share a timeout.
	const entriesPerCall = 16
	for part := range slices.Chunk(entries, entriesPerCall) {
		for _, result := range s.client.AppendEntries(ctx, s.shard, part...) {
			if result.Err != nil {
				return 0, fmt.Errorf("append aliases to shard %s: %w", s.shard, result.Err)
			}
		}
	}
	return len(missing), nil
}

func (s *keyScan) listUnknownHolds() (unknown []ErasedHold) {
	for _, row := range s.listErasedRows() {
		for _, hold := range row.holds {
			if len(row.links) == 0 {
				unknown = append(unknown, hold.describe(""))
			}
		}
	}
	return unknown
}

func newUnknownHoldsError(shard entry.ShardName, holds []ErasedHold) error {
	const maxListedCount = 20
	var descriptions []string
	for _, hold := range holds[:min(len(holds), maxListedCount)] {
		descriptions = append(descriptions, fmt.Sprintf("%s at position %d", hold.Type, hold.Position))
	}
	return entry.Errorf(entry.CodeUnsafeChange, "shard %s has %d open holds whose erased keys match no known key: %q. If such a key was an unlisted spelling, 'get' would no longer show its hold. "+
		"Ask each hold's signer for the key, and name it with --erased-key, or continue with --accept-unknown-holds", shard, len(holds), descriptions)
}
