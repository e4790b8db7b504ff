// Package backup keeps a verified, incremental copy of a country's shards in a
// directory, and restores replicas from it.
//
// A backup is a storage.Store that a client.Consumer fills, so it needs no access
// to a node's disk, holds only verified records, and erases as a replica does.
package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	// formatVersion 4 has the layout of version 1. Its storage may hold records and files that an earlier release takes for damage.
	formatVersion = 4

	manifestName     = "backup.json"
	storageDirectory = "storage"
	// HeadsDirectory has the signed head at which each shard's backup ends.
	HeadsDirectory = "heads"
	headSuffix     = ".head"
)

// manifest identifies a directory as the backup of one country.
type manifest struct {
	Version int `json:"version"`
	// VersionCopy repeats Version in every format after 1, which distinguishes those from a damaged Version.
	VersionCopy int        `json:"version_copy,omitempty"`
	Country     string     `json:"country"`
	RegistryID  entry.Hash `json:"registry_id"`
	// Shards lists those that a run has completed, so that the loss of all files of one shows.
	Shards []entry.ShardName `json:"shards,omitempty"`
}

// progress is the apply point of a shard in a backup.
type progress struct {
	// Head ends the last complete run. Later records are from an interrupted one, and are not restored.
	Head *proof.Head `json:"head,omitempty"`
	// LastCitedPosition is the last tombstone that a stub cites. A run does not end before it.
	LastCitedPosition uint64 `json:"last_cited_position"`
}

// Backup is an open backup directory. It is not safe for concurrent use.
type Backup struct {
	directory string
	store     *storage.Store
	logger    *slog.Logger
	// registry is the result of the last VerifyRegistry for an Update, or nil.
	registry *registry.State
	// registryResult has the counts of the registry's updates that Update has not returned yet.
	registryResult UpdateResult
}

func readManifest(directory string) (found manifest, err error) {
	data, err := fileutil.ReadFile(filepath.Join(directory, manifestName), fileutil.MaxManifestBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return found, entry.Errorf(entry.CodeInvalidArgument, "%s is not a backup: it has no %s", directory, manifestName)
	}
	if err != nil {
		return found, err
	}
	if err := json.Unmarshal(data, &found); err != nil {
		return found, entry.Errorf(entry.CodeCorruptData, "%s in %s does not decode: %v", manifestName, directory, err)
	}
	if expected := cmp.Or(found.VersionCopy, 1); found.Version != expected {
		return found, entry.Errorf(entry.CodeCorruptData, "%s in %s is damaged: version is %d, expected %d", manifestName, directory, found.Version, expected)
	}
	if found.Version < 1 || found.Version > formatVersion {
		return found, entry.Errorf(entry.CodeUnsupportedVersion, "the backup in %s has version %d; this program reads versions 1 to %d", directory, found.Version, formatVersion)
	}
	return found, nil
}

// writeManifest replaces the manifest by updated, in the current format version.
func writeManifest(directory string, updated manifest) error {
	updated.Version, updated.VersionCopy = formatVersion, formatVersion
	return fileutil.WriteJSON(filepath.Join(directory, manifestName), updated, 0o600)
}

// Create is Open for an update. It makes a missing or empty directory the backup of a country,
// and raises the format version of an earlier release's backup.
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
		if err := writeManifest(directory, manifest{Country: country, RegistryID: registryID}); err != nil {
			return nil, err
		}
	}
	b, err := Open(directory, country, registryID, logger)
	if err != nil {
		return nil, err
	}
	current, err := readManifest(directory)
	if err == nil && current.Version < formatVersion {
		err = writeManifest(directory, current)
	}
	if err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

// Open opens and locks the backup of the country whose registry has registryID. It repairs a damaged or lost manifest.
func Open(directory, country string, registryID entry.Hash, logger *slog.Logger) (*Backup, error) {
	found, manifestErr := readManifest(directory)
	if code := entry.GetCode(manifestErr); manifestErr != nil && code != entry.CodeCorruptData && code != entry.CodeInvalidArgument {
		return nil, manifestErr
	}
	if manifestErr == nil && (found.RegistryID != registryID || found.Country != country) {
		manifestErr = entry.Errorf(entry.CodeWrongCountry, "%s is the backup of country %s with registry %s, not of country %s with registry %s; use one directory for each country",
			directory, found.Country, found.RegistryID, country, registryID)
	}
	if manifestErr != nil && !hasHeadFile(directory, entry.GetRegistryName(country)) {
		return nil, manifestErr
	}
	store, err := storage.Open(filepath.Join(directory, storageDirectory), storage.Options{Logger: logger, MaintenanceBytesPerSecond: math.MaxInt})
	if err != nil {
		return nil, err
	}
	b := &Backup{directory: directory, store: store, logger: logger}
	if manifestErr != nil || b.hasDamagedName(found) {
		if err := b.repairManifest(country, registryID); err != nil {
			return nil, errors.Join(manifestErr, err, b.Close())
		}
		logger.Warn("rewrote a damaged manifest", "path", filepath.Join(directory, manifestName))
	}
	return b, nil
}

// hasDamagedName reports whether found lists a shard that has no head in place of one that has.
func (b *Backup) hasDamagedName(found manifest) bool {
	stored, _ := b.store.ListShards() // The next use of the store reports the error.
	return slices.ContainsFunc(found.Shards, func(name entry.ShardName) bool { return !hasHeadFile(b.directory, name) }) &&
		slices.ContainsFunc(stored, func(name entry.ShardName) bool {
			return hasHeadFile(b.directory, name) && !slices.Contains(found.Shards, name)
		})
}

// repairManifest writes the manifest again. It fails unless the stored registry has registryID.
func (b *Backup) repairManifest(country string, registryID entry.Hash) error {
	if err := b.ReadShard(entry.GetRegistryName(country), registryID, func(*storage.ShardStore, proof.Head) error { return nil }); err != nil {
		return err
	}
	names, err := b.store.ListShards()
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name entry.ShardName) bool { return !hasHeadFile(b.directory, name) })
	return writeManifest(b.directory, manifest{Country: country, RegistryID: registryID, Shards: names})
}

func hasHeadFile(directory string, name entry.ShardName) bool {
	_, err := os.Stat(getHeadPath(directory, name))
	return err == nil
}

// Close releases the directory.
func (b *Backup) Close() error { return b.store.Close() }

// ListStoredShards returns the shards that have files in the backup, even if no run has completed them.
func (b *Backup) ListStoredShards() ([]entry.ShardName, error) { return b.store.ListShards() }

func (b *Backup) openShard(name entry.ShardName, shardID entry.Hash) (*storage.ShardStore, progress, error) {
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

func getHeadPath(directory string, name entry.ShardName) string {
	return filepath.Join(directory, HeadsDirectory, strings.ReplaceAll(string(name), "/", ".")+headSuffix)
}

// SaveHead writes a shard's head into the HeadsDirectory of directory.
func SaveHead(directory string, name entry.ShardName, head proof.Head) error {
	if err := fileutil.CreateDirectory(filepath.Join(directory, HeadsDirectory)); err != nil {
		return err
	}
	return fileutil.WriteFile(getHeadPath(directory, name), head.Encode(), 0o644)
}

// recordCompletion writes the head at which a shard's run ended, and adds the shard to the manifest.
func (b *Backup) recordCompletion(name entry.ShardName, head proof.Head) error {
	if err := SaveHead(b.directory, name, head); err != nil {
		return err
	}
	current, err := readManifest(b.directory)
	if err != nil || slices.Contains(current.Shards, name) {
		return err
	}
	current.Shards = append(current.Shards, name)
	return writeManifest(b.directory, current)
}
