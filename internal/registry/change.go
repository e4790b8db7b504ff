package registry

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// maxOpenSets allows one membership change at a time.
const maxOpenSets = 2

// NewState returns the state that a registry's genesis defines. data is its encoded entry.
func NewState(genesis *entry.Genesis, data []byte) (*State, *entry.Error) {
	initial := &State{
		name:        genesis.Name,
		nodes:       map[uint16]entry.Node{},
		removedKeys: map[uint16]entry.PublicKey{},
		shards:      map[entry.ShardName]ShardDefinition{genesis.Name: newShard(genesis.Name, bytes.Clone(data), entry.GenesisPosition)},
		witnesses:   map[string]entry.Witness{},
	}
	state, err := initial.ApplyChanges(entry.GenesisPosition, genesis.Changes)
	if err != nil {
		return nil, err
	}
	if len(state.shards[genesis.Name].ReplicaSets) == 0 {
		return nil, entry.Errorf(entry.CodeInvalidConfiguration, "genesis of %s does not add the registry's own replica set", genesis.Name)
	}
	state.addEndorsement(nil)
	return state, nil
}

func newShard(name entry.ShardName, genesis []byte, position uint64) ShardDefinition {
	shardID := entry.ComputeShardID(genesis)
	return ShardDefinition{Name: name, ID: shardID, Origin: proof.FormatOrigin(name, shardID), Genesis: genesis, CreatedAt: position}
}

// ApplyChanges returns the state after the changes of the entry at position, or
// CodeInvalidConfiguration if any of them is not valid. It does not check authority: see
// CheckCreators.
func (s *State) ApplyChanges(position uint64, changes []entry.Change) (*State, *entry.Error) {
	next := *s
	next.position = position
	next.nodes, next.removedKeys = maps.Clone(s.nodes), maps.Clone(s.removedKeys)
	next.shards, next.witnesses = maps.Clone(s.shards), maps.Clone(s.witnesses)
	next.certificates = slices.Clone(s.certificates)
	for i, change := range changes {
		// The signed root must cover every set that an endorsement counts.
		if _, isEndorsement := change.(entry.EndorseRegistry); isEndorsement && len(changes) > 1 {
			return nil, entry.Errorf(entry.CodeInvalidConfiguration, "change %d: an endorsement must be its entry's only change", i)
		}
		if err := next.applyChange(change); err != nil {
			return nil, entry.Errorf(entry.CodeInvalidConfiguration, "change %d: %v", i, err)
		}
	}
	next.markRollbacks(changes)
	return &next, nil
}

// markRollbacks sets IsRollback on each set that the applied changes added with the nodes of one that they ended.
func (s *State) markRollbacks(changes []entry.Change) {
	for i := 1; i < len(changes); i++ {
		ending, isEnding := changes[i-1].(entry.EndReplicaSet)
		addition, isAddition := changes[i].(entry.AddReplicaSet)
		if isEnding && isAddition && ending.Shard == addition.Shard {
			sets := s.shards[addition.Shard].ReplicaSets
			newest := &sets[len(sets)-1]
			newest.IsRollback = slices.Equal(newest.Nodes, sets[ending.Index].Nodes)
		}
	}
}

// CheckCreators checks the shards that changes create, which ApplyChanges has accepted. Each must
// have the registry's current roots. Unless issuer is the root keys, its creator must have the
// issuer's key and be no wider than the issuer.
func CheckCreators(changes []entry.Change, roots *entry.Roots, issuer *entry.GrantState) *entry.Error {
	for _, change := range changes {
		creation, isCreation := change.(entry.CreateShard)
		if !isCreation {
			continue
		}
		decoded, err := entry.Decode(creation.Genesis)
		if err != nil {
			return entry.AsError(err)
		}
		genesis := decoded.Genesis
		if !genesis.Roots.IsEqual(roots) {
			return entry.Errorf(entry.CodeInvalidConfiguration, "genesis of %s does not have the registry's current root keys and threshold", genesis.Name)
		}
		if issuer.Position == entry.RootGrant {
			continue
		}
		if genesis.Creator.PublicKey != issuer.PublicKey {
			return entry.Errorf(entry.CodeWrongKey, "creator of %s has key %s, not grant %d's key %s",
				genesis.Name, genesis.Creator.PublicKey, issuer.Position, issuer.PublicKey)
		}
		if err := genesis.Creator.CheckWithin(&issuer.Grant); err != nil {
			return err
		}
	}
	return nil
}

func (s *State) applyChange(change entry.Change) error {
	switch change := change.(type) {
	case entry.PutNode:
		return s.putNode(change.Node)
	case entry.RemoveNode:
		return s.removeNode(change.Number)
	case entry.AddCA:
		if s.findCertificate(change.Certificate) >= 0 {
			return errors.New("the CA certificate is already in the registry")
		}
		s.certificates = append(s.certificates, change.Certificate)
	case entry.RemoveCA:
		index := s.findCertificate(change.Certificate)
		if index < 0 {
			return errors.New("the CA certificate is not in the registry")
		}
		s.certificates = slices.Delete(s.certificates, index, index+1)
	case entry.PutWitness:
		if err := authority.CheckKeys(change.PublicKey); err != nil {
			return err
		}
		s.witnesses[change.Name] = change.Witness
		s.recordMigrationKey(change.Witness)
	case entry.RemoveWitness:
		if _, found := s.witnesses[change.Name]; !found {
			return fmt.Errorf("there is no witness %q", change.Name)
		}
		delete(s.witnesses, change.Name)
	case entry.SetNetworks:
		s.networks = change.Networks
	case entry.CreateShard:
		return s.createShard(change)
	case entry.PlanSplit:
		port, found := s.shards[change.Port]
		if !found {
			return fmt.Errorf("there is no shard %s", change.Port)
		}
		port.PlannedSplit = change.Entry
		s.shards[port.Name] = port
	case entry.AddReplicaSet:
		return s.addReplicaSet(change)
	case entry.EndReplicaSet:
		return s.endReplicaSet(change)
	case entry.ExtendReplicaSet:
		return s.extendReplicaSet(change)
	case entry.FenceReplicaSets:
		return s.fenceReplicaSets(change)
	case entry.EndorseRegistry:
		return s.applyEndorsement(change)
	case entry.SetFeatureLevel:
		return s.setFeatureLevel(change.Level)
	default:
		return fmt.Errorf("type %T is not a registry change", change)
	}
	return nil
}

func (s *State) findCertificate(certificate []byte) int {
	return slices.IndexFunc(s.certificates, func(other []byte) bool { return bytes.Equal(other, certificate) })
}

func (s *State) putNode(node entry.Node) error {
	if _, isRemoved := s.removedKeys[node.Number]; isRemoved {
		return fmt.Errorf("node number %d was removed and cannot be reused: use %d", node.Number, s.GetNextNodeNumber())
	}
	if existing, found := s.nodes[node.Number]; found {
		if existing.Name != node.Name || existing.PublicKey != node.PublicKey {
			return fmt.Errorf("name and key of node %d (%s) cannot change: add a new node", node.Number, existing.Name)
		}
	} else if other, found := s.findNode(func(other entry.Node) bool {
		return other.Name == node.Name || other.PublicKey == node.PublicKey
	}); found {
		return fmt.Errorf("node %s has the name or key of node %d (%s)", node.Name, other.Number, other.Name)
	}
	if err := authority.CheckKeys(node.PublicKey); err != nil {
		return err
	}
	s.nodes[node.Number] = node
	return nil
}

func (s *State) removeNode(number uint16) error {
	node, found := s.nodes[number]
	if !found {
		return fmt.Errorf("there is no node %d", number)
	}
	for _, shard := range s.ListShards() {
		if shard.HasReplicaOn(number) {
			return fmt.Errorf("node %s is in an open replica set of %s: drain it first", node.Name, shard.Name)
		}
	}
	delete(s.nodes, number)
	s.removedKeys[number] = node.PublicKey
	return nil
}

func (s *State) createShard(creation entry.CreateShard) error {
	decoded, err := entry.Decode(creation.Genesis)
	if err != nil {
		return err
	}
	if decoded.Kind != entry.KindGenesis {
		return fmt.Errorf("first entry of a shard is of kind %s, expected genesis", decoded.Kind)
	}
	name := decoded.Genesis.Name
	digest := decoded.ComputeDigest(entry.Hash{})
	if signature := decoded.Signatures[0]; !signature.PublicKey.Verify(digest[:], signature.Value) {
		return fmt.Errorf("genesis of %s has an invalid signature", name)
	}
	if err := authority.CheckGenesis(decoded); err != nil {
		return err
	}
	if name.GetCountry() != s.GetCountry() {
		return fmt.Errorf("shard %s is not in country %s", name, s.GetCountry())
	}
	if _, found := s.shards[name]; found {
		return fmt.Errorf("shard %s already exists", name)
	}
	shard, predecessor := newShard(name, creation.Genesis, s.position), decoded.Genesis.Predecessor
	if shard.Inherits = predecessor != (entry.Hash{}); shard.Inherits && predecessor != s.shards[entry.ShardName(s.GetCountry())].ID {
		return fmt.Errorf("predecessor %s of %s is not the ID of shard %s", predecessor, name, s.GetCountry())
	}
	shard.ProvesFacts = decoded.Genesis.ProvesFacts
	s.shards[name] = shard
	return s.addReplicaSet(entry.AddReplicaSet{Shard: name, Nodes: creation.Nodes, StartPosition: entry.GenesisPosition})
}

func (s *State) addReplicaSet(addition entry.AddReplicaSet) error {
	shard, found := s.shards[addition.Shard]
	if !found {
		return fmt.Errorf("there is no shard %s", addition.Shard)
	}
	for _, number := range addition.Nodes {
		if _, found := s.nodes[number]; !found {
			return fmt.Errorf("there is no node %d", number)
		}
	}
	openSets := shard.ListOpenSets()
	switch {
	case len(openSets) == maxOpenSets:
		return fmt.Errorf("shard %s already has %d open replica sets: end one first", shard.Name, maxOpenSets)
	case len(openSets) == 0 && addition.StartPosition != entry.GenesisPosition:
		return fmt.Errorf("first replica set of %s starts at %d, expected 1", shard.Name, addition.StartPosition)
	case len(openSets) > 0 && addition.StartPosition < openSets[0].StartPosition:
		return fmt.Errorf("replica set of %s starts at %d, before the open set's %d", shard.Name, addition.StartPosition, openSets[0].StartPosition)
	}
	set := ReplicaSet{Index: uint32(len(shard.ReplicaSets)), Nodes: addition.Nodes, StartPosition: addition.StartPosition}
	shard.ReplicaSets = append(slices.Clip(shard.ReplicaSets), set)
	s.shards[shard.Name] = shard
	return nil
}

func (s *State) endReplicaSet(ending entry.EndReplicaSet) error {
	shard := s.shards[ending.Shard]
	openSets := shard.ListOpenSets()
	index := slices.IndexFunc(openSets, func(set ReplicaSet) bool { return set.Index == ending.Index })
	if index < 0 {
		return fmt.Errorf("shard %s has no open replica set %d", ending.Shard, ending.Index)
	}
	if len(openSets) < maxOpenSets {
		return fmt.Errorf("replica set %d is the only open one of %s: add another first", ending.Index, shard.Name)
	}
	// No size may be left without a set: the ending one lasts at least until the other starts.
	if minPosition := max(openSets[index].StartPosition, openSets[1-index].StartPosition-1); ending.EndPosition < minPosition {
		return fmt.Errorf("replica set %d of %s ends at %d, expected at least %d", ending.Index, shard.Name, ending.EndPosition, minPosition)
	}
	shard.ReplicaSets = slices.Clone(shard.ReplicaSets)
	shard.ReplicaSets[ending.Index].EndPosition = ending.EndPosition
	s.shards[shard.Name] = shard
	return nil
}

func (s *State) extendReplicaSet(extension entry.ExtendReplicaSet) error {
	shard := s.shards[extension.Shard]
	if !slices.ContainsFunc(shard.ListOpenSets(), func(set ReplicaSet) bool { return set.Index == extension.Index }) {
		return fmt.Errorf("shard %s has no open replica set %d", extension.Shard, extension.Index)
	}
	minPosition, maxPosition := uint64(entry.GenesisPosition), shard.ReplicaSets[extension.Index].StartPosition
	if shard.Name.IsRegistry() {
		minPosition = maxPosition
	}
	if extension.StartPosition < minPosition || extension.StartPosition > maxPosition {
		return fmt.Errorf("replica set %d of %s would start at %d, expected %d to %d", extension.Index, shard.Name, extension.StartPosition, minPosition, maxPosition)
	}
	shard.ReplicaSets = slices.Clone(shard.ReplicaSets)
	shard.ReplicaSets[extension.Index].StartPosition = extension.StartPosition
	s.shards[shard.Name] = shard
	return nil
}
