// Package registrycopy keeps a node's verified copy of its country's registry.
//
// Every node has one, whether or not it is a replica of the registry. It is the only source of the
// node's configuration, so a replica that is stale, removed or cut off still learns of changes
// from any other node, and a registry without a majority blocks only administration.
package registrycopy

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// pageBytes is the size of the reads with which the registry is replayed.
const pageBytes = 4 << 20

// Creation tells when a shard was created.
type Creation struct {
	Name entry.ShardName
	// Timestamp is that of the entry that created it, or 1 for the registry's genesis.
	Timestamp int64
}

// Version is the registry after some position. It is immutable.
type Version struct {
	*registry.State
	// Creations lists all shards in the order of their creation.
	Creations []Creation
	// Size is the number of records in the copy, and Note their majority-signed head. Until the
	// first head arrives they are 0 and nil, and State is that of the genesis file.
	Size uint64
	Note []byte
	// Replaced is closed when there is a newer version.
	Replaced chan struct{}
}

// Copy is a node's copy of the registry. It is safe for concurrent use.
type Copy struct {
	name    entry.ShardName
	id      entry.Hash
	store   *storage.Shard
	logger  *slog.Logger
	version atomic.Pointer[Version]
	// verifier is at the version's size. It is replaced, never changed.
	verifier atomic.Pointer[verifier.Verifier]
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
// deleted, and then read again from other nodes.
func Open(store *storage.Store, initial *registry.State, logger *slog.Logger) (*Copy, error) {
	definition, _ := initial.GetShard(initial.GetName())
	c := &Copy{name: definition.Name, id: definition.ID, logger: logger}
	first := &Version{State: initial, Replaced: make(chan struct{})}
	for _, shard := range initial.ListShards() {
		first.Creations = append(first.Creations, Creation{shard.Name, 1})
	}
	err := c.load(store, first)
	if storage.IsCorruption(err) || entry.GetCode(err).IsIntegrityFailure() {
		logger.Warn("the copy of the registry is damaged; reading it again from other nodes", "error", err)
		if err = store.RemoveShard(getStorageName(c.name)); err == nil {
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
	records, err := readRecords(c.store, 1, c.store.GetPosition())
	if err != nil {
		return err
	}
	loaded, err := c.verifyExtension(records, c.store.GetApplyPoint())
	if err == nil {
		c.verifier.Store(loaded.verifier)
		c.version.Store(loaded.version)
	}
	return err
}

func readRecords(store *storage.Shard, from, to uint64) ([]entry.Record, error) {
	var records []entry.Record
	for from <= to {
		page, count, err := store.ReadRecords(from, to, pageBytes)
		if err != nil {
			return nil, err
		}
		decoded, err := entry.DecodeRecords(from, page)
		if err != nil {
			return nil, err
		}
		records, from = append(records, decoded...), from+uint64(count)
	}
	return records, nil
}

// GetVersion returns the latest version, which is durable.
func (c *Copy) GetVersion() *Version { return c.version.Load() }

// GetStore returns the copy's records.
func (c *Copy) GetStore() *storage.Shard { return c.store }

// HasPermission reports whether key holds a live grant with permission in the registry.
func (c *Copy) HasPermission(key entry.PublicKey, permission entry.Permissions) bool {
	return c.verifier.Load().HasPermission(key, permission, time.Now().UnixMicro())
}

// ExtendFrom copies records from the node's own replica, up to its head of the given size.
func (c *Copy) ExtendFrom(replica *storage.Shard, size uint64, note []byte) error {
	from := c.GetVersion().Size + 1
	records, err := readRecords(replica, from, size)
	if err != nil {
		return err
	}
	return c.extend(records, note)
}

// extension is a verified successor of the copy.
type extension struct {
	version  *Version
	verifier *verifier.Verifier
	records  []storage.Record
	// states holds the verifier state of each checkpoint among records, by position.
	states map[uint64][]byte
}

// extend verifies consecutive records that end at the head in note, and stores the new ones.
func (c *Copy) extend(records []entry.Record, note []byte) error {
	c.extendMutex.Lock()
	defer c.extendMutex.Unlock()
	previous := c.GetVersion()
	for len(records) > 0 && records[0].Position <= previous.Size {
		records = records[1:]
	}
	if len(records) == 0 {
		return nil
	}
	next, err := c.verifyExtension(records, note)
	if err != nil {
		return err
	}
	// A sync that found the disk full leaves the store ahead of the version.
	unstored := slices.DeleteFunc(next.records, func(record storage.Record) bool { return record.Position <= c.store.GetPosition() })
	for _, record := range unstored {
		if state, found := next.states[record.Position]; found {
			c.store.PutCheckpoint(record.Position, state)
		}
	}
	if err := c.store.Append(unstored); err != nil {
		return err
	}
	if err := c.store.Sync(next.version.Size, note); err != nil {
		return err
	}
	c.verifier.Store(next.verifier)
	c.version.Store(next.version)
	close(previous.Replaced)
	return nil
}

// verifyExtension applies records to a clone of the verifier, and checks the head against the
// replica sets that they produce.
func (c *Copy) verifyExtension(records []entry.Record, note []byte) (*extension, error) {
	head, err := proof.ParseHead(note)
	if err != nil {
		return nil, err
	}
	state, err := verifier.Restore(c.verifier.Load().EncodeState())
	if err != nil {
		return nil, err
	}
	next := &extension{verifier: state, states: map[uint64][]byte{}}
	next.version = &Version{Creations: slices.Clone(c.GetVersion().Creations), Size: head.Size, Note: note, Replaced: make(chan struct{})}
	prepared := verifier.PrepareRecords(c.id, records)
	for i, record := range records {
		verdict := state.Apply(&prepared[i], record.Timestamp)
		next.records = append(next.records, storage.Record{Record: record, ChainHash: verdict.ChainHash, Entry: &prepared[i].Entry, Rejected: verdict.Err != nil})
		if verdict.State != nil {
			next.states[record.Position] = verdict.State
		}
		if verdict.Err == nil && prepared[i].Entry.Kind == entry.KindConfigure {
			next.version.recordCreations(prepared[i].Entry.Configure.Changes, record.Timestamp)
		}
	}
	chain := state.GetChain()
	if err := chain.CheckHead(head, nil); err != nil {
		return nil, err
	}
	if next.version.State = state.GetRegistry(); next.version.State == nil {
		return nil, entry.Errorf(entry.CodeChainMismatch, "the first record of %s is not its genesis", c.name)
	}
	return next, next.version.VerifyHead(c.name, head)
}

// recordCreations adds the shards that the changes of an accepted entry create.
func (v *Version) recordCreations(changes []entry.Change, timestamp int64) {
	for _, change := range changes {
		if creation, ok := change.(entry.CreateShard); ok {
			// The registry has accepted the genesis, so it decodes.
			genesis, _ := entry.Decode(creation.Genesis)
			v.Creations = append(v.Creations, Creation{genesis.Genesis.Name, timestamp})
		}
	}
}
