package audit

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/pagesource"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// CountrySource is a Source that can also read the country's other shards. Without one, an audit compares
// neither a port's unproved facts nor the issuer keys of flattened copies with their origin.
type CountrySource interface {
	// FetchOtherState returns the encoded state of shard before its checkpoint at position.
	FetchOtherState(ctx context.Context, shard entry.ShardName, position uint64) ([]byte, error)
	// FetchOtherKeyHistory returns the grants and rotations of shard.
	FetchOtherKeyHistory(ctx context.Context, shard entry.ShardName) (keyhistory.History, error)
	// HasOtherEpoch reports whether a recovery may have abandoned records of shard.
	HasOtherEpoch(ctx context.Context, shard entry.ShardName) (bool, error)
	// ReportUncompared is told why the facts of the entry at position were not compared with shard.
	ReportUncompared(position uint64, shard entry.ShardName, cause error)
}

// FetchOtherState implements CountrySource.
func (s *ClusterSource) FetchOtherState(ctx context.Context, shard entry.ShardName, position uint64) ([]byte, error) {
	return (&ClusterSource{Client: s.Client, Shard: shard}).GetCheckpointState(ctx, position)
}

// FetchOtherKeyHistory implements CountrySource.
func (s *ClusterSource) FetchOtherKeyHistory(ctx context.Context, shard entry.ShardName) (keyhistory.History, error) {
	return pagesource.FetchKeyHistory(ctx, s.Client, shard, 0)
}

// HasOtherEpoch implements CountrySource.
func (s *ClusterSource) HasOtherEpoch(ctx context.Context, shard entry.ShardName) (bool, error) {
	for _, err := range s.Client.FindRecords(ctx, shard, client.Query{Kind: entry.KindEpoch}) {
		return err == nil, err
	}
	return false, nil
}

// ReportUncompared implements CountrySource.
func (s *ClusterSource) ReportUncompared(position uint64, shard entry.ShardName, cause error) {
	s.Logger.Warn("the unsigned facts of an entry were not compared with their origin", "shard", s.Shard, "position", position, "origin", shard, "error", cause)
}

// factCheck compares the facts of an accepted entry, which its verdict does not prove, with their origin.
type factCheck struct {
	position uint64
	compare  func(context.Context) error
}

// planFactCheck returns the check for e, the next entry, or nil.
func (t *rangeTask) planFactCheck(e *entry.Entry) *factCheck {
	position := t.state.GetPosition() + 1
	switch {
	case e.Kind == entry.KindInherit && e.Inherit != nil && e.Inherit.End != nil:
		if imported := t.state.GetUnprovedImport(e.Inherit.End); imported != nil {
			return &factCheck{position, func(ctx context.Context) error { return t.compareImport(ctx, imported, position) }}
		}
	case e.Kind == entry.KindBackfill && e.Backfill != nil && len(e.Backfill.Grants) > 0:
		var recordPositions []uint64
		// Like the grants themselves, their keys from before the audited part are taken from the majority.
		backfilled := slices.DeleteFunc(slices.Clone(e.Backfill.Grants), func(grant entry.BackfilledGrant) bool { return grant.Position < t.firstPosition })
		for _, listed := range backfilled {
			grant, _ := t.state.GetGrant(listed.Position)
			recordPositions = append(append(recordPositions, listed.Position), grant.Rotations...)
		}
		slices.Sort(recordPositions)
		isRegistry, issuingShard := t.state.GetShardName().IsRegistry(), keyhistory.GetIssuingShard(t.state)
		return &factCheck{position, func(ctx context.Context) error {
			history, err := t.readKeyHistory(ctx, recordPositions)
			if err != nil {
				return err
			}
			for _, grant := range backfilled {
				if len(grant.FormerKeys) > 0 && !history.HasFormerKeys(grant) {
					return newFalseFactError("the backfilled former keys of grant %d differ from its rotations", grant.Position)
				} else if len(grant.IssuerKeys) > 0 && isRegistry {
					return newFalseFactError("grant %d of a registry has backfilled issuer keys", grant.Position)
				}
			}
			return t.compareIssuerKeys(ctx, backfilled, history, issuingShard, position)
		}}
	}
	return nil
}

// runFactChecks adds a failure for each of checks that finds a false fact, or cannot read the shard's own records.
func (t *rangeTask) runFactChecks(ctx context.Context, checks []*factCheck) {
	for _, check := range checks {
		if err := check.compare(ctx); err != nil {
			t.findings.addFailure(newFailure(check.position, err))
		}
	}
}

func newFalseFactError(format string, arguments ...any) error {
	return entry.Errorf(entry.CodeRejectedEntry, "an unsigned entry has changed authority without grounds: "+format, arguments...)
}

func (t *rangeTask) compareImport(ctx context.Context, imported *verifier.UnprovedImport, position uint64) error {
	country, hasCountry := t.source.(CountrySource)
	if !hasCountry {
		return nil
	}
	state, err := country.FetchOtherState(ctx, imported.Predecessor, imported.CheckpointPosition)
	if err == nil && entry.ComputeStateHash(state) != imported.StateHash {
		err = entry.Errorf(entry.CodeNotFound, "checkpoint %d is no longer the inherited one, as after a recovery", imported.CheckpointPosition)
	}
	if err != nil {
		country.ReportUncompared(position, imported.Predecessor, err)
	} else if err := imported.CheckFacts(state); err != nil {
		return newFalseFactError("%s", err.Message)
	}
	return nil
}

// readKeyHistory returns the grants and rotations at positions, which ascend.
func (t *rangeTask) readKeyHistory(ctx context.Context, positions []uint64) (keyhistory.History, error) {
	history := keyhistory.History{}
	for _, position := range positions {
		record, err := t.source.GetRecord(ctx, position, t.getTarget())
		if err != nil {
			return nil, err
		}
		decoded, err := entry.Decode(record.Data)
		if err != nil {
			return nil, entry.Errorf(entry.CodeCorruptData, "position %d does not decode: %v", position, err)
		}
		history.AddRecord(position, record.Timestamp, decoded)
	}
	return history, nil
}

// compareIssuerKeys requires an original in another shard than issuingShard for each issuer key of backfilled, whose records are in history.
func (t *rangeTask) compareIssuerKeys(ctx context.Context, backfilled []entry.BackfilledGrant, history keyhistory.History, issuingShard entry.ShardName, position uint64) error {
	if !slices.ContainsFunc(backfilled, func(grant entry.BackfilledGrant) bool { return len(grant.IssuerKeys) > 0 }) {
		return nil
	}
	registry, err := t.source.GetRegistry(ctx)
	if err != nil {
		return err
	}
	country, hasCountry := t.source.(CountrySource)
	possibleKeys := map[uint64][]entry.PublicKey{}
	sources := slices.DeleteFunc(keyhistory.ListSourceShards(registry), func(shard entry.ShardName) bool { return shard == issuingShard })
	if len(sources) > 0 && !hasCountry {
		return nil
	}
	for _, shard := range sources {
		originals, err := country.FetchOtherKeyHistory(ctx, shard)
		if err != nil {
			country.ReportUncompared(position, shard, err)
			return nil
		}
		for grant, keys := range originals.ListPossibleIssuerKeys(history) {
			possibleKeys[grant] = append(possibleKeys[grant], keys...)
		}
	}
	for _, grant := range backfilled {
		for _, key := range grant.IssuerKeys {
			if slices.Contains(possibleKeys[grant.Position], key) {
				continue
			}
			// A recovery of the registry can abandon a whole source shard.
			if registry.IsUpgraded() && registry.GetEpochNumber() > 0 {
				if hasCountry {
					country.ReportUncompared(position, registry.GetName(), errAbandonedOriginal)
				}
				return nil
			}
			if reportRecoveredSource(ctx, country, sources, position) {
				return nil
			}
			return newFalseFactError("grant %d is no flattened copy of a grant below its backfilled issuer key %s", grant.Position, key)
		}
	}
	return nil
}

var errAbandonedOriginal = entry.Errorf(entry.CodeNotFound, "a recovery may have abandoned the original of a flattened copy")

// reportRecoveredSource reports the entry at position as uncompared, and returns true, if one of sources has an epoch or does not answer.
func reportRecoveredSource(ctx context.Context, country CountrySource, sources []entry.ShardName, position uint64) bool {
	for _, shard := range sources {
		hasEpoch, err := country.HasOtherEpoch(ctx, shard)
		if hasEpoch {
			err = errAbandonedOriginal
		}
		if err != nil {
			country.ReportUncompared(position, shard, err)
			return true
		}
	}
	return false
}
