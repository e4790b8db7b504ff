package custody

import (
	"context"
	"iter"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// HeartbeatInterval is how often a watch checks that its view still serves.
const HeartbeatInterval = 5 * time.Second

// WatchOptions selects what [Watch] reports. Exactly one of Key and Party is set.
type WatchOptions struct {
	Key, Party string
	// OmitsSelfAssigned is that of [Reader].
	OmitsSelfAssigned bool
	// SendsHeartbeats adds an UpdateHeartbeat every HeartbeatInterval.
	SendsHeartbeats bool
}

// UpdateKind says how an Update relates to the earlier ones.
type UpdateKind string

// The values of UpdateKind.
const (
	// UpdateCurrent is the first update of a watch, and has the whole state.
	UpdateCurrent UpdateKind = "current"
	// UpdateChanged differs from the previous state.
	UpdateChanged UpdateKind = "changed"
	// UpdateHeartbeat has no other field.
	UpdateHeartbeat UpdateKind = "heartbeat"
)

// Update is the state of a watched key, or a change of a party's holdings. The caller must not modify it.
type Update struct {
	Kind UpdateKind
	// Shard is the one whose change caused the update, or else the first.
	Shard entry.ShardName
	// Positions are those that the state reflects. They never decrease.
	Positions view.Positions
	// Shipment is the result of [GetShipment] for WatchOptions.Key.
	Shipment *Shipment
	// AddedKeys and RemovedKeys change the holdings of WatchOptions.Party. Each is in ascending order.
	AddedKeys, RemovedKeys []string
}

// Watch yields the current custody of a key or the holdings of a party, merged over the shards of minPositions and their
// predecessors, and then each change, including an erasure or an expiry. It keeps only the latest state for its caller,
// so one update can cover several entries, and a slow caller neither delays v nor accumulates any.
//
// It ends with the error of ctx, or with that of a read, which waits for view.DefaultReadTimeout. A new Watch misses
// nothing, since it starts with the whole state.
func Watch(ctx context.Context, v *view.View, minPositions view.Positions, options WatchOptions) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		err := sendUpdates(ctx, v, minPositions, options, func(update Update) bool { return yield(update, nil) })
		if err != nil {
			yield(Update{}, err)
		}
	}
}

// sendUpdates returns nil if send returns false.
func sendUpdates(ctx context.Context, v *view.View, minPositions view.Positions, options WatchOptions, send func(Update) bool) error {
	if (options.Key == "") == (options.Party == "") || len(minPositions) == 0 {
		return entry.Errorf(entry.CodeInvalidArgument, "a watch needs at least one shard, and either a key or a party")
	}
	for shard, position := range minPositions {
		if _, err := v.Get(ctx, shard, nil, position); err != nil {
			return err
		}
	}
	subscriber, unsubscribe, err := subscribeToTopic(ctx, v, slices.Sorted(maps.Keys(minPositions)), options)
	if err != nil {
		return err
	}
	defer unsubscribe()
	var heartbeats <-chan time.Time
	if options.SendsHeartbeats {
		heartbeats = time.Tick(HeartbeatInterval)
	}
	// A select on ctx.Done would serialize the watchers that share ctx.
	defer context.AfterFunc(ctx, subscriber.changed.Notify)()
	for previous := (*watchAnswer)(nil); ; {
		update := Update{Kind: UpdateHeartbeat}
		select {
		case <-heartbeats:
		case <-subscriber.changed:
			answer := subscriber.latest.Load()
			if ctx.Err() != nil {
				return ctx.Err()
			} else if answer.err != nil {
				return answer.err
			}
			update, previous = answer.newUpdate(previous), answer
		}
		if update.Kind != "" && !send(update) {
			return nil
		}
	}
}

// watchAnswer is the result of one read. It is immutable after setPrevious.
type watchAnswer struct {
	changedShard entry.ShardName
	positions    view.Positions
	shipment     *Shipment
	heldKeys     []string
	// version counts the changes of the topic's state. addedKeys and removedKeys are the last, unless the answer repeats a version.
	version                int
	addedKeys, removedKeys []string
	// err ends the watch.
	err error
}

// setPrevious relates a to the topic's previous answer, which is nil at first, and reports whether their states differ.
func (a *watchAnswer) setPrevious(previous *watchAnswer) (isChanged bool) {
	if previous == nil {
		return true
	}
	a.addedKeys, a.removedKeys, isChanged = a.compareStates(previous)
	if a.version = previous.version; isChanged {
		a.version++
	}
	return isChanged
}

func (a *watchAnswer) compareStates(previous *watchAnswer) (addedKeys, removedKeys []string, isChanged bool) {
	addedKeys, removedKeys = DiffKeys(previous.heldKeys, a.heldKeys)
	return addedKeys, removedKeys, len(addedKeys)+len(removedKeys) != 0 || !reflect.DeepEqual(a.shipment, previous.shipment)
}

// newUpdate returns the change since a subscriber's previous answer, which is nil at first, or the zero Update if there is none.
func (a *watchAnswer) newUpdate(previous *watchAnswer) Update {
	update, isChanged := Update{Kind: UpdateChanged, Shard: a.changedShard, Positions: a.positions, Shipment: a.shipment}, true
	switch {
	case previous == nil:
		update.Kind, update.AddedKeys = UpdateCurrent, a.heldKeys
	case a.version == previous.version+1:
		update.AddedKeys, update.RemovedKeys = a.addedKeys, a.removedKeys
	default:
		update.AddedKeys, update.RemovedKeys, isChanged = a.compareStates(previous)
	}
	if !isChanged {
		return Update{}
	}
	return update
}

// DiffKeys returns the keys that only current has, and those that only previous has. All four lists are in ascending order.
func DiffKeys(previous, current []string) (addedKeys, removedKeys []string) {
	for len(previous) != 0 && len(current) != 0 {
		switch {
		case previous[0] < current[0]:
			removedKeys, previous = append(removedKeys, previous[0]), previous[1:]
		case previous[0] > current[0]:
			addedKeys, current = append(addedKeys, current[0]), current[1:]
		default:
			previous, current = previous[1:], current[1:]
		}
	}
	return append(addedKeys, current...), append(removedKeys, previous...)
}
