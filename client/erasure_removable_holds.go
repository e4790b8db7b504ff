package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
)

// AllHolds is an element of RemovableHolds that stands for every hold. An erasure then needs no history.
const AllHolds = "all"

// maxListedHolds limits the holds in an error message.
const maxListedHolds = 10

// RemovableHolds names the customs holds that an erasure may take from a key, each by the event type that opens it,
// such as "customs_hold.vet".
type RemovableHolds []string

// validateTypes fails if an element is neither the type of a hold nor AllHolds.
func (r RemovableHolds) validateTypes() error {
	for _, eventType := range r {
		if _, change := holdtype.ParseType(eventType); change != holdtype.Opened && eventType != AllHolds {
			return entry.Errorf(entry.CodeInvalidArgument, "%.80q is not the event type of a hold; expected customs_hold, customs_hold.NAME or %q", eventType, AllHolds)
		}
	}
	return nil
}

// checkPermission fails with entry.CodePermissionDenied if shard has the hold rule, and the key of c could not release one of the holds there.
// The replicas cannot tell which holds a tombstone removes, so only this check applies the rule to an erasure.
func (r RemovableHolds) checkPermission(ctx context.Context, c *Client, shard entry.ShardName) error {
	releaseTypes := make([]string, len(r))
	for index, eventType := range r {
		// AllHolds gives the empty name, whose release type is a prefix of every other.
		name, _ := holdtype.ParseType(eventType)
		releaseTypes[index] = holdtype.FormatReleaseType(name)
	}
	denied, err := FindDeniedRelease(ctx, c, shard, releaseTypes)
	if denied == "" {
		return err
	}
	return entry.Errorf(entry.CodePermissionDenied, "--remove-hold %s needs a grant in %s with the permission hold and the type %s; nothing was erased", r[slices.Index(releaseTypes, denied)], shard, denied)
}

func (r RemovableHolds) hasAll() bool { return slices.Contains(r, AllHolds) }

// checkHolds fails with entry.CodeUnsafeChange unless r covers holds. If the search for them has failed, only AllHolds covers them.
func (r RemovableHolds) checkHolds(holds []ErasedHold, searchErr error) error {
	if r.hasAll() {
		return nil
	}
	if searchErr != nil {
		cause := entry.AsError(searchErr)
		return entry.Errorf(cause.Code, "the erasure may remove a customs hold, because the keys' histories were not read: %s\nNothing was erased. Fix the cause, or skip the check with --remove-hold %s", cause.Message, AllHolds)
	}
	var unnamed []string
	for _, hold := range holds {
		if !r.namesHold(hold.Name) {
			unnamed = append(unnamed, hold.String())
		}
	}
	if len(unnamed) == 0 {
		return nil
	} else if len(unnamed) > maxListedHolds {
		unnamed = append(unnamed[:maxListedHolds], fmt.Sprintf("and %d more", len(unnamed)-maxListedHolds))
	}
	return entry.Errorf(entry.CodeUnsafeChange, "the erasure would remove %s\nNothing was erased. Have each hold released first, name it with --remove-hold TYPE, or keep it with --keep-links", strings.Join(unnamed, ", "))
}

func (r RemovableHolds) namesHold(holdName string) bool {
	return slices.ContainsFunc(r, func(eventType string) bool {
		name, change := holdtype.ParseType(eventType)
		return change == holdtype.Opened && name == holdName
	})
}
