package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// quarantineDirectory, in Config.DataDirectory, holds the histories of the registry that a recovery abandoned.
const quarantineDirectory = "quarantine"

// errRegistrySuperseded makes the node start again in its process. Its shards, peers and permissions all derive
// from the registry, and any of them may be absent from the recovered one.
var errRegistrySuperseded = errors.New("a recovery has abandoned records of this node's copy of the registry")

func (n *Node) waitForRegistrySupersession(ctx context.Context) error {
	select {
	case <-n.registry.GetSupersession():
		return errRegistrySuperseded
	case <-ctx.Done():
		return nil
	}
}

// replaceSupersededRegistry is the last cleanup before the storage closes.
func (n *Node) replaceSupersededRegistry() error {
	if !n.registry.IsSuperseded() {
		return nil
	}
	if err := n.quarantineRegistry(n.registry.GetStore(), n.registry.GetVersion().Size); err != nil {
		return err
	}
	return n.registry.InstallSuccessor(n.env.Store)
}

// runSuccessor starts the stopped node again, and returns the result of its Wait.
func runSuccessor(ctx context.Context, config Config, logger *slog.Logger) error {
	successor, err := Start(ctx, config, logger)
	switch {
	case err == nil:
		return successor.Wait()
	case errors.Is(err, context.Canceled):
		return nil
	}
	return err
}

// quarantineRegistry durably copies the first size records of an abandoned history to quarantineDirectory.
func (n *Node) quarantineRegistry(store *storage.ShardStore, size uint64) error {
	var records []entry.Record
	for from := store.GetFirstPosition(); from <= size; from = records[len(records)-1].Position + 1 {
		page, _, err := storage.Copy{Records: store}.ReadPage(context.Background(), from, size, 0)
		if err != nil {
			return err
		}
		decoded, err := entry.DecodeRecords(from, page)
		if err != nil {
			return err
		}
		records = append(records, decoded...)
	}
	chainHash, err := store.GetChainHash(size)
	if err != nil {
		return err
	}
	path := filepath.Join(n.config.DataDirectory, quarantineDirectory, fmt.Sprintf("registry-%d-%x.json", size, chainHash[:8]))
	n.logger.Warn("a recovery abandoned this node's history of the registry, which moves to a file", "size", size, "path", path)
	if err := fileutil.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return fileutil.WriteJSON(path, records, 0o600)
}

// findOutdatedRegistryReplica returns the node's replica of the registry if it lacks the last epoch of the copy, or nil.
func (f *registryFollower) findOutdatedRegistryReplica() *hostedShard {
	if hosted := f.findRegistryReplica(); hosted != nil && hosted.GetEpochNumber() < f.version.GetEpochNumber() {
		return hosted
	}
	return nil
}

// emptyAbandonedRegistryReplica quarantines and deletes the node's replica of the registry if it has applied
// records that the copy's later epoch abandoned. applyVersion opens it again.
func (f *registryFollower) emptyAbandonedRegistryReplica(ctx context.Context) error {
	hosted := f.findOutdatedRegistryReplica()
	if hosted == nil {
		return nil
	}
	applied := hosted.GetApplied()
	chainHash, err := f.registry.GetStore().GetChainHash(min(applied.Position, f.version.Size))
	// The replica may have applied the epoch, and passed the copy, since the first check.
	if err != nil || applied.Position == 0 || chainHash == applied.ChainHash || f.findOutdatedRegistryReplica() == nil {
		(*registryReplica)(f.Node).ReportError(err)
		return nil
	}
	if err := f.quarantineRegistry(hosted.GetStore(), applied.Position); err != nil {
		f.logger.Warn("the abandoned replica of the registry stays until its records can be saved", "error", err)
		return nil
	}
	// The empty replica must not found the registry again.
	if identity := f.env.Log.GetIdentity(); identity.HasFoundingFloor() {
		f.env.Log.RaiseFoundingFloor(identity.DiskEpoch, entry.GenesisPosition)
	}
	f.updateShards(nil, []*hostedShard{hosted})
	f.isIncomplete = true
	return errors.Join(f.stopShard(hosted), hosted.Remove(ctx))
}
