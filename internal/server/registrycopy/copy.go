// Package registrycopy keeps a node's verified copy of its country's registry.
//
// Every node has one, whether or not it is a replica of the registry. It is the only source of the
// node's configuration, so a replica that is stale, removed or cut off still learns of changes
// from any other node, and a registry without a majority blocks only administration.
package registrycopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Version is the registry after some position. It is immutable.
type Version struct {
	*registry.State
	// Creations lists all shards in the order of their creation.
	Creations []entry.ShardName
	// UpgradeHash is the chain hash of the last record after the genesis that raised the feature level, or zero.
	UpgradeHash entry.Hash
	// ReplacedNodes are the numbers of the nodes that the root keys have removed, as `restore --topology` does.
	ReplacedNodes []uint16
	// pastNodes maps the number of each node that an earlier version listed to its last entry.
	pastNodes map[uint16]entry.Node
	// Size is the number of records in the copy, and Note their majority-signed head. Until the
	// first head arrives they are 0 and nil, and State is that of the genesis file.
	Size uint64
	Note []byte
	// Replaced is closed when there is a newer version.
	Replaced chan struct{}
}

// ListRemovedNodes returns the nodes that the registry has listed, and no longer does.
func (v *Version) ListRemovedNodes() (nodes []entry.Node) {
	for number, node := range v.pastNodes {
		if _, isListed := v.GetNode(number); !isListed {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Copy is a node's copy of the registry. It is safe for concurrent use.
type Copy struct {
	name    entry.ShardName
	id      entry.Hash
	store   *storage.ShardStore
	logger  *slog.Logger
	version atomic.Pointer[Version]
	// trustedSets are the digests of the replica sets that need no endorsement.
	trustedSets []entry.Hash
	// verifier is at the version's size. It is replaced, never changed.
	verifier atomic.Pointer[verifier.Verifier]
	// fork and abandoned are the last conflicts with and without an error, or nil.
	fork, abandoned atomic.Pointer[conflict]
	// successor is set once, and superseded is then closed.
	successor  atomic.Pointer[batch.RegistryHistory]
	superseded chan struct{}
	// unstored is the last verified version for which the disk had no space, or nil. unstoredChanges announces it.
	unstored        atomic.Pointer[Version]
	unstoredChanges wait.Signal
	// extendMutex is held while the copy grows.
	extendMutex sync.Mutex
}

// getStorageName returns the name under which the copy of a registry is stored. A node holds no
// shard of another country, so a name with an unassigned country code cannot be taken.
func getStorageName(name entry.ShardName) entry.ShardName {
	if name.GetCountry() == "zz" {
		return "aa/registry-copy"
	}
	return "zz/registry-copy"
}

// IsStorageName reports whether name is that of the stored copy of registryName, or of a damaged one in the quarantine.
func IsStorageName(name, registryName entry.ShardName) bool {
	return name == getStorageName(registryName) || name == DamagedCopyName
}

// DecodeGenesis verifies a registry's encoded genesis entry and returns the state that it defines.
func DecodeGenesis(genesis []byte) (*registry.State, error) {
	id := entry.ComputeShardID(genesis)
	state := verifier.New(id)
	if verdict := state.Apply(&verifier.Prepare(id, [][]byte{genesis})[0], 0); verdict.Err != nil {
		return nil, verdict.Err
	}
	if state.GetRegistry() == nil {
		return nil, entry.Errorf(entry.CodeInvalidGenesis, "the genesis is that of shard %s, not of a registry", state.GetShardName())
	}
	return state.GetRegistry(), nil
}

// Open verifies the stored copy of the registry whose genesis defines initial. A damaged copy is
// moved to the quarantine, and then read again from other nodes.
func Open(store *storage.Store, initial *registry.State, logger *slog.Logger, trustedSets ...entry.Hash) (*Copy, error) {
	definition, _ := initial.GetShard(initial.GetName())
	c := &Copy{name: definition.Name, id: definition.ID, logger: logger, trustedSets: trustedSets, superseded: make(chan struct{}), unstoredChanges: wait.NewSignal()}
	first := &Version{State: initial, Replaced: make(chan struct{})}
	for _, shard := range initial.ListShards() {
		first.Creations = append(first.Creations, shard.Name)
	}
	err := c.load(store, first)
	if storage.IsCorruption(err) || entry.GetCode(err).IsIntegrityFailure() {
		logger.Warn("the copy of the registry is damaged; reading it again from other nodes", "error", err)
		// It may be the last copy of its intact records.
		if err = store.QuarantineShard(getStorageName(c.name), DamagedCopyName); err == nil {
			err = c.load(store, first)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the copy of the registry: %w", err)
	}
	return c, nil
}

func (c *Copy) load(store *storage.Store, first *Version) (err error) {
	c.version.Store(first)
	c.verifier.Store(verifier.New(c.id))
	if c.store, err = store.OpenShard(getStorageName(c.name), c.id); err != nil || c.store.GetPosition() == 0 {
		return err
	}
	// The node accepted the stored sets earlier, perhaps under a release without endorsements.
	stored, err := c.store.RestoreVerifier(context.Background(), c.store.GetPosition())
	if err != nil {
		return err
	}
	if stored.GetRegistry() == nil {
		return entry.Errorf(entry.CodeChainMismatch, "the first record is not the genesis of registry %s", c.id)
	}
	loaded, err := c.verifyExtension(context.Background(), c.store.GetApplyPoint(), readFrom(storage.Copy{Records: c.store}), stored.GetRegistry().ListSetDigests())
	if loaded != nil {
		c.verifier.Store(loaded.verifier)
		c.version.Store(loaded.version)
		if err := c.repairHeaders(context.Background()); err != nil {
			c.logger.Warn("the copy of the registry keeps a damaged header", "error", err)
		}
	}
	return err
}

// repairHeaders rewrites damaged segment headers from the copy's own records, which have verified.
func (c *Copy) repairHeaders(ctx context.Context) error {
	damage, err := c.store.Scrub(ctx, storage.Range{From: entry.GenesisPosition, To: c.store.GetPosition()})
	if err != nil || damage.IsEmpty() {
		return err
	}
	return c.store.Repair(ctx, damage, batch.ListRotations([]batch.Copy{storage.Copy{Records: c.store}})...)
}

// GetVersion returns the latest version, which is durable.
func (c *Copy) GetVersion() *Version { return c.version.Load() }

// GetVerifiedVersion is GetVersion, or a later version that the disk has no space for. A restart loses the latter.
func (c *Copy) GetVerifiedVersion() *Version { return cmp.Or(c.unstored.Load(), c.GetVersion()) }

// GetUnstoredChanges returns a channel, for one receiver, that announces each later version that the disk has no space for.
func (c *Copy) GetUnstoredChanges() <-chan struct{} { return c.unstoredChanges }

// GetStore returns the copy's records.
func (c *Copy) GetStore() *storage.ShardStore { return c.store }

// HasPermission reports whether key holds a grant with permission in the registry that is live at timestamp.
func (c *Copy) HasPermission(key entry.PublicKey, permission entry.Permissions, timestamp int64) bool {
	return c.verifier.Load().HasPermission(key, permission, timestamp)
}

// ExtendFrom copies records from the node's own replica or from a backup, up to the head in note.
func (c *Copy) ExtendFrom(ctx context.Context, source batch.Copy, note []byte) error {
	return c.extend(ctx, note, readFrom(source))
}

// ExtendFromHistory is ExtendFrom for records in memory.
func (c *Copy) ExtendFromHistory(ctx context.Context, history *batch.RegistryHistory) error {
	return c.extend(ctx, history.Head.Encode(), func(proof.Head) batch.PageSource {
		return func(_ context.Context, from, to uint64, accept func(batch.Page) error) error {
			page := batch.Page{FirstPosition: from}
			for _, verified := range history.Batches {
				for _, record := range verified.GetRecords() {
					if record.Position >= from && record.Position <= to {
						page.Records, page.LastChainHash = entry.AppendRecord(page.Records, record.Record), record.ChainHash
					}
				}
			}
			return accept(page)
		}
	})
}

// sourceOpener returns the source of the records that lead to head.
type sourceOpener func(head proof.Head) batch.PageSource

func readFrom(source batch.Copy) sourceOpener {
	return func(head proof.Head) batch.PageSource {
		return (&batch.Copies{Head: head, List: []batch.Copy{source}}).ReadPage
	}
}

// extension is a verified successor of the copy.
type extension struct {
	version  *Version
	verifier *verifier.Verifier
	batches  []batch.Verified
}

// extend verifies the records that lead to the head in note, and stores the new ones.
func (c *Copy) extend(ctx context.Context, note []byte, openSource sourceOpener) error {
	next, err := c.verifyExtension(ctx, note, openSource, c.trustedSets)
	if next == nil {
		if head, parseErr := proof.ParseHead(note); parseErr == nil && c.contradictsHead(head, err) {
			return c.resolveConflict(ctx, head, openSource)
		}
		return err
	}
	c.extendMutex.Lock()
	defer c.extendMutex.Unlock()
	previous := c.GetVersion()
	if previous.Size >= next.version.Size {
		return nil
	}
	if !next.continuesVersion(previous, c.store) {
		return entry.Errorf(entry.CodeUnavailable, "the copy of %s took another history during the read", c.name)
	}
	if err := storeBatches(c.store, next.batches, next.version.Size, note); err != nil {
		if errors.Is(err, storage.ErrNoSpace) && next.version.Size > c.GetVerifiedVersion().Size {
			c.unstored.Store(next.version)
			c.unstoredChanges.Notify()
		}
		return err
	}
	c.verifier.Store(next.verifier)
	c.version.Store(next.version)
	c.unstored.Store(nil)
	close(previous.Replaced)
	return nil
}

// continuesVersion reports whether e agrees with the records of a shorter version, which a concurrent call may have stored.
func (e *extension) continuesVersion(version *Version, store *storage.ShardStore) bool {
	for _, verified := range e.batches {
		for _, record := range verified.GetRecords() {
			if record.Position == version.Size {
				chainHash, err := store.GetChainHash(version.Size)
				return err == nil && chainHash == record.ChainHash
			}
		}
	}
	return true
}

// storeBatches appends the records that store lacks, and makes them durable with the head of size in note.
func storeBatches(store *storage.ShardStore, batches []batch.Verified, size uint64, note []byte) error {
	for _, verified := range batches {
		// A sync that found the disk full leaves the store ahead of the version.
		if err := store.Append(verified.SkipThrough(store.GetPosition())); err != nil {
			return err
		}
	}
	return store.Sync(size, note)
}

// verifyExtension advances a clone of the verifier to the head in note. It returns nil if the copy
// already reaches that head.
func (c *Copy) verifyExtension(ctx context.Context, note []byte, openSource sourceOpener, trustedSets []entry.Hash) (*extension, error) {
	c.extendMutex.Lock()
	previous, current := c.GetVersion(), c.verifier.Load()
	c.extendMutex.Unlock()
	head, err := proof.ParseHead(note)
	if err != nil || head.Size <= previous.Size {
		return nil, err
	}
	state, err := verifier.Restore(current.EncodeState())
	if err != nil {
		return nil, err
	}
	batches, err := batch.Reader{ShardID: c.id, Source: openSource(head)}.ReadRegistry(ctx, state, head, trustedSets)
	if err != nil {
		return nil, err
	}
	version := &Version{
		State: state.GetRegistry(), Creations: slices.Clone(previous.Creations), UpgradeHash: previous.UpgradeHash, ReplacedNodes: slices.Clone(previous.ReplacedNodes),
		Size: head.Size, Note: note, Replaced: make(chan struct{}), pastNodes: map[uint16]entry.Node{},
	}
	for _, node := range append(previous.ListRemovedNodes(), previous.ListNodes()...) {
		version.pastNodes[node.Number] = node
	}
	for _, verified := range batches {
		for _, record := range verified.GetRecords() {
			if record.Rejected == nil && record.Entry.Kind == entry.KindConfigure {
				version.recordChanges(record.Entry.Configure.Changes, record.ChainHash, record.Entry.Grant == entry.RootGrant)
			}
		}
	}
	return &extension{version, state, batches}, nil
}

// recordChanges updates Creations, UpgradeHash, ReplacedNodes and pastNodes with the changes of the accepted record that has chainHash.
func (v *Version) recordChanges(changes []entry.Change, chainHash entry.Hash, isRootSigned bool) {
	for _, change := range changes {
		switch change := change.(type) {
		case entry.SetFeatureLevel:
			v.UpgradeHash = chainHash
		case entry.PutNode:
			v.pastNodes[change.Number] = change.Node
		case entry.RemoveNode:
			if isRootSigned {
				v.ReplacedNodes = append(v.ReplacedNodes, change.Number)
			}
		case entry.CreateShard:
			// The registry has accepted the genesis, so it decodes.
			genesis, _ := entry.Decode(change.Genesis)
			v.Creations = append(v.Creations, genesis.Genesis.Name)
		}
	}
}
