package viewservice

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/view"
)

// silenceTimeout is how long a view may send nothing. It covers the wait for a position and the first heartbeat.
const silenceTimeout = 3 * custody.HeartbeatInterval

// errShardsChanged ends a stream whose shards may no longer be those that Watcher.Shards names.
var errShardsChanged = entry.Errorf(entry.CodeNotReady, "the country's shards have changed")

// Watcher is custody.Watch on the views of one country. It continues on another view after a failure, and covers ports that open later.
type Watcher struct {
	Client *Client
	// Shards is the argument of client.Client.ResolveShardList.
	Shards     string
	Key, Party string
	// ListAddresses returns at least one view of the shard.
	ListAddresses func(entry.ShardName) ([]string, error)

	// isOwn is set if the key lacked the read permission at the start.
	isOwn bool
	// last is the state that the caller has, with heldKeys. Its Kind is empty before the first update.
	last     custody.Update
	heldKeys map[string]bool
	// streamCount selects the next view.
	streamCount int
	// failedAt is the time of the first failure since the last update.
	failedAt time.Time
}

// IsOwn reports that the updates are those of a key with read-own. A shipment then has only Holder, IsOnCustomsHold and OmitsContainerHolds.
func (w *Watcher) IsOwn() bool { return w.isOwn }

// Run calls onUpdate for each update other than a heartbeat. It returns that function's error, a refusal,
// or the last failure once no view has served for Client.Timeout, so that no stale state passes for the current one.
func (w *Watcher) Run(ctx context.Context, onUpdate func(custody.Update) error) error {
	w.heldKeys = map[string]bool{}
	for delays := (retry.Backoff{}); ; {
		var callerErr error
		err := w.followView(ctx, func(update custody.Update) error {
			w.failedAt = time.Time{}
			delays.Reset()
			if w.recordUpdate(&update) {
				callerErr = onUpdate(update)
			}
			return callerErr
		})
		if w.failedAt.IsZero() {
			w.failedAt = time.Now()
		}
		switch code := entry.GetCode(err); {
		case ctx.Err() != nil:
			return ctx.Err()
		case code == entry.CodePermissionDenied && !w.isOwn && w.last.Kind == "":
			w.isOwn = true
		case callerErr != nil, !retry.IsRetriable(code), time.Since(w.failedAt) >= w.Client.Timeout:
			return err
		case code == entry.CodeUnknownShard && w.last.Kind == "":
			return err
		default:
			wait.Sleep(ctx, delays.GetNextDelay(nil))
		}
	}
}

// recordUpdate turns the first update of a later stream into a change, and reports whether the caller's state differs from update.
func (w *Watcher) recordUpdate(update *custody.Update) bool {
	if update.Kind == custody.UpdateCurrent && w.last.Kind != "" {
		update.Kind = custody.UpdateChanged
		update.AddedKeys, update.RemovedKeys = custody.DiffKeys(slices.Sorted(maps.Keys(w.heldKeys)), update.AddedKeys)
	}
	for _, key := range update.AddedKeys {
		w.heldKeys[key] = true
	}
	for _, key := range update.RemovedKeys {
		delete(w.heldKeys, key)
	}
	isChanged := w.last.Kind == "" || len(update.AddedKeys)+len(update.RemovedKeys) != 0 || !reflect.DeepEqual(update.Shipment, w.last.Shipment)
	w.last = custody.Update{Kind: update.Kind, Positions: update.Positions, Shipment: update.Shipment}
	return isChanged
}

// watchTarget is what Watcher.Shards names at one time.
type watchTarget struct {
	request *api.WatchRequest
	// shards includes the predecessors.
	shards []entry.ShardName
	// countryShards are all of the country's at that time.
	countryShards []entry.ShardName
}

// resolveTarget returns a request that covers every acknowledged entry.
func (w *Watcher) resolveTarget(ctx context.Context) (target watchTarget, _ error) {
	log := w.Client.Log
	named, err := log.ResolveShardList(ctx, w.Shards)
	if err != nil {
		return target, err
	}
	if target.countryShards, err = w.listCountryShards(ctx, named[0]); err != nil {
		return target, err
	}
	// A port that opens from here on changes countryShards.
	if named, err = log.ResolveShardList(ctx, w.Shards); err != nil {
		return target, err
	}
	if target.shards, err = log.AddPredecessors(ctx, named); err != nil {
		return target, err
	}
	target.request = &api.WatchRequest{Key: w.Key, Party: w.Party, IsOwn: w.isOwn}
	for _, shard := range target.shards {
		if shard.GetCountry() != named[0].GetCountry() || shard.IsRegistry() {
			return target, entry.Errorf(entry.CodeInvalidArgument, "SHARDS is %.200q; a watch covers data shards of one country", w.Shards)
		}
		head, isConfirmed, err := log.GetHead(ctx, shard, 0)
		if err != nil {
			return target, err
		}
		query := &api.ViewQuery{Shard: string(shard), MinPosition: head.Size, WaitMs: uint32(min(w.Client.Timeout, custody.HeartbeatInterval).Milliseconds())}
		if !isConfirmed {
			query.MinPosition = max(head.Size, w.last.Positions[shard])
		}
		target.request.Queries = append(target.request.Queries, query)
	}
	return target, nil
}

func (w *Watcher) listCountryShards(ctx context.Context, shard entry.ShardName) ([]entry.ShardName, error) {
	registry, err := w.Client.Log.GetCachedRegistry(ctx, shard.GetCountry())
	if err != nil {
		return nil, err
	}
	return registry.ListDataShards(), nil
}

// followView returns the error of the first view that sends an update, or else the most telling one.
func (w *Watcher) followView(ctx context.Context, onUpdate func(custody.Update) error) error {
	target, err := w.resolveTarget(ctx)
	if err != nil {
		return err
	}
	addresses, err := w.ListAddresses(target.shards[0])
	if err != nil {
		return err
	}
	var failure error
	for range addresses {
		address, hasUpdate := addresses[w.streamCount%len(addresses)], false
		w.streamCount++
		err := w.readStream(ctx, address, target, func(update custody.Update) error {
			hasUpdate = true
			return onUpdate(update)
		})
		if hasUpdate {
			return err
		} else if rankFailure(err) > rankFailure(failure) {
			failure = err
		}
	}
	return failure
}

// readStream calls onUpdate with each complete update of the view at address.
func (w *Watcher) readStream(ctx context.Context, address string, target watchTarget, onUpdate func(custody.Update) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(silenceTimeout, cancel)
	defer silence.Stop()
	service, err := w.Client.getService(ctx, address, target.shards[0])
	for index := 1; err == nil && index < len(target.shards); index++ {
		_, err = w.Client.getService(ctx, address, target.shards[index])
	}
	if err != nil {
		return err
	}
	stream, err := service.Watch(ctx, connect.NewRequest(target.request))
	if err != nil {
		return newUnreachableError(address, err)
	}
	defer func() {
		cancel()
		_ = stream.Close() // Without the cancellation, it would wait for the end of the stream.
	}()
	for update := (custody.Update{Kind: custody.UpdateCurrent}); stream.Receive(); silence.Reset(silenceTimeout) {
		silence.Stop()
		if response := stream.Msg(); response.Shard == "" {
			if err := w.checkTarget(ctx, target); err != nil {
				return err
			}
		} else if addResponse(&update, response); !response.IsPartial {
			if err := onUpdate(update); err != nil {
				return err
			}
			update = custody.Update{Kind: custody.UpdateChanged}
		}
	}
	if coded, isCoded := errors.AsType[*entry.Error](transport.GetStreamError(stream)); isCoded {
		return fmt.Errorf("view %s: %w", address, coded)
	}
	return newUnreachableError(address, stream.Err())
}

// checkTarget fails once the country has other shards than at the start of the stream.
func (w *Watcher) checkTarget(ctx context.Context, target watchTarget) error {
	current, err := w.listCountryShards(ctx, target.shards[0])
	if err == nil && !slices.Equal(current, target.countryShards) {
		return errShardsChanged
	}
	return err
}

func addResponse(update *custody.Update, response *api.WatchResponse) {
	update.Shard, update.Positions, update.Shipment = entry.ShardName(response.Shard), view.Positions{}, decodeShipment(response.Shipment)
	for shard, position := range response.Positions {
		update.Positions[entry.ShardName(shard)] = position
	}
	if update.Shipment != nil {
		update.Shipment.OmitsContainerHolds = response.IsHoldUnknown
	}
	update.AddedKeys, update.RemovedKeys = append(update.AddedKeys, convertKeys(response.AddedKeys)...), append(update.RemovedKeys, convertKeys(response.RemovedKeys)...)
}
