package audit

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// Attestation is one attest entry for a snapshot.
type Attestation struct {
	Position     uint64     `json:"position"`
	Grant        uint64     `json:"grant"`
	ManifestHash entry.Hash `json:"manifest_hash"`
}

// SnapshotReport compares the attestations of a snapshot with a replay of the log.
type SnapshotReport struct {
	Shard      entry.ShardName `json:"shard"`
	Checkpoint uint64          `json:"checkpoint"`
	// ManifestHash is the result of the replay.
	ManifestHash entry.Hash    `json:"manifest_hash"`
	Attestations []Attestation `json:"attestations"`
}

// RecomputeSnapshot replays the shard from its genesis into the view that definition describes, up
// to an attested checkpoint.
func RecomputeSnapshot(ctx context.Context, source *ClusterSource, definition view.Definition, checkpoint uint64) (*SnapshotReport, error) {
	report := &SnapshotReport{Shard: source.Shard, Checkpoint: checkpoint}
	for record, err := range source.Client.FindRecords(ctx, source.Shard, client.Query{Kind: entry.KindAttest, From: checkpoint}) {
		if err != nil {
			return nil, err
		}
		if attest := record.Entry.Attest; record.Rejected == nil && attest != nil &&
			attest.Checkpoint == checkpoint && attest.ViewName == definition.Name && attest.ViewVersion == definition.Version {
			report.Attestations = append(report.Attestations, Attestation{Position: record.Position, Grant: record.Entry.Grant, ManifestHash: attest.ManifestHash})
		}
	}
	if len(report.Attestations) == 0 {
		return nil, entry.Errorf(entry.CodeNotFound, "%s has no attestation of view %s version %d at position %d: 'chainlog snapshots' lists them",
			source.Shard, definition.Name, definition.Version, checkpoint)
	}
	var err error
	report.ManifestHash, err = view.RecomputeManifestHash(ctx, source.Client, definition, source.Shard, checkpoint)
	return report, err
}

// GetError returns nil if every attestation has the recomputed hash, and otherwise names the first
// that does not.
func (r *SnapshotReport) GetError() error {
	for _, attestation := range r.Attestations {
		if attestation.ManifestHash != r.ManifestHash {
			return entry.Errorf(entry.CodeInvalidSnapshot, "at position %d, grant %d attested manifest %s for checkpoint %d, but the log gives %s",
				attestation.Position, attestation.Grant, attestation.ManifestHash, r.Checkpoint, r.ManifestHash)
		}
	}
	return nil
}
