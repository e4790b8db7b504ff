package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/compaction"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// usedStoresDirectory, in the data directory, has a file with the URL of each object store that the node could change.
const usedStoresDirectory = "object-stores"

// errConfiguredStoreUnread means that a former store may be a configured one under another URL.
var errConfiguredStoreUnread = errors.New("a configured object store cannot be read")

func (n *Node) getUsedStorePath(storeURL string) string {
	hash := sha256.Sum256([]byte(objectstore.GetLocation(storeURL)))
	return filepath.Join(n.config.DataDirectory, usedStoresDirectory, fmt.Sprintf("%x.url", hash[:8]))
}

// recordUsedStore records the configured store with storeIndex, unless it lacks the marker without which the node writes nothing.
func (n *Node) recordUsedStore(ctx context.Context, storeIndex int, store objectstore.Bucket) error {
	storeURL := []string{n.config.ObjectStore, n.config.SecondObjectStore}[storeIndex]
	if err := objectstore.CheckCountry(ctx, store, n.registry.GetVersion().GetCountry()); err != nil {
		return err
	}
	path := n.getUsedStorePath(storeURL)
	if err := fileutil.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return fileutil.WriteFile(path, []byte(storeURL+"\n"), 0o600)
}

// listFormerStores returns the files of the used stores that the configuration lacks.
func (n *Node) listFormerStores() (paths []string, _ error) {
	directory := filepath.Join(n.config.DataDirectory, usedStoresDirectory)
	files, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		path := filepath.Join(directory, file.Name())
		if filepath.Ext(path) == ".url" && path != n.getUsedStorePath(n.config.ObjectStore) && path != n.getUsedStorePath(n.config.SecondObjectStore) {
			paths = append(paths, path)
		}
	}
	return paths, err
}

// runFormerStoreChecks reports the former stores that keep records. It lists them as often as the replicas compact,
// when an operator has deleted one's file, and until the configured stores can be read.
func (n *Node) runFormerStoreChecks(ctx context.Context) error {
	var checkedPaths []string
	var checkedAt time.Time
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, objectRecheckInterval) {
		paths, err := n.listFormerStores()
		if !slices.Equal(paths, checkedPaths) || time.Since(checkedAt) > time.Duration(n.config.ErasureDeadline)/compaction.CyclesPerDeadline {
			problem := n.checkFormerStores(ctx, storage.ShardsDirectory+"/", storage.TailsDirectory+"/")
			if n.health.recordProblem(n.logger, problemStoreReplaced, problem); !errors.Is(problem, errConfiguredStoreUnread) {
				checkedPaths, checkedAt = paths, time.Now()
			}
		}
		// Only a restart changes the configuration.
		if len(paths) == 0 && err == nil {
			n.health.recordProblem(n.logger, problemStoreReplaced, nil)
			break
		}
	}
	return nil
}

// checkErasureInFormerStores fails if a shard has a tombstone, and a former store may keep the shard's records.
func (n *Node) checkErasureInFormerStores(ctx context.Context, shardStore *storage.ShardStore) error {
	if paths, err := n.listFormerStores(); len(paths) == 0 {
		return err
	}
	if tombstones, err := shardStore.FindKind(entry.KindTombstone, entry.GenesisPosition, shardStore.GetPosition(), 1); err == nil && len(tombstones) == 0 {
		return nil
	}
	if err := n.checkFormerStores(ctx, shardStore.ListRecordPrefixes()...); err != nil {
		return entry.Errorf(entry.CodeAlreadyExists, "node %s has compacted its disk and its configured stores, but %v", n.config.Name, err)
	}
	return nil
}

// checkFormerStores fails unless each former store is known to have no records under prefixes that the configured ones lack.
func (n *Node) checkFormerStores(ctx context.Context, prefixes ...string) error {
	paths, err := n.listFormerStores()
	for _, path := range paths {
		content, readErr := os.ReadFile(path)
		storeURL := strings.TrimSpace(string(content))
		name, findErr := n.findFormerObject(ctx, storeURL, prefixes)
		switch {
		case errors.Is(readErr, fs.ErrNotExist):
		case errors.Is(findErr, errConfiguredStoreUnread):
			return fmt.Errorf("the former object store %s cannot be compared, because %w", objectstore.GetLocation(storeURL), findErr)
		case readErr != nil || findErr != nil:
			return fmt.Errorf("no erasure reaches the former object store %s, which cannot be checked (%w); if it is lost or empty, or is a configured store under another URL, delete %s",
				objectstore.GetLocation(storeURL), errors.Join(readErr, findErr), path)
		case name != "":
			return fmt.Errorf("no erasure reaches the former object store %s, which keeps %s; if another cluster uses it, as when this disk is a copy, only delete %s; "+
				"otherwise, once the configured stores are complete, empty it, and delete that file", objectstore.GetLocation(storeURL), name, path)
		}
	}
	return err
}

// findFormerObject returns an object or upload under prefixes, with records of a data shard, that the store at storeURL
// has and no configured one, or "". The URL may be another name of a configured store, whose objects change meanwhile.
func (n *Node) findFormerObject(ctx context.Context, storeURL string, prefixes []string) (string, error) {
	state := n.registry.GetVersion().State
	former, err := objectstore.Open(storeURL)
	if err == nil {
		// An empty mount point lists no object.
		err = objectstore.CheckCountry(ctx, former, state.GetCountry())
	}
	if err != nil {
		return "", err
	}
	// This spares the listing of former while the result could not be used.
	if _, err := n.listConfiguredObjectNames(ctx, nil); err != nil {
		return "", err
	}
	names, err := listObjectNames(ctx, former, prefixes)
	names = slices.DeleteFunc(names, func(name string) bool {
		shardName, isOwn := storage.FindObjectShard(state, storage.ShardsDirectory+name[strings.IndexByte(name, '/'):])
		return !isOwn || shardName.IsRegistry()
	})
	if len(names) > 0 && err == nil && n.objects != nil {
		var configuredNames, laterNames []string
		if configuredNames, err = n.listConfiguredObjectNames(ctx, prefixes); err == nil {
			laterNames, err = listObjectNames(ctx, former, prefixes)
		}
		// No name is used twice, so an object in both listings of former existed in between.
		names = slices.DeleteFunc(names, func(name string) bool {
			_, isConfigured := slices.BinarySearch(configuredNames, name)
			_, isKept := slices.BinarySearch(laterNames, name)
			return isConfigured || !isKept
		})
	}
	if len(names) == 0 || err != nil {
		return "", err
	}
	return names[0], nil
}

// listConfiguredObjectNames is listObjectNames for the configured stores, which must then have their markers, since an empty mount point lists no object.
func (n *Node) listConfiguredObjectNames(ctx context.Context, prefixes []string) ([]string, error) {
	if n.objects == nil {
		return nil, nil
	}
	country := n.registry.GetVersion().GetCountry()
	earlierErr := objectstore.CheckCountry(ctx, n.objects, country)
	names, err := listObjectNames(ctx, n.objects, prefixes)
	if err := cmp.Or(earlierErr, err, objectstore.CheckCountry(ctx, n.objects, country)); err != nil {
		return nil, fmt.Errorf("%w: %w", errConfiguredStoreUnread, err)
	}
	return names, nil
}

// listObjectNames returns the sorted names of the objects and unfinished uploads under prefixes.
func listObjectNames(ctx context.Context, bucket objectstore.Bucket, prefixes []string) (names []string, _ error) {
	for _, prefix := range prefixes {
		listed, err := objectstore.ListObjectsAndUploads(ctx, bucket, prefix)
		if err != nil {
			return nil, err
		}
		names = append(names, listed...)
	}
	slices.Sort(names)
	return names, nil
}
