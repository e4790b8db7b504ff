package restore

import (
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

type successor struct {
	entry.Node
	signer *entry.Signer
}

// replacement continues a registry without its replicas. The root keys sign its entries, and endorse the new replicas that sign its head.
type replacement struct {
	*source
	NewNodes
	ca        *provision.CA
	timestamp int64
	// successors is keyed by the number of the former node.
	successors map[uint16]successor
}

// replaceNodes moves every shard to the successors at its restored position, so that no later head of the former nodes verifies.
func (r *replacement) replaceNodes(shards []Result) error {
	former, log := r.getState(), r.registry.State
	r.timestamp = max(log.GetTimestamp(), time.Now().UnixMicro())
	changes := []entry.Change{entry.AddCA{Certificate: r.ca.Certificate.Raw}}
	for _, certificate := range former.ListCAs() {
		changes = append(changes, entry.RemoveCA{Certificate: certificate})
	}
	if len(r.Topology.Networks) > 0 {
		changes = append(changes, entry.SetNetworks{Networks: r.Topology.Networks})
	}
	// A witness that cosigned a rehearsal's head would refuse the running country's.
	if objectstore.IsReadOnly(r.StoreURL) {
		for _, witness := range former.ListWitnesses() {
			changes = append(changes, entry.RemoveWitness{Name: witness.Name})
		}
	}
	for _, node := range former.ListNodes() {
		changes = append(changes, entry.PutNode{Node: r.successors[node.Number].Node})
	}
	for _, shard := range shards {
		changes = append(changes, r.listMoveChanges(shard.Shard, shard.Position)...)
	}
	changes = append(changes, r.listMoveChanges(former.GetName(), log.GetPosition())...)
	var lostNodes []uint16
	for _, node := range former.ListNodes() {
		changes, lostNodes = append(changes, entry.RemoveNode{Number: node.Number}), append(lostNodes, node.Number)
	}
	r.appendEntry(log.BuildEpoch(log.GetEpochNumber()+1, lostNodes))
	for part := range slices.Chunk(changes, entry.MaxChanges) {
		if err := r.appendChanges(part...); err != nil {
			return err
		}
	}
	if err := r.appendChanges(entry.EndorseRegistry{Root: log.ComputeRoot()}); err != nil {
		return err
	}
	head := proof.Head{Origin: r.registry.Head.Origin, Size: log.GetPosition(), Root: log.ComputeRoot()}
	for _, number := range listNewestSet(former, former.GetName()) {
		head.Signatures = append(head.Signatures, proof.SignHead(head, r.successors[number].signer))
	}
	r.registry.Head = head
	return nil
}

// listMoveChanges ends the open replica sets of a shard at position, and adds the successors of the newest one.
func (r *replacement) listMoveChanges(name entry.ShardName, position uint64) (changes []entry.Change) {
	definition, _ := r.getState().GetShard(name)
	sets := definition.ListOpenSets()
	added := entry.AddReplicaSet{Shard: name, StartPosition: position}
	for _, set := range sets {
		added.StartPosition = max(added.StartPosition, set.StartPosition)
	}
	for _, number := range listNewestSet(r.getState(), name) {
		added.Nodes = append(added.Nodes, r.successors[number].Number)
	}
	for i, set := range sets {
		// A shard has one or two open sets.
		if i == len(sets)-1 {
			changes = append(changes, added)
		}
		changes = append(changes, entry.EndReplicaSet{Shard: name, Index: set.Index, EndPosition: added.StartPosition})
	}
	// The store may have a move's start, but not the shard's records up to it.
	if start := max(position, entry.GenesisPosition); start < added.StartPosition && !name.IsRegistry() {
		changes = append(changes, entry.ExtendReplicaSet{Shard: name, Index: uint32(len(definition.ReplicaSets)), StartPosition: start})
	}
	return changes
}

func listNewestSet(state *verifier.Registry, name entry.ShardName) []uint16 {
	definition, _ := state.GetShard(name)
	sets := definition.ListOpenSets()
	return sets[len(sets)-1].Nodes
}

func (r *replacement) appendChanges(changes ...entry.Change) error {
	log := r.registry.State
	stream, _ := log.GetStream(entry.RootGrant, 0)
	built := entry.Entry{Kind: entry.KindConfigure, Grant: entry.RootGrant, Session: stream.Session, Sequence: stream.LastSequence + 1, Configure: &entry.Configure{Changes: changes}}
	for _, signer := range r.RootSigners {
		built.Sign(log.GetShardID(), signer)
	}
	prepared := &verifier.Prepare(log.GetShardID(), [][]byte{built.Encode()})[0]
	if err := log.Check(prepared, r.timestamp); err != nil {
		return fmt.Errorf("the registry refuses the new nodes under the keys of --root-key-file: %w", err)
	}
	r.appendEntry(prepared)
	return nil
}

func (r *replacement) appendEntry(prepared *verifier.Prepared) {
	builder := batch.NewBuilder(r.registry.State, 1)
	builder.Append(prepared, r.timestamp)
	r.registry.Batches = append(r.registry.Batches, builder.GetBatch())
}
