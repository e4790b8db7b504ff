package view

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// snapshotPollInterval is how often WaitForSnapshot looks for new attestations.
const snapshotPollInterval = 200 * time.Millisecond

// Snapshot describes a snapshot that the replicas store.
type Snapshot struct {
	ViewName     string     `json:"view_name"`
	ViewVersion  uint32     `json:"view_version"`
	Checkpoint   uint64     `json:"checkpoint"`
	ManifestHash entry.Hash `json:"manifest_hash"`
	RowCount     uint64     `json:"row_count"`
	ChunkCount   int        `json:"chunk_count"`
	// Attesters are the subjects of the attestations that count: those under live leaf
	// grants of which no two share a subject or a key that has held them.
	Attesters []string `json:"attesters"`
	// Disagreement names the first differing page if another snapshot of the same
	// view version and checkpoint exists.
	Disagreement string `json:"disagreement,omitempty"`
}

// SnapshotFilter selects snapshots. A zero field selects all.
type SnapshotFilter struct {
	ViewName      string
	ViewVersion   uint32
	MinCheckpoint uint64
}

func (f SnapshotFilter) isMatch(attest *entry.Attest) bool {
	return (f.ViewName == attest.ViewName || f.ViewName == "" && !snapshot.IsPartName(attest.ViewName)) &&
		cmp.Or(f.ViewVersion, attest.ViewVersion) == attest.ViewVersion && attest.Checkpoint >= f.MinCheckpoint
}

// ListSnapshots returns the attested snapshots of a shard that its replicas still
// store, by view name, version and descending checkpoint. It takes the attesters'
// grants from a majority-signed checkpoint; a starting view also traces them to the genesis.
func ListSnapshots(ctx context.Context, c *client.Client, shard entry.ShardName, filter SnapshotFilter) ([]Snapshot, error) {
	lister := newSnapshotLister(c, shard, filter)
	if _, err := lister.updateOffers(ctx); err != nil {
		return nil, err
	}
	return lister.describeOffers(ctx)
}

// WaitForSnapshot returns the latest snapshot that filter selects, once it has at least
// minAttestationCount attesters. If ctx ends first, the error has CodeNotReady.
func WaitForSnapshot(ctx context.Context, c *client.Client, shard entry.ShardName, filter SnapshotFilter, minAttestationCount int) (Snapshot, error) {
	lister, progress := newSnapshotLister(c, shard, filter), "no attestation yet"
	for isStale := true; ; {
		hasChanged, err := lister.updateOffers(ctx)
		if isStale = isStale || hasChanged; err == nil && isStale {
			var snapshots []Snapshot
			snapshots, err = lister.describeOffers(ctx)
			isStale = err != nil
			for _, listed := range slices.Backward(snapshots) {
				progress = fmt.Sprintf("checkpoint %d has %d of %d attestations", listed.Checkpoint, len(listed.Attesters), minAttestationCount)
				if listed.Disagreement != "" {
					progress += ", and " + listed.Disagreement
				}
			}
			if index := slices.IndexFunc(snapshots, func(s Snapshot) bool { return len(s.Attesters) >= minAttestationCount }); index >= 0 {
				return snapshots[index], nil
			}
		}
		if code := entry.GetCode(err); code == entry.CodePermissionDenied || code == entry.CodeUnknownShard {
			return Snapshot{}, err
		} else if err != nil && ctx.Err() == nil {
			progress = err.Error()
		}
		if !wait.Sleep(ctx, snapshotPollInterval) {
			return Snapshot{}, entry.Errorf(entry.CodeNotReady, "shard %s has no usable snapshot (%s); check that %d attesters run and that the shard has a checkpoint", shard, progress, minAttestationCount)
		}
	}
}

// snapshotLister collects the offers of all view versions that its filter selects.
type snapshotLister struct {
	source     *viewsource.Cluster
	filter     SnapshotFilter
	searchedTo uint64
	offers     offerList
	holders    snapshot.GrantHolders
}

func newSnapshotLister(c *client.Client, shard entry.ShardName, filter SnapshotFilter) *snapshotLister {
	return &snapshotLister{source: &viewsource.Cluster{Client: c, Shard: shard}, filter: filter, searchedTo: filter.MinCheckpoint, holders: snapshot.GrantHolders{}}
}

func (l *snapshotLister) updateOffers(ctx context.Context) (hasChanged bool, err error) {
	head, err := l.source.GetHeadPosition(ctx)
	if err != nil || head <= l.searchedTo {
		return false, err
	}
	records, err := l.source.FindRecords(ctx, entry.KindAttest, l.searchedTo+1, head)
	if err != nil {
		return false, err
	}
	l.searchedTo = head
	return l.offers.addAttestations(records, l.filter), nil
}

func (l *snapshotLister) describeOffers(ctx context.Context) ([]Snapshot, error) {
	if len(l.offers) == 0 {
		return nil, nil
	}
	state, err := l.source.Client.GetVerifier(ctx, l.source.Shard)
	if err != nil {
		return nil, err
	}
	var snapshots []Snapshot
	// Replicas retain the snapshots of each single attester separately from those of several.
	type retentionClass struct {
		version   SnapshotFilter
		onlyGrant uint64
	}
	missingCounts := map[retentionClass]int{}
	for _, offer := range l.offers {
		grants, err := l.listCountedGrants(ctx, state, offer)
		if err != nil {
			return nil, err
		}
		class := retentionClass{version: SnapshotFilter{ViewName: offer.ViewName, ViewVersion: offer.ViewVersion}}
		if len(grants) < DefaultMinAttestationCount {
			class.onlyGrant = offer.attestations[0].Entry.Grant
		}
		if missingCounts[class] == maxOfferCount {
			continue
		}
		manifest, err := l.source.GetManifest(ctx, offer.ManifestHash)
		if entry.GetCode(err) == entry.CodeNotFound {
			missingCounts[class]++
			continue
		} else if err != nil {
			return nil, err
		}
		listed := Snapshot{
			ViewName: offer.ViewName, ViewVersion: offer.ViewVersion, Checkpoint: offer.Checkpoint, ManifestHash: offer.ManifestHash,
			RowCount: manifest.GetRowCount(), ChunkCount: len(manifest.Chunks), Attesters: []string{},
		}
		for _, position := range grants {
			grant, _ := state.GetGrant(position)
			listed.Attesters = append(listed.Attesters, grant.Subject)
		}
		if count := len(snapshots); count > 0 {
			if previous := &snapshots[count-1]; previous.ViewName == listed.ViewName && previous.ViewVersion == listed.ViewVersion && previous.Checkpoint == listed.Checkpoint {
				listed.Disagreement = describeDifference(ctx, l.source, previous.ManifestHash, listed.ManifestHash)
				previous.Disagreement = listed.Disagreement
			}
		}
		snapshots = append(snapshots, listed)
	}
	return snapshots, nil
}

func (l *snapshotLister) listCountedGrants(ctx context.Context, state *verifier.Verifier, offer *snapshotOffer) ([]uint64, error) {
	for _, record := range offer.attestations {
		grant, _ := state.GetGrant(record.Entry.Grant)
		if err := l.holders.AddGrant(&grant.GrantState, func(positions []uint64) ([]entry.Record, error) { return l.source.GetRecords(ctx, positions) }); err != nil {
			return nil, err
		}
	}
	return offer.listDistinctGrants(l.holders, func(grant uint64) error { return checkAttesterGrant(state, grant) }), nil
}
