package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// compactRetryInterval separates the attempts on a replica that cannot compact yet.
const compactRetryInterval = 200 * time.Millisecond

// CompactShard returns once no present or former replica holds content that a tombstone at or before
// position erases. It retries a replica that is away until ctx ends, and then names it in the
// error. An object of another history, which only an operator removes, fails it without retries.
// onProgress, if not nil, receives the replicas that remain: at first, and after each one.
func CompactShard(ctx context.Context, logClient *client.Client, shard entry.ShardName, position uint64, onProgress func(remaining []string)) error {
	return compactHolders(ctx, logClient, &api.CompactRequest{Shard: string(shard), MinPosition: position}, onProgress)
}

func compactHolders(ctx context.Context, logClient *client.Client, request *api.CompactRequest, onProgress func(remaining []string)) error {
	endpoints, err := listHolders(ctx, logClient, entry.ShardName(request.Shard))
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
			if errs[index] = compactReplica(ctx, endpoint, request); errs[index] == nil {
				mutex.Lock()
				defer mutex.Unlock()
				remaining = slices.DeleteFunc(slices.Clone(remaining), func(name string) bool { return name == endpoint.Node.Name })
				onProgress(remaining)
			}
		})
	}
	group.Wait()
	// Replicas that refuse a key, or find an object of another history, all give the same reason.
	return errors.Join(slices.CompactFunc(errs, func(a, b error) bool { return a != nil && b != nil && a.Error() == b.Error() })...)
}

// listHolders returns the endpoints of the registered nodes that may hold records of shard: its present and former
// replicas, the nodes that a recovery of the registry named as lost, and any other that reports its files.
func listHolders(ctx context.Context, logClient *client.Client, shard entry.ShardName) (endpoints []client.Endpoint, _ error) {
	state, err := getRegistry(ctx, logClient, shard.GetCountry())
	if err != nil {
		return nil, err
	}
	definition, err := findShard(state, shard)
	if err != nil {
		return nil, err
	}
	nodes := state.ListNodes()
	isHolder := make([]bool, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			isHolder[index] = definition.HasReplicaOn(node.Number) || definition.HadReplicaOn(node.Number) || state.IsLostNode(node.Number) ||
				reportsStoredShard(ctx, logClient, node, shard)
		})
	}
	group.Wait()
	for index, node := range nodes {
		if err == nil && isHolder[index] {
			var endpoint client.Endpoint
			endpoint, err = logClient.GetEndpoint(ctx, shard.GetCountry(), node.Name)
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints, err
}

// reportsStoredShard reports whether node answers within probeTimeout that it stores shard.
func reportsStoredShard(ctx context.Context, logClient *client.Client, node entry.Node, shard entry.ShardName) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	service, err := getAdminService(ctx, logClient, shard.GetCountry(), node.Name)
	if err != nil {
		return false
	}
	status, err := transport.Call(ctx, service.GetStatus, &api.GetStatusRequest{ListStoredShards: true})
	return err == nil && slices.Contains(status.StoredShards, string(shard))
}

func compactReplica(ctx context.Context, endpoint client.Endpoint, request *api.CompactRequest) error {
	service := transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL)
	var lastFailure error
	for {
		response, err := service.Compact(ctx, connect.NewRequest(request))
		if err == nil && response.Msg.CompactedPosition < request.MinPosition {
			err = entry.Errorf(entry.CodeNotReady, "it is still fetching the records after position %d", response.Msg.CompactedPosition)
		}
		switch entry.GetCode(err) {
		case "", entry.CodePermissionDenied, entry.CodeUnauthenticated, entry.CodeNetworkNotAllowed, entry.CodeAlreadyExists:
			return err
		}
		// An attempt that the deadline interrupts must not replace the replica's last answer.
		if lastFailure == nil || ctx.Err() == nil && !isTimeout(err) {
			lastFailure = err
		}
		if !wait.Sleep(ctx, compactRetryInterval) {
			return entry.Errorf(entry.CodeTimeout, "replica %s of %s has not finished compacting (%v); it continues by itself, so run the command again once the node is up or removed",
				endpoint.Node.Name, request.Shard, lastFailure)
		}
	}
}

func isTimeout(err error) bool {
	return entry.GetCode(err) == entry.CodeTimeout || connect.CodeOf(err) == connect.CodeDeadlineExceeded
}

// Compaction is the result of Operator.Compact.
type Compaction struct {
	Shard entry.ShardName `json:"shard"`
	// Position is one up to which every tombstone is applied on all Replicas.
	Position uint64   `json:"position"`
	Replicas []string `json:"replicas"`
}

// Compact is CompactShard for every tombstone that was acknowledged before the call.
func (o *Operator) Compact(ctx context.Context, shard entry.ShardName) (Compaction, error) {
	result, request := Compaction{Shard: shard}, &api.CompactRequest{Shard: string(shard)}
	err := o.WaitUntil(ctx, func() (string, error) {
		head, isConfirmed, err := o.Client.GetHead(ctx, shard, 0)
		if result.Position, request.MinPosition, request.Root = head.Size, head.Size, head.Root[:]; err != nil || isConfirmed {
			return "", err
		}
		return "a majority of " + string(shard), nil
	})
	if err != nil {
		return result, err
	}
	var remaining []string
	progress, done := make(chan []string), make(chan error)
	go func() {
		done <- compactHolders(ctx, o.Client, request, func(names []string) { progress <- names })
	}()
	for {
		select {
		case err := <-done:
			return result, err
		case remaining = <-progress:
			if result.Replicas == nil {
				result.Replicas = remaining
			}
		case <-time.After(pollInterval):
			if o.OnWait != nil {
				o.OnWait(fmt.Sprintf("the compaction of %s on %s", shard, strings.Join(remaining, ", ")))
			}
		}
	}
}
