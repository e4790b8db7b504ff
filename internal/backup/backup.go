// Package backup keeps a verified, incremental copy of a country's shards in a
// directory, and restores replicas from it.
//
// A backup is a storage.Store that a client.Consumer fills, so it needs no access
// to a node's disk, holds only verified records, and erases as a replica does.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	formatVersion = 1

	manifestName     = "backup.json"
	storageDirectory = "storage"
	// HeadsDirectory has the signed head at which each shard's backup ends.
	HeadsDirectory = "heads"
)

// manifest identifies a directory as the backup of one country.
type manifest struct {
	Version    int        `json:"version"`
	Country    string     `json:"country"`
	RegistryID entry.Hash `json:"registry_id"`
}

// progress is the apply point of a shard in a backup.
type progress struct {
	// Head ends the last complete run. Later records are from an interrupted one, and are not restored.
	Head *proof.Head `json:"head,omitempty"`
	// LastCitedPosition is the last tombstone that a stub cites. A run does not end before it.
	LastCitedPosition uint64 `json:"last_cited_position"`
}

// Backup is an open backup directory. Its methods may run concurrently for different shards.
type Backup struct {
	directory string
	store     *storage.Store
}

func readManifest(directory string) (found manifest, err error) {
	data, err := os.ReadFile(filepath.Join(directory, manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return found, entry.Errorf(entry.CodeInvalidArgument, "%s is not a backup: it has no %s", directory, manifestName)
	}
	if err != nil {
		return found, err
	}
	if err := json.Unmarshal(data, &found); err != nil {
		return found, entry.Errorf(entry.CodeCorruptData, "%s in %s does not decode: %v", manifestName, directory, err)
	}
	if found.Version != formatVersion {
		return found, entry.Errorf(entry.CodeUnsupportedVersion, "the backup in %s has version %d; this program reads version %d", directory, found.Version, formatVersion)
	}
	return found, nil
}

// Create is Open that first makes a missing or empty directory the backup of a country.
func Create(directory, country string, registryID entry.Hash, logger *slog.Logger) (*Backup, error) {
	if err := fileutil.CreateDirectory(directory); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	isEmpty := true
	for _, file := range files {
		isEmpty = isEmpty && (strings.HasPrefix(file.Name(), ".") || file.Name() == "lost+found")
	}
	if isEmpty {
		data, err := json.Marshal(manifest{formatVersion, country, registryID})
		if err := errors.Join(err, fileutil.WriteFile(filepath.Join(directory, manifestName), append(data, '\n'), 0o600)); err != nil {
			return nil, err
		}
	}
	return Open(directory, country, registryID, logger)
}

// Open opens and locks the backup of the country whose registry has registryID.
func Open(directory, country string, registryID entry.Hash, logger *slog.Logger) (*Backup, error) {
	found, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	if found.RegistryID != registryID {
		return nil, entry.Errorf(entry.CodeWrongCountry, "%s is the backup of country %s with registry %s, not of country %s with registry %s; use one directory for each country",
			directory, found.Country, found.RegistryID, country, registryID)
	}
	store, err := storage.Open(filepath.Join(directory, storageDirectory), storage.Options{Logger: logger, MaintenanceBytesPerSecond: math.MaxInt})
	if err != nil {
		return nil, err
	}
	return &Backup{directory, store}, nil
}

// Close releases the directory.
func (b *Backup) Close() error { return b.store.Close() }

// Check verifies the checksums and hash chains of the backup in directory without changing it.
func Check(ctx context.Context, directory string, onProgress func(recordCount int)) ([]storage.Report, error) {
	if _, err := readManifest(directory); err != nil {
		return nil, err
	}
	return storage.Check(ctx, filepath.Join(directory, storageDirectory), storage.Options{}, onProgress)
}

func (b *Backup) openShard(name entry.ShardName, shardID entry.Hash) (*storage.Shard, progress, error) {
	var saved progress
	shard, err := b.store.OpenShard(name, shardID)
	if err != nil {
		return nil, saved, err
	}
	if data := shard.GetApplyPoint(); data != nil {
		if err := json.Unmarshal(data, &saved); err != nil {
			return nil, saved, errors.Join(err, shard.Close())
		}
	}
	return shard, saved, nil
}

// describeDamage gives a storage corruption its error code, and advice.
func (b *Backup) describeDamage(err error, advice string) error {
	if storage.IsCorruption(err) {
		return entry.Errorf(entry.CodeCorruptData, "the backup in %s is damaged: %v; %s", b.directory, err, advice)
	}
	return err
}

func (b *Backup) writeHead(name entry.ShardName, head proof.Head) error {
	directory := filepath.Join(b.directory, HeadsDirectory)
	if err := fileutil.CreateDirectory(directory); err != nil {
		return err
	}
	return fileutil.WriteFile(filepath.Join(directory, fmt.Sprintf("%s.head", strings.ReplaceAll(string(name), "/", "."))), head.Encode(), 0o644)
}
