package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Input is what Collect reads.
type Input struct {
	NodeName string
	Request  replica.RecoveryRequest
	// Review has the Raft log and the peers' answers, and Applied is the verifier before that log's unapplied entries.
	Review  Review
	Applied *verifier.Verifier
	Store   *storage.ShardStore
	// VerifyHead fails unless a majority of the shard's replicas has signed a head from the object store.
	VerifyHead func(proof.Head) error
	// Registry is the node's present one.
	Registry *registry.State
	NodeEvidence

	// Genesis is the encoded entry that the registry holds.
	Genesis []byte
	Peers   []batch.Copy
	// LiveNodes are this node and those of Peers.
	LiveNodes []replica.NodeID
	// SalvagedPeers are those, not named as lost, that have set aside positions which they have not applied.
	SalvagedPeers []SalvagedPeer
	// ListProposed, unless nil, is the argument of a RepairFromProposals that failed.
	ListProposed ProposalLister
	// Begun, unless nil, is the plan that Apply has begun with. No object that has become readable since then changes it.
	Begun *Plan

	// IsSoleReplica means that no peer will copy the records.
	IsSoleReplica bool
	// MaxReplayedRecords is the lag above which a peer starts from a checkpoint.
	MaxReplayedRecords uint64
}

// NodeEvidence is the part of Input that the node has, and its replica has not.
type NodeEvidence struct {
	// RegistryCopy is nil unless the shard is a registry.
	RegistryCopy *RegistryCopy
	// DamagedCopies are those of the registry, on any node.
	DamagedCopies []DamagedCopy
	// MayLackRegistryEntries means that the shard is not a registry, and that its registry has no leader or has applied records after
	// RegistryEnd, which is the last record of the node's copy.
	MayLackRegistryEntries bool
	RegistryEnd            batch.Anchor
	// IsRegistryRefused is that of the operator's request.
	IsRegistryRefused bool
	// RemovedNodesErr, unless nil, is the refusal for a removed node that still runs with a replica of the shard.
	RemovedNodesErr error
	// MissingStoreErr, unless nil, names a peer that has an object store which this node lacks.
	MissingStoreErr error
	// StoredShards maps each data shard that a node stores to that node's name. It is nil unless the shard is a registry.
	StoredShards map[entry.ShardName]string
}

// Review is the Raft log with all its entries applied, and the peers' answers. [replica.RecoveryReview] implements it.
type Review interface {
	Survey
	GetVerifier() *verifier.Verifier
	ComputeRoot(size uint64) (entry.Hash, error)
	GetUnappliedChainHash(position uint64) (_ entry.Hash, isUnapplied bool)
	ListPeerPositions() []uint64
	FindCommittedPosition() uint64
	// GetCopiedPosition returns the last position at which a peer has the log's root.
	GetCopiedPosition() uint64
}

// SalvagedPeer is another node with a damaged store.
type SalvagedPeer struct {
	NodeName     string
	Records      batch.Copy
	LastPosition uint64
}

// RegistryCopy is the registry that the node follows. No node would follow a shorter one.
type RegistryCopy struct {
	Records batch.Copy
	// Head is zero if the copy is empty.
	Head        proof.Head
	TrustedSets []entry.Hash
}

type collector struct {
	Input
	// sizes are the ascending ones at which every History needs its root.
	sizes      []uint64
	getObjects func() (objectListing, error)
	// salvagedChain is nil unless there are salvaged records that no applied one contradicts.
	salvagedChain *chain
	// ignoresLocalRecords means that Store serves only to read objects.
	ignoresLocalRecords bool
}

// Collect returns the Evidence for Decide. It changes no record, row or state file.
func Collect(ctx context.Context, input Input) (*Evidence, error) {
	c, applied, logged := &collector{Input: input}, input.Applied.GetPosition(), input.Review.GetVerifier()
	c.sizes = append(input.Review.ListPeerPositions(), applied, logged.GetPosition())
	for _, head := range input.Request.Heads {
		c.sizes = append(c.sizes, head.Size)
	}
	c.getObjects = sync.OnceValues(func() (objectListing, error) {
		if input.RegistryCopy != nil {
			return nil, nil
		}
		return listObjects(ctx, input.Store.GetCurrentLog())
	})
	evidence := &Evidence{NodeName: input.NodeName, Survey: input.Review, StoredShards: input.StoredShards, RemovedNodesErr: input.RemovedNodesErr}
	// Decide refers any other node to the one with the most recent log.
	if input.Review.CheckLogRecency() == nil || input.Store.GetSalvagedPosition() > applied {
		evidence.Store, evidence.LaterRegistryErr = c.collectStoreContent(ctx), c.findLaterRegistry(ctx)
	}
	c.sizes = slices.Sorted(slices.Values(append(c.sizes, evidence.Store.listComparedSizes()...)))
	evidence.Applied = c.buildLoggedHistory(input.Applied)
	if input.Store.GetSalvagedPosition() > applied {
		evidence.Salvaged = c.collectSalvagedRecords(ctx)
		if end := input.Store.ReadRetainedEnd(); end.Position > applied && end.Position <= logged.GetPosition() {
			chainHash, _ := input.Review.GetUnappliedChainHash(end.Position)
			evidence.Salvaged.HasUnlinkedBackfill = chainHash != end.ChainHash
		}
	}
	if err := c.collectCurrentRecords(ctx, evidence); err != nil {
		return nil, err
	}
	prefixes := []Prefix{evidence.Current}
	if evidence.Salvaged != nil {
		prefixes = append(prefixes, evidence.Salvaged.Prefix)
	}
	for _, prefix := range prefixes {
		c.sizes = append(c.sizes, prefix.Position)
		for _, extension := range prefix.Extensions {
			c.sizes = append(c.sizes, extension.Position)
		}
	}
	evidence.Log, evidence.CommittedPosition = c.buildLoggedHistory(logged), input.Review.FindCommittedPosition()
	for _, peer := range input.SalvagedPeers {
		if position := min(peer.LastPosition, logged.GetPosition()); position > applied && !c.hasLoggedRecord(ctx, peer.Records, position) {
			evidence.UnlinkedPeers = append(evidence.UnlinkedPeers, peer.NodeName)
		}
	}
	return evidence, ctx.Err()
}

func (c *collector) getLoggedChainHash(position uint64) (entry.Hash, error) {
	if chainHash, isUnapplied := c.Review.GetUnappliedChainHash(position); isUnapplied {
		return chainHash, nil
	}
	return c.Store.GetChainHash(position)
}

// hasLoggedRecord reports whether copied has the entry and timestamp that the Raft log gives position.
func (c *collector) hasLoggedRecord(ctx context.Context, copied batch.Copy, position uint64) bool {
	records, fetchErr := newPageReader(copied).FetchRecords(ctx, position, position)
	previous, previousErr := c.getLoggedChainHash(position - 1)
	expected, err := c.getLoggedChainHash(position)
	return errors.Join(fetchErr, previousErr, err) == nil && c.Store.GetCurrentLog().NewFrameReader().ComputeChainHash(previous, &records[0]) == expected
}

// buildLoggedHistory returns the History of state, which is on the chain of the Raft log.
func (c *collector) buildLoggedHistory(state *verifier.Verifier) History {
	roots := map[uint64]entry.Hash{}
	for _, size := range c.sizes {
		if size < state.GetPosition() {
			if root, err := c.Review.ComputeRoot(size); err == nil {
				roots[size] = root
			}
		}
	}
	return newHistory(state, roots)
}

// collectCurrentRecords sets evidence.Current. It reads the applied records only if no peer has them all.
func (c *collector) collectCurrentRecords(ctx context.Context, evidence *Evidence) (err error) {
	log, applied := c.Store.GetCurrentLog(), batch.Anchor{Position: evidence.Applied.Position, ChainHash: evidence.Applied.ChainHash}
	evidence.Current = Prefix{History: evidence.Applied, chain: newChain(log, applied, nil)}
	if isMostRecent := c.Review.CheckLogRecency() == nil; !isMostRecent {
		return nil
	}
	evidence.Current.Gap = c.findGap(ctx, log)
	var damagedPosition uint64
	if c.Store.GetFirstPosition() == entry.GenesisPosition && !c.IsSoleReplica {
		if damagedPosition, err = log.FindDamage(ctx, c.Review.GetCopiedPosition()+1); err != nil {
			return err
		}
	}
	if damagedPosition != 0 && damagedPosition <= applied.Position {
		if evidence.Current, err = c.findPrefix(ctx, c.newChain(log, c.Store.GetSalvagedLog(), applied)); err != nil {
			return err
		}
		evidence.CanSkipDamage = evidence.Current.Position < applied.Position && c.canPeersStartFromCheckpoint(ctx, log)
	}
	c.addExtensions(ctx, &evidence.Current)
	return nil
}

// canPeersStartFromCheckpoint reports whether an empty replica would skip to the last checkpoint, and can copy the records from there on.
func (c *collector) canPeersStartFromCheckpoint(ctx context.Context, log *storage.StoredLog) bool {
	checkpoint := c.Applied.GetLastCheckpointPosition()
	if c.Applied.GetPosition() <= c.MaxReplayedRecords && c.Store.GetEvictedPosition() == 0 {
		return false
	}
	if _, err := c.Store.GetCheckpoint(checkpoint); err != nil {
		return false
	}
	damagedPosition, err := log.FindDamage(ctx, checkpoint)
	return damagedPosition == 0 && err == nil
}

func (c *collector) collectSalvagedRecords(ctx context.Context) *SalvagedRecords {
	salvaged, log := &SalvagedRecords{LastPosition: c.Store.GetSalvagedPosition()}, c.Store.GetSalvagedLog()
	if log == nil {
		// The records of an unfinished backfill do not reach back to the genesis, so their prefix is empty.
		salvaged.Prefix.History = newHistory(verifier.New(c.Store.GetShardID()), map[uint64]entry.Hash{})
		salvaged.AppliedLink, salvaged.LogLink = LinkEqual, LinkEqual
		return salvaged
	}
	local := c.newChain(log, c.Store.GetCurrentLog(), batch.Anchor{Position: log.GetLocalRange().To})
	compareThrough := func(position uint64) Link {
		position = min(position, local.last.Position)
		chainHash, err := c.getLoggedChainHash(position)
		if err != nil {
			return LinkUnknown
		}
		return local.compareAt(ctx, batch.Anchor{Position: position, ChainHash: chainHash})
	}
	salvaged.AppliedLink, salvaged.LogLink = compareThrough(c.Applied.GetPosition()), compareThrough(c.Review.GetVerifier().GetPosition())
	if salvaged.AppliedLink != LinkDifferent {
		c.salvagedChain = local
	}
	salvaged.Prefix, salvaged.Err = c.findPrefix(ctx, local)
	if size := min(c.Review.GetVerifier().GetPosition(), local.last.Position); salvaged.LogLink == LinkUnknown {
		// The frames after the last stored chain hash still give a root.
		if root, err := c.Review.ComputeRoot(size); err == nil {
			salvaged.LogLink = compareHashes(salvaged.Prefix.Roots[size], root)
		}
	}
	if salvaged.Err == nil && c.Review.CheckRestoredRecency(salvaged.Prefix.Position) == nil {
		c.addExtensions(ctx, &salvaged.Prefix)
	}
	return salvaged
}

// newChain returns the chain of log with all sources. otherLog, which may be nil, is one of them.
func (c *collector) newChain(log, otherLog *storage.StoredLog, last batch.Anchor) (created *chain) {
	copies := slices.Clone(c.Peers)
	if c.RegistryCopy != nil {
		copies = append(copies, c.RegistryCopy.Records)
	}
	if otherLog != nil {
		copies = append(copies, otherLog)
	}
	// The signer source is first, because a peer without the records fails several requests for each one whose key is lost.
	signers := log.NewSignerFinder()
	sources := []*source{newSignerSource(signers)}
	for _, copied := range copies {
		sources = append(sources, newCopySource(log, copied))
	}
	objects, _ := c.getObjects() // addExtensions reports a failure.
	sources = slices.Concat(sources, listObjectSources(log, objects), listGenesisSources(log, c.Genesis))
	if c.ListProposed != nil {
		created = newChainWithProposals(c.Store, log, last, sources, c.ListProposed)
	} else {
		created = newChain(log, last, sources)
	}
	created.signers = signers
	return created
}

func (c *collector) findPrefix(ctx context.Context, local *chain) (prefix Prefix, err error) {
	start := batch.Anchor{Position: local.log.GetLocalRange().From - 1}
	if start.ChainHash, err = local.log.GetChainHash(start.Position); err != nil {
		// The last evicted segment's reference is damaged.
		first, _ := local.readFrame(start.Position + 1)
		if !first.IsServed {
			return prefix, err
		}
		start = batch.Anchor{Position: first.Position, ChainHash: first.RowHash}
	}
	end, repairs, err := local.walk(ctx, start, false)
	if err != nil {
		return prefix, err
	}
	last := end.selfContained
	if end.ChainHash == local.last.ChainHash {
		last = end.Anchor // The stubs of applied records may cite tombstones in the Raft log.
	}
	prefix = Prefix{Repairs: clipRepairs(repairs, last), chain: local}
	if end.Position < local.last.Position {
		prefix.DamagedPosition = end.Position + 1
	}
	prefix.History, err = replayHistory(ctx, c.Store, newRepairedSource(local.log, repairs), last, c.sizes)
	return prefix, err
}

// clipRepairs returns the parts of repairs through last.
func clipRepairs(repairs []Repair, last batch.Anchor) (clipped []Repair) {
	for _, repair := range repairs {
		if repair.Start.Position >= last.Position {
			break
		}
		if repair.End.Position > last.Position {
			repair.End, repair.Runs = last, slices.DeleteFunc(slices.Clone(repair.Runs), func(run Run) bool { return run.From > last.Position })
			for i := range repair.Runs {
				repair.Runs[i].To = min(repair.Runs[i].To, last.Position)
			}
		}
		clipped = append(clipped, repair)
	}
	return clipped
}

func (c *collector) addExtensions(ctx context.Context, prefix *Prefix) {
	if c.RegistryCopy == nil {
		prefix.Extensions, prefix.Unusable = c.findStoreExtensions(ctx, prefix)
	} else if size := c.RegistryCopy.Head.Size; size > prefix.Position {
		if extension, err := c.extendByRegistryCopy(ctx, prefix.History); err != nil {
			prefix.RegistryErr = fmt.Errorf("continue the replica of %s from the node's copy of size %d: %w", c.Request.Shard, size, err)
		} else {
			prefix.Extensions = []Extension{extension}
		}
	}
	if c.RegistryCopy != nil && prefix.RegistryErr == nil {
		c.addDamagedCopies(ctx, prefix)
	}
}

func (c *collector) extendByRegistryCopy(ctx context.Context, base History) (Extension, error) {
	state, err := cloneVerifier(base.state)
	if err != nil {
		return Extension{}, err
	}
	copied, start := c.RegistryCopy, state.GetChain()
	reader := batch.Reader{ShardID: state.GetShardID(), Source: (&batch.Copies{Head: copied.Head, List: []batch.Copy{copied.Records}}).ReadPage}
	batches, err := reader.ReadRegistry(ctx, state, copied.Head, copied.TrustedSets)
	if err != nil {
		return Extension{}, err
	}
	roots, frontier := maps.Clone(base.Roots), start.GetFrontier()
	for _, verified := range batches {
		c.addRoots(roots, &frontier, verified)
	}
	return Extension{History: newHistory(state, roots), Source: "the node's copy of the registry", IsRegistryCopy: true, batches: batches}, nil
}

// addRoots extends frontier by verified, and adds its roots at c.sizes to roots.
func (c *collector) addRoots(roots map[uint64]entry.Hash, frontier *proof.Frontier, verified batch.Verified) {
	for _, record := range verified.GetRecords() {
		frontier.Append(record.ChainHash)
		if _, isNeeded := slices.BinarySearch(c.sizes, record.Position); isNeeded {
			roots[record.Position] = frontier.ComputeRoot()
		}
	}
}
