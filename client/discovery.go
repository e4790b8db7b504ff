package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// discoveryInterval is how often WatchNewShards inspects the Client's copies of the registries.
	discoveryInterval = 200 * time.Millisecond
	// maxPermissionCheckDelay bounds the back-off between two requests about one shard.
	maxPermissionCheckDelay = 3 * time.Second
	// warningFailureCount is the number of failed requests about one shard that is logged.
	warningFailureCount = 6
	// permissionCheckTimeout bounds how long an unreachable shard delays the discovery of others.
	permissionCheckTimeout = 2 * time.Second
)

// pendingShard is a registered shard in which the Client's key is not known to have the read permission.
type pendingShard struct {
	backoff       retry.Backoff
	failureCount  int
	nextCheckTime time.Time
}

// WatchNewShards yields each shard of countries, other than registries and knownShards, once the
// Client's key may read it. Grants follow the creation of a shard, so it keeps asking about one that
// the key cannot read, and logs a warning. The sequence ends with ctx.
func (c *Client) WatchNewShards(ctx context.Context, countries []string, knownShards []entry.ShardName) iter.Seq[entry.ShardName] {
	return WatchPermittedShards(ctx, c, countries, knownShards, entry.PermissionRead)
}

// WatchPermittedShards is Client.WatchNewShards for any permission, such as entry.PermissionReadOwn.
func WatchPermittedShards(ctx context.Context, c *Client, countries []string, knownShards []entry.ShardName, permission entry.Permissions) iter.Seq[entry.ShardName] {
	return func(yield func(entry.ShardName) bool) {
		isKnown, pendingShards := map[entry.ShardName]bool{}, map[entry.ShardName]pendingShard{}
		for _, name := range knownShards {
			isKnown[name] = true
		}
		for len(countries) > 0 && wait.Sleep(ctx, discoveryInterval) {
			for _, name := range c.listCachedShards(ctx, countries) {
				pending := pendingShards[name]
				if isKnown[name] || time.Now().Before(pending.nextCheckTime) {
					continue
				}
				err := checkPermission(ctx, c, name, permission)
				if isKnown[name] = err == nil; isKnown[name] {
					if !yield(name) {
						return
					}
					continue
				}
				if pending.failureCount++; pending.failureCount == warningFailureCount {
					c.cluster.logger.Warn("a new shard cannot be followed yet", "shard", name, "error", err)
				}
				pending.backoff.MinDelay, pending.backoff.MaxDelay = discoveryInterval, maxPermissionCheckDelay
				pending.nextCheckTime = time.Now().Add(pending.backoff.GetNextDelay(nil))
				pendingShards[name] = pending
			}
		}
	}
}

// listCachedShards omits registries, and the countries whose registry no node has supplied yet.
func (c *Client) listCachedShards(ctx context.Context, countries []string) (names []entry.ShardName) {
	for _, country := range countries {
		if state, err := c.GetCachedRegistry(ctx, country); err == nil {
			names = append(names, state.ListDataShards()...)
		}
	}
	return names
}

// CheckReadPermission returns an error with entry.CodePermissionDenied if the Client's key holds no
// live grant with the read permission in shard, and another one if no majority answers within 2 s.
func (c *Client) CheckReadPermission(ctx context.Context, shard entry.ShardName) error {
	return checkPermission(ctx, c, shard, entry.PermissionRead)
}

func checkPermission(ctx context.Context, c *Client, shard entry.ShardName, permission entry.Permissions) error {
	ctx, cancel := context.WithTimeout(ctx, permissionCheckTimeout)
	defer cancel()
	key := c.GetSigner().GetPublicKey()
	isPermitted := func(held HeldGrant) bool { return held.Permissions.Contains(permission) }
	// Others can give the key any number of further grants, so those are fetched only if needed.
	accepted, err := c.getAcceptedState(ctx, shard, key)
	if err != nil || slices.ContainsFunc(accepted.listDelegatedGrants(), isPermitted) {
		return err
	}
	grants, err := c.ListGrants(ctx, shard, key)
	if err != nil || slices.ContainsFunc(grants, isPermitted) {
		return err
	}
	remedy := "issue one with 'chainlog grant'"
	if slices.ContainsFunc(grants, func(held HeldGrant) bool { return held.Permissions.Contains(entry.PermissionReadOwn) }) {
		remedy = "its read-own allows only 'chainlog read --own' and 'chainlog history --own'"
	}
	return entry.Errorf(entry.CodePermissionDenied, "key %s has no %s permission in shard %s; %s", key, permission, shard, remedy)
}
