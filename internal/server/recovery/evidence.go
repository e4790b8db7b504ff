// Package recovery finds the history with which a shard resumes on one node, in three steps:
//
//  1. Collect reads the record frames, the Raft log, the object store and the peers, and changes nothing.
//  2. Decide, a pure function, turns that Evidence into a Plan and, unless its losses are accepted, a refusal.
//  3. Apply writes the Plan's files under temporary names, and renames them.
//
// Frames are the authority. Rows, state files and indexes only locate frames and supply chain hashes, so
// their damage costs no record. Two histories are compared by their hashes, never by their lengths.
package recovery

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Evidence is what one node knows of a shard without a leader.
type Evidence struct {
	NodeName string
	// StoredShards is that of NodeEvidence.
	StoredShards map[entry.ShardName]string
	// RemovedNodesErr is that of NodeEvidence.
	RemovedNodesErr error
	// LaterRegistryErr, unless nil, is why a longer registry may yet replace the one that places this data shard.
	LaterRegistryErr error
	Survey           Survey
	// Applied is the replica's applied records, and Log those followed by the unapplied entries of its Raft log.
	Applied, Log History
	// CommittedPosition is the last position of Log that is known to be committed.
	CommittedPosition uint64
	// Current is the part of Applied that peers have or can copy.
	Current Prefix
	// CanSkipDamage means that, although Current ends before Applied, peers can start from a later checkpoint.
	CanSkipDamage bool
	// Salvaged is nil unless a damaged store has set aside positions after Applied.
	Salvaged *SalvagedRecords
	// UnlinkedPeers names the nodes that have set aside a position of an unapplied entry, and do not show that entry there.
	UnlinkedPeers []string
	// Store omits what only a Prefix shows: its Extensions and Unusable objects.
	Store StoreContent
}

// Survey judges a history by the other replicas' answers, without I/O.
type Survey interface {
	// CheckAnswers fails if no history may resume, because of a leader, an absent node or clocks that disagree.
	CheckAnswers() error
	// CheckLogRecency and CheckLog fail if the shard must not resume from Evidence.Log.
	CheckLogRecency() error
	CheckLog(appliedRoots map[uint64]entry.Hash) error
	// CheckRestoredRecency and CheckRestored do the same for records without a Raft log.
	CheckRestoredRecency(position uint64) error
	CheckRestored(position uint64, roots map[uint64]entry.Hash) error
	// CheckPeersOfRestored is the part of CheckRestored that concerns the records of the peers.
	CheckPeersOfRestored(position uint64, roots map[uint64]entry.Hash) error
	// CheckUnappliedEntries fails if a peer has entries that a prefix of Evidence.Applied may lack.
	CheckUnappliedEntries() error
}

// History is a verified chain of records from the genesis on.
type History struct {
	Position    uint64
	ChainHash   entry.Hash
	EpochNumber uint64
	// Roots maps sizes to Merkle roots. It has those of the known heads, the peers and the other histories.
	Roots map[uint64]entry.Hash

	epochs []entry.Epoch
	state  *verifier.Verifier
}

func newHistory(state *verifier.Verifier, roots map[uint64]entry.Hash) History {
	roots[state.GetPosition()] = state.ComputeRoot()
	return History{Position: state.GetPosition(), ChainHash: state.GetChainHash(), EpochNumber: state.GetEpochNumber(), Roots: roots, epochs: state.ListEpochs(), state: state}
}

// includes reports whether h is known to have all records of other.
func (h History) includes(other History) bool {
	root, isKnown := h.Roots[other.Position]
	return other.Position == 0 || other.Position <= h.Position && isKnown && root == other.Roots[other.Position]
}

// findEpochEnd returns the prefix of h at which a later epoch follows the one with number. It has only its last root.
func (h History) findEpochEnd(number uint64) (_ History, isFound bool) {
	var previousNumber uint64
	for _, epoch := range h.epochs {
		if previousNumber == number {
			return History{Position: epoch.BaseSize, EpochNumber: number, Roots: map[uint64]entry.Hash{epoch.BaseSize: epoch.BaseRoot}}, true
		}
		previousNumber = epoch.Number
	}
	return History{}, false
}

func (h History) reachesHeads(heads []proof.Head) bool {
	return !slices.ContainsFunc(heads, func(head proof.Head) bool { return head.Size > h.Position })
}

// contradicts reports whether neither history continues the other.
func (h History) contradicts(other History) bool {
	for size, root := range other.Roots {
		if own, isKnown := h.Roots[size]; isKnown && own != root {
			return true
		}
	}
	return false
}

func (h History) contradictsHeads(heads []proof.Head) bool {
	for _, head := range heads {
		if root, isKnown := h.Roots[head.Size]; isKnown && root != head.Root {
			return true
		}
	}
	return false
}

// Prefix is the longest History that the files of one log give after Repairs, and that holds the tombstones of its stubs.
type Prefix struct {
	History
	Repairs []Repair
	// DamagedPosition is the first record of the log that no source repairs, or 0.
	DamagedPosition uint64
	// Gap, unless nil, is what the log's unfinished backfill cannot get.
	Gap *Gap
	// Extensions are the longest continuations of the prefix that the node can read elsewhere.
	Extensions []Extension
	// Unusable describes the objects that may hold a continuation which Extensions lacks.
	Unusable []archive.UnusableObject
	// UnusableCopies is the same for the damaged copies of the registry.
	UnusableCopies []archive.UnusableObject
	// RegistryErr, unless nil, is why the node's longer copy of the registry is not among Extensions.
	RegistryErr error

	chain *chain
	// excludedObjects are those that only a stored record rules out.
	excludedObjects []storage.ExcludedObject
}

// Repair rewrites the records after Start through End, and their rows.
type Repair struct {
	Start, End batch.Anchor
	// Runs are those among them that do not come from their own frames.
	Runs []Run
}

// Run is consecutive records from one source.
type Run struct {
	Source string
	storage.Range

	source *source
	// records is used if source cannot read by position.
	records []entry.Record
}

// Extension is a History that continues a Prefix with the records of objects, or of a node's copy of the registry.
type Extension struct {
	History
	Source string
	// IsRegistryCopy means that a node has followed this history, so that it replaces a contradicting Raft log.
	IsRegistryCopy bool
	// UnsignedCount counts the last records, which no signed head covers.
	UnsignedCount uint64

	objects []storage.Object
	// citedPositions has, for each of objects, the last tombstone that a stub among its added records cites.
	citedPositions []uint64
	batches        []batch.Verified
	// tail, unless nil, follows objects.
	tail *signedTail
	// previous is the extension without tail, or else without the last of objects. Between two objects, it has only Position, ChainHash and previous.
	previous *Extension
}

// SalvagedRecords describes what a store that did not open has set aside.
type SalvagedRecords struct {
	// LastPosition is the last one that an intact frame, row or state file shows to be committed.
	LastPosition uint64
	// Prefix is valid if Err is nil.
	Prefix Prefix
	Err    error
	// AppliedLink and LogLink compare the records with Evidence.Applied and Evidence.Log, at their last common position.
	AppliedLink, LogLink Link
	// HasUnlinkedBackfill means that an unapplied entry has the last position of an unfinished backfill, but not its stored chain hash.
	HasUnlinkedBackfill bool
}

// Link is the result of comparing two chains by their hashes.
type Link int

// LinkUnknown means that damage hides every hash that would decide the comparison.
const (
	LinkUnknown Link = iota
	LinkEqual
	LinkDifferent
)
