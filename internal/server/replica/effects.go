package replica

import "github.com/ridgeway-exchange/chainlog/entry"

// MaxOutstandingBatches bounds the Batches that are emitted and not yet reported as applied.
const MaxOutstandingBatches = 256

// Effects lists what the caller of [Replica.TakeEffects] must do. The fields are independent: the
// Replica itself withholds whatever must wait for a Write.
type Effects struct {
	// Messages are sent in order. Any of them may be dropped; see [Monitor.ReportLoss].
	Messages []Message
	// Writes are appended to the WAL in order and answered by [Replica.ReportDurable].
	Writes []Write
	// ReleasedWrite is the lowest Write.Sequence that recovery still needs. Config.Records count as
	// sequence 0. Only a prefix of the records may be deleted.
	ReleasedWrite uint64
	// Prepare lists received proposals, whose signatures can be checked during the fsync.
	Prepare []*Proposal
	// Batches go to [Applier.Apply] in order and are answered by [Replica.ReportApplied].
	Batches []Batch
	// NeedsStore is true while the Replica waits for [Replica.ReportStored] to release memory or
	// to recover. Storing on a timer is needed as well, to release WAL records.
	NeedsStore bool
	// Snapshot is answered by [Replica.ReportSnapshot]. No Batch is outstanding until then.
	Snapshot *Snapshot
	// Failures, Reads and Recoveries answer requests by their tags.
	Failures   []Failure
	Reads      []Read
	Recoveries []Recovery
	// StatusChanged is true if a field of Status other than an index or position has changed.
	StatusChanged bool
}

// Message is one frame for the same shard on another node.
type Message struct {
	To NodeID
	// Parts are concatenated to form the frame. They share memory with the log and are immutable.
	Parts [][]byte
	// CanWait is set if no request depends on the message, so that it may leave with the next one or with a ping.
	CanWait bool
}

// Write is one WAL record.
type Write struct {
	// Sequence counts the Writes of one Replica value, from 1.
	Sequence uint64
	// Parts are concatenated to form the record. They share memory with the log and are immutable.
	Parts [][]byte
}

// Failure answers a Submission or checkpoint request that this replica will produce no Result for.
type Failure struct {
	Tag any
	Err *entry.Error
	// WasProposed is true if the entry entered the Raft log and may still be saved.
	WasProposed bool
}

// Read answers [Replica.RequestRead].
type Read struct {
	Tag any
	// Position is applied on this replica, and is at least that of every receipt issued before the
	// request.
	Position uint64
	Err      *entry.Error
}

// Recovery answers [Replica.Recover].
type Recovery struct {
	Tag any
	Err *entry.Error
	// BestNode, if not 0, holds a more recent log than this node. Recover must run there.
	BestNode NodeID
	// Plan, if not nil, needs a review before the recovery can succeed.
	Plan *RecoveryPlan
}

// Snapshot asks the caller to fetch and verify the records up to Point.Position, pass them to
// [Applier.Install], and store the resulting state durably.
type Snapshot struct {
	Point ApplyPoint
	// Source is a node that has applied Point.
	Source NodeID
}
