package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/raftlog"
	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
)

// getMarkerPath names the marker after the registry and the node, not the data directory, so that
// it also exposes an old copy of the directory at another path. The boot ID is part of the name,
// because a marker on a disk outlives a reboot with arbitrary content.
func getMarkerPath(config Config, state *registry.State) (string, error) {
	bootID, err := readBootID()
	if err != nil {
		return "", fmt.Errorf("read the boot ID: %w", err)
	}
	registryID := getRegistryID(state)
	return filepath.Join(config.MarkerDirectory, fmt.Sprintf("chainlog-%x-%s-%s.marker", registryID[:8], url.PathEscape(config.Name), bootID)), nil
}

// prepareMarkerPath is getMarkerPath that also creates the directory.
func prepareMarkerPath(config Config, state *registry.State) (string, error) {
	if err := os.MkdirAll(config.MarkerDirectory, 0o700); err != nil {
		return "", fmt.Errorf("create marker_directory: %w", err)
	}
	return getMarkerPath(config, state)
}

// openLog opens the write-ahead log of the node that state lists as config.Name, and then records that
// node as the owner of the data directory, which must exist. onFailure may be nil.
func openLog(config Config, state *registry.State, onFailure func(error), logger *slog.Logger) (*raftlog.Log, error) {
	markerPath, err := prepareMarkerPath(config, state)
	if err != nil {
		return nil, err
	}
	isRestorable, err := isMarkerRestorable(config)
	if err != nil {
		return nil, fmt.Errorf("compare the file systems of marker_directory %s and data_directory %s: %w", config.MarkerDirectory, config.DataDirectory, err)
	}
	if isRestorable {
		logger.Warn("marker_directory is not on a tmpfs apart from data_directory, so every start waits for the peers as after a reboot",
			"marker_directory", config.MarkerDirectory)
	}
	log, err := raftlog.Open(filepath.Join(config.DataDirectory, walDirectory), raftlog.Options{
		Options:            wal.Options{MarkerPath: markerPath, ReserveBytes: config.ReserveBytes, OnFailure: onFailure},
		IsMarkerRestorable: isRestorable, CheckRecord: newRecordOwnerCheck(config, state),
	}, logger)
	if err != nil {
		return nil, fmt.Errorf("open the write-ahead log: %w", err)
	}
	if err := recordOwner(config, state); err != nil {
		return nil, errors.Join(fmt.Errorf("record the owner of data_directory: %w", err), log.Close())
	}
	return log, nil
}

// lockMarker refuses a second process of the node on this host, since the marker would confirm both copies of the data.
func lockMarker(config Config, state *registry.State) (*os.File, error) {
	markerPath, err := prepareMarkerPath(config, state)
	if err != nil {
		return nil, err
	}
	lock, err := fileutil.Lock(markerPath + ".lock")
	if errors.Is(err, fileutil.ErrLocked) {
		return nil, fmt.Errorf("another process on this host runs as node %s: %w", config.Name, err)
	}
	return lock, err
}
