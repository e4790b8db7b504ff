package custody

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/view"
)

// maxNestingDepth bounds the containers around one shipment, and so ends a cycle.
const maxNestingDepth = 8

// Shipment is the custody of one key in one shard.
type Shipment struct {
	// Holder is empty until the first hand-over.
	Holder string
	// IsOnCustomsHold reports a hold on the shipment or on a container around it.
	IsOnCustomsHold bool
	// Container is the key that the shipment is packed into, if any.
	Container string

	// These cover the key's events that are not erased.
	EventCount   uint64
	LastPosition uint64
	LastType     string
	LastPayload  []byte
}

// GetShipment returns the custody of key, or nil if the view has none, and the
// position that the answer reflects. It waits and is refused like [view.View.Get].
// A GS1 identifier is found in any of its spellings.
func GetShipment(ctx context.Context, v *view.View, shard entry.ShardName, key string, minPosition uint64) (shipment *Shipment, position uint64, err error) {
	row, err := v.Get(ctx, shard, []byte(key), minPosition)
	normalized := epcis.NormalizeIdentifier(key)
	var own state
	if err = cmp.Or(err, own.decodeState(row.State)); err != nil || !row.Found && normalized == key {
		return nil, row.Position, err
	}
	if facts := own.sumUpdates(math.MaxUint64); row.Found && facts.packedAt == 0 {
		return newShipment(&own, &facts), row.Position, nil
	}
	// The answer depends on several rows, which must be read at one position.
	positions, err := v.ReadAt(ctx, view.Positions{shard: row.Position}, func(reader *view.Reader) error {
		var own state
		row := reader.Get(shard, []byte(key))
		if !row.Found {
			row = reader.Get(shard, []byte(normalized))
		}
		facts, err := resolveFacts(reader, shard, row.State, math.MaxUint64, maxNestingDepth)
		if err = cmp.Or(err, own.decodeState(row.State)); err == nil && row.Found {
			shipment = newShipment(&own, &facts)
		}
		return err
	})
	return shipment, positions[shard], err
}

func newShipment(own *state, facts *update) *Shipment {
	shipment := &Shipment{
		Holder: string(facts.holder), IsOnCustomsHold: facts.hold == holdStarted,
		EventCount: own.eventCount, LastPosition: own.lastPosition, LastType: string(own.lastType), LastPayload: own.lastPayload,
	}
	if facts.unpackedAt == 0 {
		shipment.Container = string(facts.container)
	}
	return shipment
}

// resolveFacts returns the facts of an encoded state as of a position, together
// with what it inherits from its containers.
func resolveFacts(reader *view.Reader, shard entry.ShardName, encoded []byte, position uint64, depth int) (update, error) {
	var own, container state
	err := own.decodeState(encoded)
	facts := own.sumUpdates(position)
	if err != nil || facts.packedAt == 0 || depth == 0 {
		return facts, err
	}
	containerState := reader.Get(shard, facts.container).State
	if err := container.decodeState(containerState); err != nil {
		return facts, err
	}
	for _, u := range container.updates[:container.updateCount] {
		if facts.packedAt < u.emptiedAt && u.emptiedAt <= cmp.Or(facts.unpackedAt, position) {
			facts.unpackedAt = u.emptiedAt
		}
	}
	inherited, err := resolveFacts(reader, shard, containerState, cmp.Or(facts.unpackedAt, position), depth-1)
	if inherited.handedOverAt > facts.handedOverAt {
		facts.holder, facts.handedOverAt = inherited.holder, inherited.handedOverAt
	}
	if facts.unpackedAt == 0 && inherited.hold == holdStarted {
		facts.hold = holdStarted
	}
	return facts, err
}

// Holdings is what one party holds in one shard.
type Holdings struct {
	// Position is the position that the answer reflects.
	Position uint64
	// Keys are in ascending order, and include the contents of containers.
	Keys []string
	// IsTruncated reports that the party holds more than these.
	IsTruncated bool
}

// ListHoldings returns up to maxCount of the keys whose Shipment.Holder is party.
// It waits and is refused like [view.View.Get].
func ListHoldings(ctx context.Context, v *view.View, shard entry.ShardName, party string, minPosition uint64, maxCount int) (Holdings, error) {
	party = epcis.NormalizeIdentifier(party)
	var holdings Holdings
	positions, err := v.ReadAt(ctx, view.Positions{shard: minPosition}, func(reader *view.Reader) error {
		isVisited := map[string]bool{}
		for terms := []string{holderPrefix + party}; len(terms) > 0; terms = terms[1:] {
			for row := range reader.FindRows(shard, terms[0]) {
				key := string(row.Key)
				if isVisited[key] {
					continue
				}
				isVisited[key], terms = true, append(terms, containerPrefix+key)
				facts, err := resolveFacts(reader, shard, row.State, math.MaxUint64, maxNestingDepth)
				if err != nil {
					return err
				}
				if string(facts.holder) != party {
					continue
				}
				if holdings.IsTruncated = len(holdings.Keys) >= maxCount; holdings.IsTruncated {
					return nil
				}
				holdings.Keys = append(holdings.Keys, key)
			}
		}
		return nil
	})
	holdings.Position = positions[shard]
	slices.Sort(holdings.Keys)
	return holdings, err
}
