package custody

import "github.com/ridgeway-exchange/chainlog/internal/custody/rules"

type (
	// Shipment is the custody of one key: its Holder and HolderTime, its open Holds and those that it has inherited, its Container
	// and ContainerTime, and its EventCount, LastPosition, LastTime, LastType and LastPayload. Its times are in UTC.
	Shipment = rules.Shipment
	// Hold is an open customs hold: its Name, the Key that it is on, and the Shard, Position, Index, Time, Grant, Subject and Issuers of the event that opened it.
	Hold = rules.Hold
	// HoldChange is the effect of an event type on a hold.
	HoldChange = rules.HoldChange
	// RowAddress names a row by its Shard and Key.
	RowAddress = rules.RowAddress
	// StoredRow is a row under its stored key.
	StoredRow = rules.StoredRow
	// StoredRows are rows of one shard at one position, for a Merger.
	StoredRows = rules.StoredRows
	// Merger answers for shipments whose rows are in several shards or under several spellings. The zero value is empty.
	Merger = rules.Merger
	// Dependencies maps normalized keys to the event time, in Unix microseconds, up to which an answer depends on their facts.
	Dependencies = rules.Dependencies
)

// These are the log times for which a row without an open hold is kept after its latest event.
// The row of a shipment that has neither ended nor left is kept.
const (
	// EndedRetention applies after a type that ends a shipment, such as delivered. It is the shortest.
	EndedRetention = rules.EndedRetention
	// DepartedRetention applies after a type with which a shipment leaves, such as departing.
	DepartedRetention = rules.DepartedRetention
)

// MaxFactCount is the number of facts of each kind that a row keeps. An answer that may depend on others comes from the key's history.
const MaxFactCount = rules.MaxFactCount

// While a key has MaxHoldCount open holds, a further one opens the hold OverflowHoldName instead.
const (
	MaxHoldCount     = rules.MaxHoldCount
	OverflowHoldName = rules.OverflowHoldName
)

// The zero HoldChange means no effect.
const (
	HoldOpened   = rules.HoldOpened
	HoldReleased = rules.HoldReleased
)

// ParseHoldType returns the name of the hold that an event type opens or releases.
func ParseHoldType(eventType string) (name string, change HoldChange) {
	return rules.ParseHoldType(eventType)
}
