package erasure

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/jsonlines"
)

// Request is an erasure of whole keys or of single events.
type Request struct {
	// Shards are the only shards that get tombstones.
	Shards []entry.ShardName
	// Keys are erased in each of Shards, with their listed spellings. It is empty if Events is not.
	Keys   []string
	Events []jsonlines.Reference
	// RemovableHolds are the open holds that do not prevent the erasure.
	RemovableHolds client.RemovableHolds
	// IsPortOnly accepts that events of Keys stay in a port's predecessor shard.
	IsPortOnly bool
	// CoversUnmatchedKeys adds the spellings without events, which may get some before a proposal is submitted.
	CoversUnmatchedKeys bool
}

// AddReference adds a key or an event. It refuses a mixture, in which a key is probably an event that has lost its position.
func (r *Request) AddReference(reference jsonlines.Reference) error {
	switch {
	case reference.Position != 0:
		r.Events = append(r.Events, reference)
	case reference.Key == "" || len(reference.Key) > entry.MaxKeyBytes:
		return entry.Errorf(entry.CodeInvalidArgument, "the key has %d bytes; expected 1 to %d", len(reference.Key), entry.MaxKeyBytes)
	default:
		r.Keys = append(r.Keys, reference.Key)
	}
	if len(r.Keys) > 0 && len(r.Events) > 0 {
		return entry.Errorf(entry.CodeInvalidArgument, "some lines name single events and others whole keys; erase them with separate files")
	}
	return nil
}

// ResolveShards is client.Client.ResolveShardList, but refuses a port without a shard.
func ResolveShards(ctx context.Context, logClient *client.Client, patterns string) ([]entry.ShardName, error) {
	for pattern := range strings.SplitSeq(patterns, ",") {
		port, err := entry.ParseShardName(strings.TrimSpace(pattern))
		if err != nil {
			continue
		}
		if shard, err := logClient.ResolveWriteShard(ctx, port); err != nil {
			return nil, err
		} else if shard != port {
			return nil, entry.Errorf(entry.CodeUnsafeChange, "%s has no shard, and its events in %[2]s cannot be told from those of other ports; nothing was erased. "+
				"Name %[2]s to erase a key for all of them, or to erase single events there", port, shard)
		}
	}
	return logClient.ResolveShardList(ctx, patterns)
}

// PlanErasure returns one plan for each of r.Shards. It fails if the request is ambiguous, or would remove a hold that it does not name.
func (r *Request) PlanErasure(ctx context.Context, logClient *client.Client) ([]Plan, error) {
	events, err := groupEvents(r.Events, r.Shards)
	if err := cmp.Or(err, r.RemovableHolds.ValidateTypes()); err != nil {
		return nil, err
	}
	covered, err := logClient.AddPredecessors(ctx, r.Shards)
	if err != nil {
		return nil, err
	}
	spellings := ListSpellings(r.Keys)
	if len(r.Keys) > 0 && !r.IsPortOnly {
		for _, predecessor := range covered[len(r.Shards):] {
			if err := r.checkPredecessor(ctx, logClient, predecessor, spellings); err != nil {
				return nil, err
			}
		}
	}
	errs := make([]error, len(r.Shards))
	plans := client.MapShards(r.Shards, func(shard entry.ShardName) (plan Plan) {
		var err error
		if len(r.Keys) > 0 {
			plan, err = planKeys(ctx, logClient, shard, spellings, r.CoversUnmatchedKeys)
		} else if len(events[shard]) > 0 {
			plan, err = planEvents(ctx, logClient, shard, events[shard])
		}
		if plan.Shard = shard; err == nil {
			err = checkLegalHolds(ctx, logClient, &plan)
		}
		if err == nil {
			err = r.addHolds(ctx, logClient, &plan, covered)
		}
		errs[slices.Index(r.Shards, shard)] = err
		return plan
	})
	return plans, cmp.Or(errs...)
}

// checkPredecessor fails if a country's shard, which the request does not name, may have events of its keys.
// An entry names no port, so those may or may not be meant.
func (r *Request) checkPredecessor(ctx context.Context, logClient *client.Client, predecessor entry.ShardName, spellings Spellings) error {
	var finding string
	if plan, err := matchKeys(ctx, logClient, predecessor, spellings); err != nil {
		finding = fmt.Sprintf("%s, which was not searched (%v), may have events of the keys", predecessor, err)
	} else if index := slices.IndexFunc(plan.Matches, func(match Match) bool { return match.EventCount > 0 }); index >= 0 {
		finding = fmt.Sprintf("key %q also has %d events in %s", plan.Matches[index].Key, plan.Matches[index].EventCount, predecessor)
	} else {
		return nil
	}
	var list strings.Builder
	for _, shard := range r.Shards {
		list.WriteString(string(shard) + ",")
	}
	return entry.Errorf(entry.CodeUnsafeChange, "%s. That shard takes the events of every port without its own, so they may be other ports'; nothing was erased. "+
		"Name %s%s to erase them too, or add --port-only to keep them. To choose among them, give lines of 'chainlog history --json' to --from-file", finding, &list, predecessor)
}

// addHolds sets plan.Holds, plan.Tombstones and the OpenHolds of its matches, and fails unless the request may remove them.
func (r *Request) addHolds(ctx context.Context, logClient *client.Client, plan *Plan, shards []entry.ShardName) error {
	var report client.HoldReport
	searchErr := plan.SearchErr
	if searchErr == nil && len(plan.Targets) > 0 {
		// The plan has read every covered event, so most keys need no second read.
		var targets []entry.Target
		for _, match := range plan.Matches {
			if match.mayAffectHolds {
				targets = append(targets, match.target)
			}
		}
		report, searchErr = findOpenHolds(ctx, logClient, plan.Shard, shards, targets, plan.searchedPosition)
	}
	plan.Holds, plan.containerShards = report.Holds, shards
	names := map[entry.Target][]string{}
	for _, hold := range plan.Holds {
		names[hold.Target] = append(names[hold.Target], hold.Name)
	}
	for index := range plan.Matches {
		plan.Matches[index].OpenHolds = names[plan.Matches[index].target]
	}
	err := checkHolds(r.RemovableHolds, plan.Holds, searchErr)
	if slices.Contains(r.RemovableHolds, client.AllHolds) {
		plan.Tombstones = entry.NewTombstones(plan.Targets)
	} else if err == nil {
		plan.Tombstones, err = report.NewTombstones(plan.Targets)
	}
	return err
}
