// Package history defines what clients sent to a cluster and what they got back.
//
// Times are Unix microseconds that advance with one recorder's monotonic clock. Only times with the
// same Clock are compared, so machines need no synchronized clocks.
package history

import (
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// History holds the observations of each shard, by name.
type History map[string]*Shard

// Shard holds the observations of one shard.
type Shard struct {
	Writers []Writer
	// ClosedWriters lists the writers of which every append is in Appends.
	ClosedWriters []uint64
	Appends       []Append
	Erasures      []Erasure
	Consumers     []Consumer
	// Deliveries are in order for each consumer.
	Deliveries []Delivery
	Heads      []Head
	ViewReads  []ViewRead
	Digests    []Digest
	KeyReads   []KeyRead
	Outages    []Outage
	Scans      []Scan
	Failures   []Failure
	OwnReads   []OwnRead
	// Changes are the results of legal holds, their releases, and country-wide revocations.
	Changes []Result
	// RevokedKeys are the keys whose country-wide revocation any shard of the country has saved.
	RevokedKeys []spec.PublicKey
	Losses      []Loss
	// Pages are the final log, read after every other observation, and Finals describes it.
	Pages  [][]byte
	Finals []Final
}

// Outcome is the result of an append, as the client reported it.
type Outcome uint8

// The outcomes.
const (
	Saved Outcome = iota + 1
	Refused
	Unknown
)

// Result is an outcome with its receipt or error code.
type Result struct {
	Outcome   Outcome
	Code      string
	Position  uint64
	ChainHash spec.Hash
}

// Append is one entry, whose events are Writer.BuildEvents(Number).
type Append struct {
	Writer, Number uint64
	SentAt, DoneAt int64
	Result
	// IfLastPosition is the condition, if Writer.IsConditional. ActualPosition is what its failure named.
	IfLastPosition, ActualPosition uint64
}

// Erasure is a request for a tombstone with one target.
type Erasure struct {
	Target spec.Target
	Result
}

// Consumer describes one run of a consumer.
type Consumer struct {
	ID          uint64
	Description string
	// From is the first position that it must deliver.
	From uint64
	// Checkpoint is the position of the checkpoint whose state it was started with, or 0.
	Checkpoint uint64
}

// Delivery is a run of records at consecutive positions that a consumer returned.
type Delivery struct {
	Consumer, FirstPosition, LastPosition uint64
	// Fingerprint is the sum of ComputeFingerprint over the records.
	Fingerprint uint64
	// HeadSize and HeadRoot are those of the head that came with the records.
	HeadSize      uint64
	HeadRoot      spec.Hash
	Stubs         []Stub
	RejectedCount int
	DeliveredAt   int64
}

// ComputeFingerprint condenses everything about a record that erasure leaves unchanged, including
// the chain hash that is claimed for it.
func ComputeFingerprint(e *spec.Entry, position uint64, timestamp int64, chainHash spec.Hash) uint64 {
	hash := e.ComputeChainHash(chainHash, position, timestamp)
	return binary.BigEndian.Uint64(hash[:])
}

// Address locates an event.
type Address struct {
	Position uint64
	Index    int
}

// Stub is an event that was served without its body.
type Stub struct {
	Address
	ErasedBy uint64
}

// Head is a signed note that a client accepted.
type Head struct {
	Note string
	// MinPosition is the highest position acknowledged before the request, if the client reported
	// the head as confirmed. Otherwise it is 0.
	MinPosition uint64
}

// ViewQuery is the part that all reads of a view share.
type ViewQuery struct {
	View                  string
	MinPosition, Position uint64
	// Code is empty unless the read was refused or failed.
	Code string
}

// ViewRead is a read of one key from the custody view.
type ViewRead struct {
	ViewQuery
	Key string
	Row Row
}

// Row is a key's state in the custody view. It is zero if the key is absent.
type Row struct {
	EventCount, LastPosition uint64
	LastType, LastPayload    string
}

// Digest is a read of a view's state digest.
type Digest struct {
	ViewQuery
	StateDigest            spec.Hash
	RowCount, RestoredFrom uint64
}

// KeyRead is the history of one key up to a position.
type KeyRead struct {
	Key        string
	ToPosition uint64
	// Events are the key's events in order. ErasedBy is 0 for one that had its body.
	Events []Stub
}

// OwnRead is a read by a key that has only the read-own permission.
type OwnRead struct {
	Operation string
	// Grants are the key's grant and its descendants.
	Grants []uint64
	// Positions are those of the entries of which the answer disclosed anything.
	Positions []uint64
	// If To is not 0, the answer must have each entry with events under Grants from From to To.
	From, To uint64
	// Code is empty unless the read was refused or failed.
	Code string
}

// Outage is an interval in which the shard had no majority.
type Outage struct {
	Clock    uint64
	From, To int64
}

// Scan is a search of one process's files for the shard's markers.
type Scan struct {
	Location, Country string
	// CompactedPosition is the position up to which every tombstone had been compacted.
	CompactedPosition uint64
	// IsReplica means that the files must hold every marker that is not erased.
	IsReplica bool
	Markers   []EventID
}

// Failure is an operation that had to succeed and did not.
type Failure struct {
	Operation, Code, Message string
}

// Final describes the shard after the last fault.
type Final struct {
	// ShardID and ReplicaSets are from the registry.
	ShardID     spec.Hash
	ReplicaSets []ReplicaSet
	// Head is the confirmed head at which Pages end.
	Head string
	// CompactedPosition is the position that every replica had reported as compacted, or 0.
	CompactedPosition uint64
	// VerifiedPosition is the position up to which a consumer was started at every checkpoint.
	VerifiedPosition uint64
}

// ReplicaSet may sign the heads from Start to End, or without a bound if End is 0.
type ReplicaSet struct {
	Keys       []spec.PublicKey
	Start, End uint64
}

// GetShard returns the observations of a shard, and adds it if it is missing.
func (h History) GetShard(name string) *Shard {
	if h[name] == nil {
		h[name] = &Shard{}
	}
	return h[name]
}

// Merge appends the observations of other.
func (h History) Merge(other History) {
	for name, source := range other {
		s := h.GetShard(name)
		s.Writers = append(s.Writers, source.Writers...)
		s.ClosedWriters = append(s.ClosedWriters, source.ClosedWriters...)
		s.Appends = append(s.Appends, source.Appends...)
		s.Erasures = append(s.Erasures, source.Erasures...)
		s.Consumers = append(s.Consumers, source.Consumers...)
		s.Deliveries = append(s.Deliveries, source.Deliveries...)
		s.Heads = append(s.Heads, source.Heads...)
		s.ViewReads = append(s.ViewReads, source.ViewReads...)
		s.Digests = append(s.Digests, source.Digests...)
		s.KeyReads = append(s.KeyReads, source.KeyReads...)
		s.Outages = append(s.Outages, source.Outages...)
		s.Scans = append(s.Scans, source.Scans...)
		s.Failures = append(s.Failures, source.Failures...)
		s.OwnReads = append(s.OwnReads, source.OwnReads...)
		s.Changes = append(s.Changes, source.Changes...)
		s.RevokedKeys = append(s.RevokedKeys, source.RevokedKeys...)
		s.Losses = append(s.Losses, source.Losses...)
		s.Pages = append(s.Pages, source.Pages...)
		s.Finals = append(s.Finals, source.Finals...)
	}
}
