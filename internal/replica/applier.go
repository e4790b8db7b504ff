package replica

import (
	"fmt"
	"sort"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// ApplyPoint ties a prefix of the records to the Raft entry that produced it.
type ApplyPoint struct {
	Position  uint64
	ChainHash entry.Hash

	id         entryID
	membership membership
}

// isRestored reports whether the records came from a backup rather than from a Raft log.
func (p ApplyPoint) isRestored() bool { return p.Position > 0 && p.membership.generation == 0 }

// newInitialPoint returns the point at which a generation can start from v without a Raft log.
func newInitialPoint(v *verifier.Verifier) ApplyPoint {
	return ApplyPoint{Position: v.GetPosition(), ChainHash: v.GetChainHash(), id: entryID{term: 1, index: v.GetPosition() + 1}}
}

func appendPoint(buffer []byte, p ApplyPoint) []byte {
	buffer = append(appendNumbers(buffer, p.Position), p.ChainHash[:]...)
	return appendMembership(appendNumbers(buffer, p.id.term, p.id.index), p.membership)
}

func (d *decoder) readPoint() ApplyPoint {
	return ApplyPoint{Position: d.ReadUvarint(), ChainHash: d.readHash(), id: d.readEntryID(), membership: d.readMembership()}
}

// Batch is one committed Raft entry. Every replica signs a head after each Batch with records.
type Batch struct {
	id         entryID
	membership membership
	// proposal is nil for the entries that Raft itself appends.
	proposal *Proposal
}

// Progress tells the Replica how far its Applier is.
type Progress struct {
	point ApplyPoint
	// checkpointDueAt is the timestamp from which a checkpoint is due without further entries, or 0.
	checkpointDueAt int64
}

// Record is an accepted entry with its position.
type Record struct {
	entry.Record
	ChainHash entry.Hash
	// Entry is decoded from Data and has its key hashes set.
	Entry *entry.Entry
}

// Checkpoint is the verifier state before the checkpoint entry at Position.
type Checkpoint struct {
	Position uint64
	State    []byte
}

// Result answers a Submission or a checkpoint request.
type Result struct {
	Tag any
	// Prepared is the submitted entry, or the checkpoint entry.
	Prepared  *verifier.Prepared
	Position  uint64
	Timestamp int64
	ChainHash entry.Hash
	// Err is why this submission got no position. [ResolveDuplicate] must see it before a client does.
	Err *entry.Error
}

// Applied is the outcome of one Batch. All but Results is the same on every replica.
type Applied struct {
	Records     []Record
	Checkpoints []Checkpoint
	Results     []Result
	// Size and Root are the head after Records. They are zero if there are no Records.
	Size     uint64
	Root     entry.Hash
	Progress Progress
}

// Applier is the deterministic half of a replica. It is not safe for concurrent use.
type Applier struct {
	verifier *verifier.Verifier
	point    ApplyPoint
}

// NewApplier returns the Applier for state, which is a result of [Applier.EncodeState] or
// [EncodeRestoredState], or empty for a replica without records.
func NewApplier(shardID entry.Hash, state []byte) (*Applier, error) {
	if len(state) == 0 {
		v := verifier.New(shardID)
		return &Applier{verifier: v, point: newInitialPoint(v)}, nil
	}
	d := newDecoder(state)
	point, verifierState := d.readPoint(), d.ReadBytes()
	if err := d.Finish(); err != nil {
		return nil, entry.Errorf(entry.CodeInvalidState, "decode apply state: %v", err)
	}
	v, err := verifier.Restore(verifierState)
	if err != nil {
		return nil, fmt.Errorf("decode apply state: %w", err)
	}
	a := &Applier{verifier: verifier.New(shardID)}
	if err := a.Install(Snapshot{Point: point}, v); err != nil {
		return nil, err
	}
	return a, nil
}

// EncodeRestoredState returns the Applier state for records that were restored from a backup and
// verified by v. The replica serves nothing until it has rejoined its group or has been recovered
// with a Reconciliation.
func EncodeRestoredState(v *verifier.Verifier) []byte {
	return (&Applier{verifier: v, point: newInitialPoint(v)}).EncodeState()
}

// EncodeState returns the state at GetPoint, for storage to save atomically with the records. It
// holds no erasable content.
func (a *Applier) EncodeState() []byte {
	return codec.AppendBytes(appendPoint([]byte{formatVersion}, a.point), a.verifier.EncodeState())
}

// GetPoint returns the point after the last Batch or Snapshot.
func (a *Applier) GetPoint() ApplyPoint { return a.point }

// GetVerifier returns the state at GetPoint. The caller must not apply entries to it.
func (a *Applier) GetVerifier() *verifier.Verifier { return a.verifier }

// Install moves the Applier to snapshot and takes ownership of v, which has verified the records
// through snapshot.Point.Position. After an error the Applier is unchanged.
func (a *Applier) Install(snapshot Snapshot, v *verifier.Verifier) error {
	point := snapshot.Point
	if v.GetShardID() != a.verifier.GetShardID() || v.GetPosition() != point.Position || v.GetChainHash() != point.ChainHash {
		return entry.Errorf(entry.CodeChainMismatch, "the records of shard %s end at position %d with chain hash %s, expected shard %s at position %d with %s",
			v.GetShardID(), v.GetPosition(), v.GetChainHash(), a.verifier.GetShardID(), point.Position, point.ChainHash)
	}
	a.verifier, a.point = v, point
	return nil
}

// Apply gives positions to the valid entries of batch, and derives the checkpoints that are due.
func (a *Applier) Apply(batch Batch) Applied {
	var applied Applied
	if batch.proposal != nil {
		a.applyProposal(batch.proposal, &applied)
	}
	v := a.verifier
	if len(applied.Records) > 0 {
		applied.Size, applied.Root = v.GetPosition(), v.ComputeRoot()
	}
	a.point = ApplyPoint{Position: v.GetPosition(), ChainHash: v.GetChainHash(), id: batch.id, membership: batch.membership}
	applied.Progress = Progress{point: a.point, checkpointDueAt: a.findCheckpointDueTime()}
	return applied
}

func (a *Applier) applyProposal(proposal *Proposal, applied *Applied) {
	proposal.Prepare()
	v := a.verifier
	timestamp := max(proposal.timestamp, v.GetTimestamp())
	applied.Records = make([]Record, 0, len(proposal.prepared))
	applied.Results = make([]Result, 0, len(proposal.tags))
	for i, prepared := range proposal.prepared {
		result := Result{Prepared: prepared, Err: v.Check(prepared, timestamp)}
		if result.Err == nil {
			result = a.appendEntry(prepared, timestamp, applied)
		}
		if proposal.tags != nil && proposal.tags[i] != nil {
			result.Tag = proposal.tags[i]
			applied.Results = append(applied.Results, result)
		}
	}
	if !proposal.needsCheckpoint && !v.IsCheckpointDue(timestamp) {
		return
	}
	var result Result
	if v.GetPosition() > 0 {
		result = a.appendEntry(v.BuildCheckpoint(), timestamp, applied)
	} else {
		result.Err = entry.Errorf(entry.CodeInvalidGenesis, "shard %s has no valid genesis to checkpoint", v.GetShardID())
	}
	for _, result.Tag = range proposal.checkpointTags {
		applied.Results = append(applied.Results, result)
	}
}

func (a *Applier) appendEntry(prepared *verifier.Prepared, timestamp int64, applied *Applied) Result {
	verdict := a.verifier.Apply(prepared, timestamp)
	if verdict.Err != nil {
		panic(fmt.Sprintf("the verifier admitted and then rejected the entry at position %d: %v", verdict.Position, verdict.Err))
	}
	applied.Records = append(applied.Records, Record{
		Record:    entry.Record{Position: verdict.Position, Timestamp: timestamp, Data: prepared.Data},
		ChainHash: verdict.ChainHash,
		Entry:     &prepared.Entry,
	})
	if verdict.State != nil {
		applied.Checkpoints = append(applied.Checkpoints, Checkpoint{Position: verdict.Position, State: verdict.State})
	}
	return Result{Prepared: prepared, Position: verdict.Position, Timestamp: timestamp, ChainHash: verdict.ChainHash}
}

// findCheckpointDueTime returns Progress.checkpointDueAt, rounded up to a second.
func (a *Applier) findCheckpointDueTime() int64 {
	const stepCount = int(verifier.CheckpointInterval/time.Second) + 1
	getTime := func(step int) int64 { return a.verifier.GetTimestamp() + int64(step)*time.Second.Microseconds() }
	step := sort.Search(stepCount, func(step int) bool { return a.verifier.IsCheckpointDue(getTime(step)) })
	if step == stepCount {
		return 0
	}
	return getTime(step)
}
