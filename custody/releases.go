package custody

import (
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// ResolveHold applies to a row's open hold the releases within bounds that went to other rows: those of the identifier's
// other spellings, and of a port that was split from its shard after the hold. It reads the log, because such a row expires.
// If the hold was opened again after such a release, the result describes that entry.
func ResolveHold(ctx context.Context, logClient *client.Client, bounds map[entry.ShardName]client.Query, hold Hold) (resolved Hold, isOpen bool, err error) {
	return resolveHold(ctx, replicaLog{logClient}, bounds, hold, false)
}

// hasAllReleases reports whether the loaded rows show that no other spelling has an event in the shard of hold.
func (m *Merger) hasAllReleases(hold Hold) bool {
	isOtherSpelling := func(address RowAddress) bool { return address.Shard == hold.Shard && address.Key != hold.Key }
	return hold.Key == epcis.NormalizeIdentifier(hold.Key) && !epcis.HasUnlistedSpellings(hold.Key) && !slices.ContainsFunc(m.findRow(hold.Key).addresses, isOtherSpelling)
}

// resolveHold is ResolveHold, given the result of Merger.hasAllReleases.
func resolveHold(ctx context.Context, log holdLog, bounds map[entry.ShardName]client.Query, hold Hold, hasAllReleases bool) (resolved Hold, isOpen bool, err error) {
	registry, registryLog, err := log.getRegistry(ctx, hold.Shard)
	if err != nil {
		return hold, true, err
	}
	cutoffs, err := findPortCutoffs(ctx, log, registry, registryLog.Records, bounds, hold)
	if err != nil {
		return hold, true, err
	}
	holdQuery := bounds[hold.Shard]
	holdQuery.From = hold.Position
	if len(cutoffs) == 0 && hasAllReleases {
		return hold, true, nil
	} else if len(cutoffs) == 0 {
		if found, err := log.mayHaveOtherSpellings(ctx, holdQuery, hold); err != nil || !found {
			return hold, true, err
		}
	}
	definition, _ := registry.GetShard(hold.Shard)
	queries := map[entry.ShardName]client.Query{}
	for shard := range cutoffs {
		queries[shard] = bounds[shard]
	}
	queries[hold.Shard] = holdQuery
	// openings are the entries that opened the hold since its shard's last release.
	keyHash, openings := entry.HashKey(definition.ID, []byte(hold.Key)), []Hold{hold}
	releasedCutoffs := map[entry.ShardName]portCutoff{}
	for event, err := range log.readHistory(ctx, queries, hold.Key) {
		if err != nil {
			return hold, true, err
		}
		content := &event.Entry.Events[event.Index]
		name, change := ParseHoldType(content.Type)
		switch {
		case name != hold.Name, event.Shard == hold.Shard && event.Position < hold.Position:
		case change == HoldReleased && event.Shard == hold.Shard:
			openings = nil
		case change == HoldReleased:
			releasedCutoffs[event.Shard] = cutoffs[event.Shard]
		case change == HoldOpened && event.Shard == hold.Shard && content.KeyHash == keyHash:
			opening := hold
			opening.Position, opening.Time = event.Position, time.UnixMicro(event.Timestamp).UTC()
			opening.Grant, opening.Subject, opening.Issuers = event.Entry.Grant, event.Subject, event.Issuers
			openings = append(openings, opening)
		}
	}
	for _, cutoff := range releasedCutoffs {
		openings = slices.DeleteFunc(openings, cutoff.coversHold)
	}
	if len(openings) == 0 {
		return hold, false, nil
	}
	return openings[0], true, nil
}
