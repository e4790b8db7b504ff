package rules

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Shipment is the custody of one key. Its times are in UTC.
type Shipment struct {
	// Key and Shard are the spelling and the shard of the last event.
	Key   string
	Shard entry.ShardName
	// Rows lists every row that the answer merges, without those of containers.
	Rows []RowAddress
	// Holder is empty if it is unknown. HolderTime is the event time of its hand-over, or zero.
	Holder     string
	HolderTime time.Time
	// Holds are the open holds on the shipment, and those that it has inherited from present and former containers.
	// IsOnCustomsHold reports that there is one.
	Holds           []Hold
	IsOnCustomsHold bool
	// Container is the key that the shipment is packed into, or else associated with, if any.
	// ContainerTime is the event time of the latest packing or unpacking, or zero.
	Container     string
	ContainerTime time.Time

	// These cover the key's events that are not erased. LastTime is the log's.
	EventCount   uint64
	LastPosition uint64
	LastTime     time.Time
	LastType     string
	LastPayload  []byte
}

// StoredRows are rows of one shard at one position, for a Merger.
type StoredRows struct {
	Shard entry.ShardName
	Rows  []StoredRow
	// HasLastEvents reports that no requested key has an erased or expired event after the last one in its rows.
	HasLastEvents bool
}

// StoredRow is a row under its stored key.
type StoredRow struct {
	Key string
	// State is encoded by this Version, and covers the key's expired rows too. It is empty for a key that only has children.
	State []byte
	// IsExpired reports that the key has no row in memory, or one without State.HasEvents.
	IsExpired bool
	// ChildKeys are or were linked to this key.
	ChildKeys [][]byte
}
