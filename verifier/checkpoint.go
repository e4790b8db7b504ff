package verifier

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
)

// A checkpoint is due after this many entries, or this long after the first event or tombstone
// that no checkpoint covers. It is also due at once after a split. Validity
// depends on none of these: a checkpoint may come at any time.
const (
	CheckpointEntryCount = 1 << 20
	CheckpointInterval   = 10 * time.Minute
)

type checkpointContent struct {
	state      []byte
	checkpoint entry.Checkpoint
}

func (v *Verifier) getNextCheckpoint() *checkpointContent {
	if v.nextCheckpoint == nil {
		state := v.EncodeState()
		v.nextCheckpoint = &checkpointContent{
			state:      state,
			checkpoint: entry.Checkpoint{StateHash: entry.ComputeStateHash(state), GrantCount: uint64(len(v.authority.ListGrants())), GrantsRoot: v.authority.ComputeRoot()},
		}
	}
	return v.nextCheckpoint
}

// ComputeMaxStateBytes returns an upper bound for the encoded state of a shard with at most grantCount grants.
func ComputeMaxStateBytes(grantCount uint64) uint64 {
	// The constant part covers a registry's entries, the revoked keys and the rotations of the root keys.
	const maxGrantBytes, maxOtherBytes = 256 << 10, 320 << 20
	return min(grantCount, authority.MaxGrants)*maxGrantBytes + maxOtherBytes
}

// BuildCheckpoint returns the checkpoint entry that is valid at the next position, ready for Apply.
func (v *Verifier) BuildCheckpoint() *Prepared {
	built := entry.Entry{Kind: entry.KindCheckpoint, Checkpoint: new(v.getNextCheckpoint().checkpoint)}
	return &Prepared{Data: built.Encode(), Entry: built, Digest: built.ComputeDigest(v.shardID)}
}

// IsCheckpointDue reports whether replicas should append a checkpoint at timestamp.
func (v *Verifier) IsCheckpointDue(timestamp int64) bool {
	return v.GetPosition()-v.lastCheckpointPosition >= CheckpointEntryCount ||
		v.splits.getLastPosition() > v.lastCheckpointPosition ||
		(v.pendingSince != 0 && timestamp-v.pendingSince >= CheckpointInterval.Microseconds())
}

// GetLastCheckpointPosition returns the position of the last accepted checkpoint, or 0.
func (v *Verifier) GetLastCheckpointPosition() uint64 { return v.lastCheckpointPosition }

// RestoreAtCheckpoint returns the verifier after the checkpoint record, given the encoded state
// before it. It checks that the two match and belong to shardID. The caller still has to match the
// verifier's chain to a signed head.
func RestoreAtCheckpoint(shardID entry.Hash, state []byte, record entry.Record) (*Verifier, error) {
	restored, err := Restore(state)
	if err != nil {
		return nil, err
	}
	prepared := &Prepare(shardID, [][]byte{record.Data})[0]
	if restored.shardID != shardID || restored.GetPosition()+1 != record.Position ||
		prepared.Entry.Kind != entry.KindCheckpoint || restored.Apply(prepared, record.Timestamp).Err != nil {
		return nil, entry.Errorf(entry.CodeInvalidState, "verifier state does not match a checkpoint at position %d of shard %s", record.Position, shardID)
	}
	return restored, nil
}
