package simulation

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	peerPageRecordCount = 16
	// withholdingProbability is the share of the peers of a catch-up that replace bodies by stubs.
	withholdingProbability = 0.2
)

// historyPeer is a process's records at the start of a catch-up. It is immutable, so the order of the
// catch-up's goroutines does not affect the run.
type historyPeer struct {
	id      replica.NodeID
	records []verifier.Record
	// lastPosition is the one after which the connection fails.
	lastPosition    uint64
	withholdsBodies bool
}

func (p *process) newCatchUp(snapshot replica.Snapshot) history.CatchUp {
	c, source := p.node.cluster, p.node.cluster.getNode(snapshot.Source)
	catchUp := history.CatchUp{
		Target: proof.Head{Size: snapshot.Point.Position, Root: snapshot.Point.Root}, MaxReplayedRecords: math.MaxUint64, Logger: slog.New(slog.DiscardHandler),
		StoreBatch: func(verified batch.Verified) error {
			for _, record := range verified.GetRecords() {
				c.checker.checkFetchedRecord(p.node, record)
				p.appendRecord(record)
			}
			return nil
		},
	}
	if source.process == nil {
		return catchUp
	}
	honest := historyPeer{id: source.id, records: source.process.records, lastPosition: p.applier.GetPoint().Position}
	for honest.lastPosition < min(snapshot.Point.Position, uint64(len(honest.records))) && !c.drawChance(c.network.faultProbability/4) {
		honest.lastPosition++
	}
	// The root is pseudorandom, and using it leaves the schedule of each seed as it is without this fault.
	if float64(snapshot.Point.Root[0]) < withholdingProbability*math.MaxUint8 {
		faulty := honest
		faulty.withholdsBodies = true
		catchUp.Peers = append(catchUp.Peers, faulty)
	}
	catchUp.Peers = append(catchUp.Peers, honest)
	return catchUp
}

func (h historyPeer) String() string { return fmt.Sprint("node ", h.id) }

func (h historyPeer) buildTree(from, treeSize uint64) (tree proof.Tree, _ error) {
	if from > h.lastPosition || treeSize > uint64(len(h.records)) {
		return tree, entry.Errorf(entry.CodeUnavailable, "no answer for position %d in the tree of size %d", from, treeSize)
	}
	chainHashes := make([]entry.Hash, treeSize)
	for i := range chainHashes {
		chainHashes[i] = h.records[i].ChainHash
	}
	tree.SetLeaves(chainHashes)
	return tree, nil
}

func (h historyPeer) ReadPage(_ context.Context, from, to, treeSize uint64) (page []byte, _ []entry.Hash, _ error) {
	tree, err := h.buildTree(from, treeSize)
	if err != nil {
		return nil, nil, err
	}
	to = min(to, h.lastPosition, from+peerPageRecordCount-1)
	for _, record := range h.records[from-1 : to] {
		if h.withholdsBodies {
			record.Data, _ = entry.EraseEvents(getFixture().id, record.Data, func(int, entry.KeyHash) uint64 { return to })
		}
		page = entry.AppendRecord(page, record.Record)
	}
	path, err := proof.ProveConsistency(to, treeSize, tree.ReadSubtree)
	return page, path, err
}

func (h historyPeer) ProveRecords(_ context.Context, positions []uint64, treeSize uint64) ([]verifier.ProvedRecord, error) {
	position := positions[0]
	tree, err := h.buildTree(position, treeSize)
	if err != nil {
		return nil, err
	}
	path, err := proof.ProveInclusion(position, treeSize, tree.ReadSubtree)
	return []verifier.ProvedRecord{{Record: h.records[position-1].Record, PreviousChainHash: h.records[position-2].ChainHash, InclusionPath: path}}, err
}

// FetchCheckpoint finds none, since the simulated storage cannot backfill.
func (historyPeer) FetchCheckpoint(context.Context, uint64, uint64) ([]byte, error) { return nil, nil }

// checkFetchedRecord checks that a catch-up stores exactly what was applied. No run has a tombstone.
func (k *checker) checkFetchedRecord(n *node, record verifier.Record) {
	if expected := k.chain[record.Position-1]; record.ChainHash != expected.ChainHash || !bytes.Equal(record.Data, expected.Data) {
		n.cluster.failf("lost content: node %d stored a record at position %d that differs from the applied one", n.id, record.Position)
	}
}
