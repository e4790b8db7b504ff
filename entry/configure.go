package entry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net/netip"
	"regexp"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// Configure changes a country's registry. The changes apply in order, all or none.
type Configure struct {
	Changes []Change
}

// Change is a value of one of these types: PutNode, RemoveNode, AddCA, RemoveCA, PutWitness,
// RemoveWitness, SetNetworks, CreateShard, AddReplicaSet, EndReplicaSet, ExtendReplicaSet, EndorseRegistry,
// FenceReplicaSets, PlanSplit, SetFeatureLevel.
type Change interface{ fields }

// Node describes one node of a country.
type Node struct {
	// Number identifies the node. It starts at 1 and is never reused.
	Number        uint16    `json:"number"`
	Name          string    `json:"name"`
	Address       string    `json:"address"`
	PublicKey     PublicKey `json:"public_key"`
	FailureDomain string    `json:"failure_domain"`
	Draining      bool      `json:"draining,omitempty"`
}

// Witness describes a C2SP witness that cosigns heads.
type Witness struct {
	// Name is the key name in the witness's cosignatures.
	Name      string    `json:"name"`
	PublicKey PublicKey `json:"public_key"`
	// URL is the prefix of the witness's add-checkpoint endpoint.
	URL string `json:"url"`
}

// PutNode adds a node, or updates its address, failure domain and draining flag.
type PutNode struct{ Node }

// RemoveNode removes a node that is in no open replica set.
type RemoveNode struct{ Number uint16 }

// AddCA adds a DER certificate to the authorities that issue node certificates.
type AddCA struct{ Certificate []byte }

// RemoveCA removes a certificate that AddCA added.
type RemoveCA struct{ Certificate []byte }

// PutWitness adds a witness, or replaces the one with the same name.
type PutWitness struct{ Witness }

// RemoveWitness removes a witness.
type RemoveWitness struct{ Name string }

// SetNetworks replaces the networks to which records are served. An empty list allows all.
type SetNetworks struct{ Networks []netip.Prefix }

// CreateShard registers a shard by its encoded genesis entry, with its first replica set.
type CreateShard struct {
	Genesis []byte
	Nodes   []uint16
}

// AddReplicaSet opens a replica set, whose majority may sign heads of size StartPosition and
// above. A registry's genesis adds the registry's own first set, with StartPosition 1.
type AddReplicaSet struct {
	Shard         ShardName
	Nodes         []uint16
	StartPosition uint64
}

// EndReplicaSet closes the shard's set at Index, counted from 0. Its majority may then sign only
// heads of size EndPosition and below.
type EndReplicaSet struct {
	Shard       ShardName
	Index       uint32
	EndPosition uint64
}

// ExtendReplicaSet lowers the start of the shard's open set at Index to StartPosition, for a shard that
// was restored to an earlier position. With the set's own start it changes nothing, and makes its entry
// valid only while that set is open. The sets of a registry keep their starts.
type ExtendReplicaSet struct {
	Shard         ShardName
	Index         uint32
	StartPosition uint64
}

// EndorseRegistry vouches for the registry's own replica sets, as the entries before it define them. A reader
// accepts a registry only from a set that the genesis lists or that is endorsed. It is its entry's only change.
type EndorseRegistry struct {
	// Root is the Merkle root of all entries before this one.
	Root Hash
	// Head is the note in which a replica set's majority signed Root. It is empty if the root keys sign the entry.
	Head []byte
}

// The first byte of each encoded change.
const (
	changePutNode = iota + 1
	changeRemoveNode
	changeAddCA
	changeRemoveCA
	changePutWitness
	changeRemoveWitness
	changeSetNetworks
	changeCreateShard
	changeAddReplicaSet
	changeEndReplicaSet
	changeExtendReplicaSet
	changeEndorseRegistry
	changeSetFeatureLevel
)

const maxNetworks = 1000

// namePattern matches node and witness names: printable ASCII without a space or a plus sign, as
// C2SP key names require.
var namePattern = regexp.MustCompile(`^[!-*,-~]{1,256}$`)

func (c *Configure) appendEncoding(buffer []byte) []byte { return appendChanges(buffer, c.Changes) }

func (c *Configure) validate() error { return validateChanges(c.Changes, 1) }

func appendChanges(buffer []byte, changes []Change) []byte {
	return codec.AppendList(buffer, changes, func(buffer []byte, change Change) []byte {
		return change.appendEncoding(buffer)
	})
}

func readChanges(reader *codec.Reader) []Change {
	return codec.ReadList(reader, MaxChanges, readChange)
}

func validateChanges(changes []Change, minCount int) error {
	for _, change := range changes {
		if err := change.validate(); err != nil {
			return err
		}
	}
	return validateCount("registry change", len(changes), minCount, MaxChanges)
}

func readChange(reader *codec.Reader) Change {
	switch changeType := reader.ReadUint8(); changeType {
	case changePutNode:
		return PutNode{Node{
			Number: reader.ReadUint16(), Name: reader.ReadString(), Address: reader.ReadString(),
			PublicKey: readPublicKey(reader), FailureDomain: reader.ReadString(), Draining: reader.ReadBool(),
		}}
	case changeRemoveNode:
		return RemoveNode{Number: reader.ReadUint16()}
	case changeAddCA:
		return AddCA{Certificate: bytes.Clone(reader.ReadBytes())}
	case changeRemoveCA:
		return RemoveCA{Certificate: bytes.Clone(reader.ReadBytes())}
	case changePutWitness:
		return PutWitness{Witness{Name: reader.ReadString(), PublicKey: readPublicKey(reader), URL: reader.ReadString()}}
	case changeRemoveWitness:
		return RemoveWitness{Name: reader.ReadString()}
	case changeSetNetworks:
		return SetNetworks{Networks: codec.ReadList(reader, maxNetworks, readNetwork)}
	case changeCreateShard:
		return CreateShard{Genesis: bytes.Clone(reader.ReadBytes()), Nodes: readNodeNumbers(reader)}
	case changeAddReplicaSet:
		return AddReplicaSet{Shard: ShardName(reader.ReadString()), Nodes: readNodeNumbers(reader), StartPosition: reader.ReadUvarint()}
	case changeEndReplicaSet:
		return EndReplicaSet{Shard: ShardName(reader.ReadString()), Index: reader.ReadUint32(), EndPosition: reader.ReadUvarint()}
	case changeExtendReplicaSet:
		return ExtendReplicaSet{Shard: ShardName(reader.ReadString()), Index: reader.ReadUint32(), StartPosition: reader.ReadUvarint()}
	case changeEndorseRegistry:
		var change EndorseRegistry
		reader.ReadInto(change.Root[:])
		change.Head = append(change.Head, reader.ReadBytes()...)
		return change
	case changeFenceReplicaSets:
		return FenceReplicaSets{Shard: ShardName(reader.ReadString()), ObservedPosition: reader.ReadUvarint()}
	case changeStartHoldRule:
		return startHoldRule{}
	case changeSetFeatureLevel:
		return SetFeatureLevel{Level: FeatureLevel(reader.ReadUint8())}
	case changePlanSplit:
		return PlanSplit{Port: ShardName(reader.ReadString()), Entry: bytes.Clone(reader.ReadBytes())}
	case changeSetPredecessor:
		return setPredecessor{readHash(reader)}
	case changeProveFacts:
		return proveFacts{}
	default:
		reader.Fail("unknown registry change type %d", changeType)
		return nil
	}
}

func (c PutNode) appendEncoding(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer, changePutNode), c.Number)
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, c.Name), c.Address)
	buffer = codec.AppendBytes(append(buffer, c.PublicKey[:]...), c.FailureDomain)
	return codec.AppendBool(buffer, c.Draining)
}

func (c PutNode) validate() error {
	if c.Number == 0 {
		return newMalformedError("node %.80q has number 0: node numbers start at 1", c.Name)
	}
	return cmp.Or(
		validateName("node name", c.Name),
		validateText("node address", c.Address, MaxTextBytes),
		validateText("failure domain", c.FailureDomain, MaxTextBytes))
}

func (c RemoveNode) appendEncoding(buffer []byte) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, changeRemoveNode), c.Number)
}

func (RemoveNode) validate() error { return nil }

func (c AddCA) appendEncoding(buffer []byte) []byte {
	return codec.AppendBytes(append(buffer, changeAddCA), c.Certificate)
}

func (AddCA) validate() error { return nil }

func (c RemoveCA) appendEncoding(buffer []byte) []byte {
	return codec.AppendBytes(append(buffer, changeRemoveCA), c.Certificate)
}

func (RemoveCA) validate() error { return nil }

func (c PutWitness) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, changePutWitness), c.Name)
	return codec.AppendBytes(append(buffer, c.PublicKey[:]...), c.URL)
}

func (c PutWitness) validate() error {
	return cmp.Or(validateName("witness name", c.Name), validateText("witness URL", c.URL, MaxTextBytes))
}

func (c RemoveWitness) appendEncoding(buffer []byte) []byte {
	return codec.AppendBytes(append(buffer, changeRemoveWitness), c.Name)
}

func (c RemoveWitness) validate() error { return validateName("witness name", c.Name) }

func (c SetNetworks) appendEncoding(buffer []byte) []byte {
	return codec.AppendList(append(buffer, changeSetNetworks), c.Networks, func(buffer []byte, network netip.Prefix) []byte {
		return append(codec.AppendBytes(buffer, network.Addr().AsSlice()), byte(network.Bits()))
	})
}

// readNetwork returns an invalid prefix, which validate refuses, for a wrong address or bit length.
func readNetwork(reader *codec.Reader) netip.Prefix {
	address, _ := netip.AddrFromSlice(reader.ReadBytes())
	return netip.PrefixFrom(address, int(reader.ReadUint8()))
}

func (c SetNetworks) validate() error {
	for i, network := range c.Networks {
		if !network.IsValid() {
			return newMalformedError("network %d is not a valid IPv4 or IPv6 prefix", i)
		}
	}
	return validateCount("network", len(c.Networks), 0, maxNetworks)
}

func (c CreateShard) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, changeCreateShard), c.Genesis)
	return codec.AppendList(buffer, c.Nodes, binary.BigEndian.AppendUint16)
}

func (c CreateShard) validate() error { return validateNodeNumbers(c.Nodes) }

func (c AddReplicaSet) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, changeAddReplicaSet), c.Shard)
	return binary.AppendUvarint(codec.AppendList(buffer, c.Nodes, binary.BigEndian.AppendUint16), c.StartPosition)
}

func (c AddReplicaSet) validate() error {
	return cmp.Or(validateShardName(c.Shard), validateNodeNumbers(c.Nodes))
}

func (c EndReplicaSet) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, changeEndReplicaSet), c.Shard)
	return binary.AppendUvarint(binary.BigEndian.AppendUint32(buffer, c.Index), c.EndPosition)
}

func (c EndReplicaSet) validate() error { return validateShardName(c.Shard) }

func (c ExtendReplicaSet) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, changeExtendReplicaSet), c.Shard)
	return binary.AppendUvarint(binary.BigEndian.AppendUint32(buffer, c.Index), c.StartPosition)
}

func (c ExtendReplicaSet) validate() error { return validateShardName(c.Shard) }

func (c EndorseRegistry) appendEncoding(buffer []byte) []byte {
	return codec.AppendBytes(append(append(buffer, changeEndorseRegistry), c.Root[:]...), c.Head)
}

func (EndorseRegistry) validate() error { return nil }

func readNodeNumbers(reader *codec.Reader) []uint16 {
	return codec.ReadList(reader, MaxReplicas, (*codec.Reader).ReadUint16)
}

func validateNodeNumbers(numbers []uint16) error {
	if !isStrictlyAscending(slices.Sorted(slices.Values(numbers)), cmp.Compare) {
		return newMalformedError("replica set %v lists a node twice", numbers)
	}
	return validateCount("replica", len(numbers), 1, MaxReplicas)
}

func validateName(field, name string) error {
	if !namePattern.MatchString(name) {
		return newMalformedError("%s %.80q is not 1 to %d printable ASCII characters without a space or plus sign", field, name, MaxTextBytes)
	}
	return nil
}
