package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
)

// ErasedHold is an open customs hold that an erasure takes from a key, or adds to one.
type ErasedHold struct {
	// Target, in TargetShard, is a part of the erasure that changes the hold.
	Target      entry.Target
	TargetShard entry.ShardName
	// Name is "" for the unnamed hold.
	Name string
	// IsInherited reports that Key is a container of the key that the change is for, and keeps the hold itself.
	IsInherited bool
	// IsAdded reports that the key has the hold only after the erasure, such as that of its unpacking.
	IsAdded bool
	// The other fields describe the event that opened the hold. Key is empty if all its events are erased.
	Key      string
	Shard    entry.ShardName
	Position uint64
	Time     time.Time
	// isOfContents reports that the erasure can change which contents have the hold.
	isOfContents bool
	// cause is 0 if the whole erasure changes the hold by itself.
	cause rules.CombinationCause
}

// String describes the hold for people.
func (h ErasedHold) String() string {
	owner := "key"
	if h.IsInherited {
		owner = "container"
	}
	return fmt.Sprintf("the open hold %q of %s %q (position %d of %s)", holdtype.FormatType(h.Name), owner, h.Key, h.Position, h.Shard)
}

// DescribeChange says what the erasure does to the hold. It begins with a verb in the infinitive.
func (h ErasedHold) DescribeChange() string {
	change := fmt.Sprintf("remove %s", h)
	if h.IsAdded {
		change = fmt.Sprintf("put a key under %s", h)
	} else if h.isOfContents {
		change = fmt.Sprintf("change which contents have %s", h)
	}
	switch h.cause {
	case rules.SavedInPart:
		return change + " if only some of its tombstones were saved (separate erasures, with the packings first, may be safe)"
	case rules.ConcurrentErasure:
		return change + " together with a concurrent erasure (the replicas prevent that only within one shard, from feature level 4)"
	case rules.TooManyParts:
		return fmt.Sprintf("possibly change which keys have %s if it were saved in part or beside another erasure (a key has too many packings and unpackings to exclude that)", h)
	}
	return change
}

// holdCheck finds the holds that one erasure changes, by the rules of the custody view. It keeps the histories that it has read, so a
// later call reads only new records, and still compares with the state before any tombstone of the erasure. It is safe for concurrent use.
type holdCheck struct {
	client    *Client
	removable RemovableHolds
	// checksAgain reports that the tombstones go to AppendErasure, which checks what their conditions omit.
	checksAgain bool
	// namedShards are those that the erasure names.
	namedShards []entry.ShardName

	// mutex guards the other fields.
	mutex sync.Mutex
	// coveredShards has each shard that a query merges with one of namedShards. It is nil until a target can change a hold.
	coveredShards []entry.ShardName
	predecessors  map[entry.ShardName]entry.ShardName
	// featureLevels is indexed by country.
	featureLevels map[string]entry.FeatureLevel
	// prefersContainers reports that the latest condition that failed has watched tombstones. See holdReport.unheldContainers.
	prefersContainers bool
	// hasChecked reports that findChangedHolds has returned, so that tombstones may be saved.
	hasChecked bool
	// usesCachedRegistry has the countries whose registry has not answered, so that only one check waits for it.
	usesCachedRegistry map[string]bool
	holdHistories
	contentScans map[entry.ShardName]*contentScan
	// err is the failure of a read, after which the histories are incomplete.
	err error
}

// shardTarget is a target in a shard. key is its stored key, or empty if the caller does not know that.
type shardTarget struct {
	shard entry.ShardName
	entry.Target
	key string
}

func listShardTargets(shard entry.ShardName, targets []entry.Target) []shardTarget {
	converted := make([]shardTarget, len(targets))
	for index, target := range targets {
		converted[index] = shardTarget{shard: shard, Target: target}
	}
	return converted
}

type holdReport struct {
	holds []ErasedHold
	// dependencies maps each target that can change a hold, without its key, to the normalized keys that decide that.
	dependencies map[shardTarget][]string
	// watchesTombstones has those targets that, together with a concurrent erasure, can change a hold, even one that is opened later.
	watchesTombstones map[shardTarget]bool
	// unheldContainers maps such a target to its key and to all its present and former containers, if none has an open hold and prefersContainers is set.
	// No erasure can change a hold until one of them gets an event, so a condition may watch them instead of tombstones.
	unheldContainers map[shardTarget][]string
	// positions has, for each shard that was read, a position that holds reflects.
	positions map[entry.ShardName]uint64
}

func (c *Client) newHoldCheck(shards []entry.ShardName, removable RemovableHolds) *holdCheck {
	return &holdCheck{client: c, removable: removable, namedShards: shards, featureLevels: map[string]entry.FeatureLevel{}, usesCachedRegistry: map[string]bool{}, holdHistories: newHoldHistories(c), contentScans: map[entry.ShardName]*contentScan{}}
}

// findChangedHolds adds targets to the erasure, and returns the holds of their keys that the whole erasure changes. Unless their tombstone is saved,
// it also returns the unnamed ones that a part of it can change, or the erasure together with one that no condition notices.
// savedPositions has the position of their tombstone if that is saved. Other shards are read up to their confirmed heads.
func (h *holdCheck) findChangedHolds(ctx context.Context, targets []shardTarget, savedPositions map[entry.ShardName]uint64) (report holdReport, _ error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.err == nil {
		report, h.err = h.compareHolds(ctx, targets, savedPositions)
	}
	h.hasChecked = true
	return report, h.err
}

func (h *holdCheck) compareHolds(ctx context.Context, targets []shardTarget, savedPositions map[entry.ShardName]uint64) (holdReport, error) {
	report := holdReport{dependencies: map[shardTarget][]string{}, watchesTombstones: map[shardTarget]bool{}, unheldContainers: map[shardTarget][]string{}, positions: map[entry.ShardName]uint64{}}
	maps.Copy(report.positions, savedPositions)
	if savedPositions == nil {
		h.prefetchPossibleParents(ctx, targets, report.positions)
	}
	deciding, err := h.readTargets(ctx, targets, savedPositions, report.positions)
	if err == nil {
		deciding, err = h.addPossibleParents(ctx, targets, deciding, report.positions)
	}
	if err != nil || len(deciding) == 0 {
		return report, err
	}
	if err := h.findCoveredShards(ctx); err != nil {
		return report, err
	}
	comparison := &rules.ErasureComparison{Histories: h.histories, Predecessors: h.predecessors}
	var combinations map[string]rules.ErasureParts
	// Each round reads one more level of containers.
	for isRead := map[string]bool{}; ; {
		var unread []string
		// These are caches too, since a key can have many targets.
		dependsOnErasures, unheldContainers := map[rules.RowAddress]bool{}, map[rules.RowAddress][]string{}
		combinations = map[string]rules.ErasureParts{}
		for _, target := range deciding {
			// The key of a row whose events are all erased is known only once a query of that key has found the row.
			link := h.getRow(target).link
			if link == "" {
				continue
			} else if !isRead[link] {
				unread = append(unread, link)
				continue
			}
			address := rules.RowAddress{Shard: target.shard, Key: link}
			if _, isCached := dependsOnErasures[address]; !isCached {
				dependsOnErasures[address] = comparison.DependsOnErasures(link, target.shard)
				if dependsOnErasures[address] && h.prefersContainers {
					containers := comparison.ListAllContainers(link)
					if unread = append(unread, containers...); !comparison.HasAnyOpenHold(containers) {
						unheldContainers[address] = containers
					}
				}
			}
			if _, isCached := combinations[link]; !isCached {
				if combinations[link] = h.listParts(comparison, link, savedPositions != nil); combinations[link].HasCombinations() {
					unread = append(unread, comparison.ListPossibleOwners(link)...)
				}
			}
			report.dependencies[target], report.watchesTombstones[target] = comparison.ListDependencies(link), dependsOnErasures[address]
			report.unheldContainers[target] = unheldContainers[address]
			unread = append(unread, report.dependencies[target]...)
		}
		if unread = slices.DeleteFunc(unread, func(key string) bool { return isRead[key] }); len(unread) == 0 {
			break
		}
		unread = slices.Compact(slices.Sorted(slices.Values(unread)))
		if err := h.readShipments(ctx, h.coveredShards, unread, report.positions); err != nil {
			return report, err
		}
		for _, key := range unread {
			isRead[key] = true
		}
		comparison = &rules.ErasureComparison{Histories: h.histories, Predecessors: h.predecessors}
	}
	report.holds = h.listOpenHolds(ctx, comparison, deciding, combinations, report.positions)
	return report, nil
}

// listMergedShards returns the shards that a query merges with a named one by the cached registry. That includes the
// named ones, since a key can get a hold in one of them after the plan.
func (h *holdCheck) listMergedShards(ctx context.Context) (shards []entry.ShardName, _ error) {
	for _, named := range h.namedShards {
		state, err := h.client.GetCachedRegistry(ctx, named.GetCountry())
		if err != nil {
			return nil, err
		}
		for port, predecessor := range mapMergedPorts(state, named) {
			shards = append(shards, port, predecessor)
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards), nil
}

// mapMergedPorts maps each port to its predecessor, if either is named.
func mapMergedPorts(state *Registry, named entry.ShardName) map[entry.ShardName]entry.ShardName {
	predecessors := map[entry.ShardName]entry.ShardName{}
	for _, port := range state.ListDataShards() {
		if predecessor, found := state.FindPredecessor(port); found && (named == port || named == predecessor) {
			predecessors[port] = predecessor
		}
	}
	return predecessors
}

// listParts returns the parts of the erasures of link whose combinations must change no hold.
// There are none once a planned one may be saved, since a refusal would then leave the erasure saved in part.
func (h *holdCheck) listParts(comparison *rules.ErasureComparison, link string, isSaved bool) rules.ErasureParts {
	if isSaved || h.removable.hasAll() {
		return rules.ErasureParts{}
	}
	parts := comparison.ListParts(link, func(shard entry.ShardName) bool {
		return h.featureLevels[shard.GetCountry()] >= entry.FeatureLevelProvedFacts
	})
	if h.hasChecked && !parts.IsAtomic() {
		return rules.ErasureParts{}
	}
	return parts
}

// findCoveredShards sets coveredShards, predecessors and featureLevels. Each check calls it, since a port can open during an erasure.
func (h *holdCheck) findCoveredShards(ctx context.Context) error {
	shards, predecessors := slices.Clone(h.namedShards), map[entry.ShardName]entry.ShardName{}
	for _, named := range h.namedShards {
		state, err := h.client.GetCachedRegistry(ctx, named.GetCountry())
		if err != nil {
			return err
		}
		if !h.removable.hasAll() {
			if _, err := h.fetchFeatureLevel(ctx, named.GetCountry()); err != nil {
				return err
			}
		}
		// A port may be newer than the cached registry. An unavailable registry must not prevent an erasure.
		if string(named) == named.GetCountry() && !h.usesCachedRegistry[named.GetCountry()] {
			current, err := h.client.GetRegistry(ctx, named.GetCountry())
			if h.usesCachedRegistry[named.GetCountry()] = err != nil; err == nil {
				state = current
			}
		}
		for port, predecessor := range mapMergedPorts(state, named) {
			shards, predecessors[port] = append(shards, port, predecessor), predecessor
		}
	}
	h.coveredShards, h.predecessors = slices.Compact(slices.Sorted(slices.Values(shards))), predecessors
	return nil
}

// listOpenHolds returns the changed holds of the keys of targets, without those that another row has released in each query that changes.
// A hold whose release cannot be searched counts as open.
func (h *holdCheck) listOpenHolds(ctx context.Context, comparison *rules.ErasureComparison, targets []shardTarget, combinations map[string]rules.ErasureParts, positions map[entry.ShardName]uint64) (holds []ErasedHold) {
	type resolution struct {
		owner        rowAddress
		name         string
		position     uint64
		queriedShard entry.ShardName
	}
	// isUnreleased caches the results of isOpen, since the contents of a container share its holds.
	isUnreleased, isCompared := map[resolution]bool{}, map[string]bool{}
	isOpen := func(change rules.ChangedHold, queriedShard entry.ShardName) bool {
		id := resolution{rowAddress{change.Owner.Shard, change.Owner.KeyHash}, change.Hold.Name, change.Hold.Position, queriedShard}
		if _, isResolved := isUnreleased[id]; !isResolved && change.Hold.Key != "" {
			bounds := map[entry.ShardName]Query{}
			for _, shard := range h.coveredShards {
				if queriedShard == "" || shard == queriedShard || shard == h.predecessors[queriedShard] {
					bounds[shard] = Query{To: positions[shard]}
				}
			}
			_, hasNoRelease, err := h.client.ResolveHold(ctx, bounds, change.GetDecidingOpening(), false)
			isUnreleased[id] = hasNoRelease || err != nil
		}
		return change.Hold.Key == "" || isUnreleased[id]
	}
	isUnnamed := func(change rules.ChangedHold) bool { return !h.removable.namesHold(change.Hold.Name) }
	for _, target := range targets {
		row := h.getRow(target)
		var changes []rules.ChangedHold
		var cause rules.CombinationCause
		if row.link == "" {
			changes = (&rules.ErasureComparison{Histories: map[string][]*rules.History{"": {&row.History}}}).ListChangedHolds("", isOpen)
		} else if !isCompared[row.link] {
			changes, isCompared[row.link] = comparison.ListChangedHolds(row.link, isOpen), true
			if parts := combinations[row.link]; parts.HasCombinations() && !slices.ContainsFunc(changes, isUnnamed) {
				combined, combinedCause := comparison.ListCombinedChanges(parts, func(change rules.ChangedHold, queriedShard entry.ShardName) bool {
					return isUnnamed(change) && isOpen(change, queriedShard)
				})
				if len(combined) != 0 {
					changes, cause = combined, combinedCause
				}
			}
		}
		for _, change := range changes {
			hold := change.Hold
			erased := ErasedHold{
				Target: target.Target, TargetShard: target.shard, Name: hold.Name, IsAdded: change.IsAdded, isOfContents: change.IsOfContents,
				IsInherited: change.IsOfContents || epcis.NormalizeIdentifier(hold.Key) != row.link,
				Key:         hold.Key, Shard: hold.Shard, Position: hold.Position, Time: hold.Time, cause: cause,
			}
			if wholeKey := (entry.Target{KeyHash: change.Owner.KeyHash}); !erased.IsInherited && change.Owner.IsPlanned(wholeKey) {
				erased.Target, erased.TargetShard = wholeKey, hold.Shard
			}
			holds = append(holds, erased)
		}
	}
	return holds
}

// cancelTarget removes target from the erasure. h may be nil.
func (h *holdCheck) cancelTarget(shard entry.ShardName, target entry.Target) {
	if h == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if row := h.rows[rowAddress{shard, target.KeyHash}]; row != nil {
		row.CancelTarget(target)
	}
}

// hasAnyRow reports whether the check has read the key of any of targets in shard. h may be nil.
func (h *holdCheck) hasAnyRow(shard entry.ShardName, targets []entry.Target) bool {
	if h == nil {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(targets, func(target entry.Target) bool { return h.rows[rowAddress{shard, target.KeyHash}] != nil })
}
