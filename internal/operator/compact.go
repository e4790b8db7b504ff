package operator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

// compactRetryInterval separates the attempts on a replica that cannot compact yet.
const compactRetryInterval = 200 * time.Millisecond

// CompactShard returns once no replica of a shard holds content that a tombstone at or before
// position erases. It retries a replica that is away until ctx ends, and then names it in the
// error. onProgress, if not nil, receives the replicas that remain: at first, and after each one.
func CompactShard(ctx context.Context, logClient *client.Client, shard entry.ShardName, position uint64, onProgress func(remaining []string)) error {
	endpoints, err := logClient.ListEndpoints(ctx, shard)
	if err != nil {
		return err
	}
	if onProgress == nil {
		onProgress = func([]string) {}
	}
	var remaining []string
	for _, endpoint := range endpoints {
		remaining = append(remaining, endpoint.Node.Name)
	}
	slices.Sort(remaining)
	onProgress(remaining)

	var mutex sync.Mutex
	var group sync.WaitGroup
	errs := make([]error, len(endpoints))
	for index, endpoint := range endpoints {
		group.Go(func() {
			if errs[index] = compactReplica(ctx, endpoint, shard, position); errs[index] == nil {
				mutex.Lock()
				defer mutex.Unlock()
				remaining = slices.DeleteFunc(slices.Clone(remaining), func(name string) bool { return name == endpoint.Node.Name })
				onProgress(remaining)
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

func compactReplica(ctx context.Context, endpoint client.Endpoint, shard entry.ShardName, position uint64) error {
	service := apiconnect.NewAdminServiceClient(endpoint.HTTPClient, endpoint.URL, transport.ClientOptions)
	for {
		_, err := service.Compact(ctx, connect.NewRequest(&api.CompactRequest{Shard: string(shard), MinPosition: position}))
		switch entry.GetCode(err) {
		case "", entry.CodePermissionDenied, entry.CodeUnauthenticated, entry.CodeNetworkNotAllowed:
			return err
		}
		select {
		case <-time.After(compactRetryInterval):
		case <-ctx.Done():
			return entry.Errorf(entry.CodeTimeout, "replica %s of %s has not finished compacting (%v); it continues by itself, so run the command again once the node is up",
				endpoint.Node.Name, shard, err)
		}
	}
}
