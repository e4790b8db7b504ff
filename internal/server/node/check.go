package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/erasureindex"
	"github.com/ridgeway-exchange/chainlog/internal/server/raftlog"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/server/snapshotstore"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// CheckReport is the result of an offline check of a data directory.
type CheckReport struct {
	// Shards has one report for each replica, and one for the node's copy of the registry.
	Shards []storage.Report `json:"shards"`
	// DamagedSnapshotFiles can be deleted: the node copies snapshots from its peers.
	DamagedSnapshotFiles []string `json:"damaged_snapshot_files,omitempty"`
	// MissingStoreCount counts the replicas of the write-ahead log that have no directory in the storage.
	MissingStoreCount int `json:"missing_store_count,omitempty"`
	// LogRecordCount counts the intact records of the write-ahead log.
	LogRecordCount uint64 `json:"log_record_count"`
	// HasTornTail means that a crash interrupted the log's last write, which loses nothing.
	HasTornTail bool `json:"has_torn_tail"`
	// LogError describes damage to the log. The node would keep the intact records and rejoin from its peers.
	LogError string `json:"log_error,omitempty"`
}

// IsIntact reports whether the check found no damage.
func (r *CheckReport) IsIntact() bool {
	return r.LogError == "" && r.MissingStoreCount == 0 && len(r.DamagedSnapshotFiles) == 0 && !slices.ContainsFunc(r.Shards, func(report storage.Report) bool { return !report.IsIntact() })
}

// Check reads all the data of a stopped node, and verifies its checksums and hash chains without
// changing it. It calls onProgress with the number of records checked since the last call.
func Check(ctx context.Context, config Config, onProgress func(recordCount int)) (*CheckReport, error) {
	config = config.fillDefaults()
	if _, err := os.Stat(config.DataDirectory); err != nil {
		return nil, fmt.Errorf("data_directory: %w", err)
	}
	initial, err := loadGenesis(config)
	if err != nil {
		return nil, err
	}
	if _, err := checkOwner(config, initial); err != nil {
		return nil, err
	}
	markerPath, err := getMarkerPath(config, initial)
	if err != nil {
		return nil, err
	}
	report := &CheckReport{}
	// A tombstone that the store holds has its position, and so justifies no stub that cites a later one.
	isStoredTombstone := map[entry.Hash]bool{}
	addTombstone := func(_ entry.ShardName, record entry.Record, _ entry.Hash) {
		if decoded, err := entry.Decode(record.Data); err == nil && decoded.Tombstone != nil {
			isStoredTombstone[sha256.Sum256(record.Data)] = true
		}
	}
	// The storage comes first, because its lock shows whether the node is running. A node that has
	// never started has none.
	directory := filepath.Join(config.DataDirectory, storageDirectory)
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		if report.Shards, err = storage.CheckRecords(ctx, directory, storage.Options{}, onProgress, addTombstone); err != nil {
			return nil, err
		}
	}
	if report.DamagedSnapshotFiles, err = snapshotstore.Check(ctx, filepath.Join(config.DataDirectory, snapshotDirectory)); err != nil {
		return nil, err
	}
	// A repair or a backfill can store a stub whose tombstone is durable only in the write-ahead log.
	targetsByGroup := map[uint64]*erasureindex.Index{}
	for _, checked := range report.Shards {
		if len(checked.UnsyncedStubs) > 0 {
			targetsByGroup[shard.ComputeGroup(checked.ShardID)] = new(erasureindex.Index)
		}
	}
	groups := map[uint64]bool{}
	log, err := wal.Check(filepath.Join(config.DataDirectory, walDirectory), markerPath, func(_ uint64, record wal.Record) error {
		report.LogRecordCount++
		groups[record.Group] = raftlog.IsReplicaRecord(record)
		if targets := targetsByGroup[record.Group]; targets != nil {
			for _, tombstone := range replica.ListRecordTombstones(record.Data, func(encoded []byte) bool { return isStoredTombstone[sha256.Sum256(encoded)] }) {
				targets.AddTargets(proof.MaxSize, tombstone.Targets...) // An unapplied tombstone has no position yet.
			}
		}
		return ctx.Err()
	})
	for i := range report.Shards {
		targets := targetsByGroup[shard.ComputeGroup(report.Shards[i].ShardID)]
		report.Shards[i].CheckUnsyncedStubs(func(stub storage.Stub) bool {
			return targets.FindTombstone(stub.Position, stub.Index, stub.KeyHash) != 0
		})
	}
	report.HasTornTail, report.MissingStoreCount = log.HasTornTail, countMissingStores(groups, report.Shards, initial.GetName())
	switch _, isCorrupt := errors.AsType[*wal.CorruptionError](err); {
	case isCorrupt || errors.Is(err, os.ErrNotExist):
		report.LogError = err.Error()
	case err != nil:
		return nil, err
	case log.Marker == wal.MarkerAhead:
		report.LogError = "the write-ahead log lacks records that the last process had synced"
	}
	return report, nil
}

// countMissingStores returns how many of the groups that map to true are not among stores.
func countMissingStores(groups map[uint64]bool, stores []storage.Report, registryName entry.ShardName) (count int) {
	for _, isLive := range groups {
		if isLive {
			count++
		}
	}
	for _, store := range stores {
		// A store with a damaged state may be that of any group.
		if !registrycopy.IsStorageName(store.Shard, registryName) && (store.ShardID == (entry.Hash{}) || groups[shard.ComputeGroup(store.ShardID)]) {
			count--
		}
	}
	return max(count, 0)
}
