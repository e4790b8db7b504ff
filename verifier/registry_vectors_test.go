package verifier_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const registryVectorsPath = "../testdata/registry_vectors.json"

type registryVectorFile struct {
	RegistryID entry.Hash       `json:"registry_id"`
	Registries []registryVector `json:"registries"`
}

type registryVector struct {
	Description       string               `json:"description"`
	IsValid           bool                 `json:"valid"`
	TrustedSets       []entry.Hash         `json:"trusted_replica_sets"`
	RejectedPositions []uint64             `json:"rejected_positions"`
	Registry          verifier.RegistryLog `json:"registry"`
}

// registryBuilder moves a registry between replica sets of one node.
type registryBuilder struct {
	*logtest.Country
	// signers is a majority of the newest set.
	signers     []*entry.Signer
	trustedSets []entry.Hash
}

// addSet adds a set of one new node with the key of keyName, and returns the signers of the set before it.
func (b *registryBuilder) addSet(keyName string) []*entry.Signer {
	previous := b.signers
	b.Configure(b.planSet(keyName)...)
	return previous
}

func (b *registryBuilder) planSet(keyName string) []entry.Change {
	number := b.GetRegistry().GetNextNodeNumber()
	node, _ := logtest.NewNode("nl", number, fmt.Sprintf("node%d.invalid:7400", number))
	b.signers = []*entry.Signer{logtest.NewSigner(keyName)}
	node.PublicKey = b.signers[0].GetPublicKey()
	return []entry.Change{entry.PutNode{Node: node}, entry.AddReplicaSet{Shard: b.Registry.Name, Nodes: []uint16{number}, StartPosition: b.Registry.GetPosition()}}
}

func (b *registryBuilder) endSet(index uint32) {
	b.Configure(entry.EndReplicaSet{Shard: b.Registry.Name, Index: index, EndPosition: b.Registry.GetPosition()})
}

// buildEndorsement has no head if there are no signers.
func (b *registryBuilder) buildEndorsement(signers []*entry.Signer) entry.EndorseRegistry {
	head := b.Registry.SignHead(b.Registry.GetPosition(), signers...)
	if len(signers) == 0 {
		return entry.EndorseRegistry{Root: head.Root}
	}
	return entry.EndorseRegistry{Root: head.Root, Head: head.Encode()}
}

func (b *registryBuilder) appendUnchecked(changes ...entry.Change) {
	b.Registry.Admin.AppendUnchecked(newConfigureEntry(changes...))
}

func buildRegistryVectors(t *testing.T) (file registryVectorFile) {
	newBuilder := func() *registryBuilder {
		country := logtest.NewCountryAtLevel(t, entry.FeatureLevelInitial, "nl")
		return &registryBuilder{country, country.NodeSigners[:2], []entry.Hash{}}
	}
	addVector := func(description string, isValid bool, build func(*registryBuilder)) {
		b := newBuilder()
		build(b)
		size := b.Registry.GetPosition()
		vector := registryVector{description, isValid, b.trustedSets, []uint64{}, verifier.RegistryLog{Records: b.Registry.ListRecords(1, size), Head: b.Registry.SignHead(size, b.signers...)}}
		for position := uint64(1); position <= size; position++ {
			if b.Registry.GetVerdict(position).Err != nil {
				vector.RejectedPositions = append(vector.RejectedPositions, position)
			}
		}
		file.RegistryID, file.Registries = b.Registry.ID, append(file.Registries, vector)
	}
	genuine := newBuilder()
	firstSigners := genuine.addSet("second")

	addVector("its first set", true, func(*registryBuilder) {})
	addVector("an open move, signed by the old set", true, func(b *registryBuilder) { b.signers = b.addSet("second") })
	addVector("two endorsed moves", true, func(b *registryBuilder) {
		b.Configure(b.buildEndorsement(b.addSet("second")))
		b.endSet(0)
		b.Configure(b.buildEndorsement(b.addSet("third")))
		b.endSet(1)
	})
	addVector("an endorsed move after an abandoned one", true, func(b *registryBuilder) {
		b.signers = b.addSet("second")
		b.endSet(1)
		b.Configure(b.buildEndorsement(b.addSet("third")))
	})
	addVector("a later set of the first set's keys", true, func(b *registryBuilder) {
		b.signers = b.addSet("second")
		b.endSet(0)
		b.Configure(entry.AddReplicaSet{Shard: b.Registry.Name, Nodes: []uint16{3, 2, 1}, StartPosition: 1})
	})
	addVector("a set that the root keys endorsed", true, func(b *registryBuilder) {
		b.addSet("second")
		b.endSet(0)
		b.Registry.Root.Append(newConfigureEntry(b.buildEndorsement(nil)))
	})
	addVector("a set that a trusted set endorsed", true, func(b *registryBuilder) {
		b.addSet("second")
		b.endSet(0)
		b.trustedSets = b.GetRegistry().ListSetDigests()[1:]
		b.Configure(b.buildEndorsement(b.addSet("third")))
	})
	addVector("a set without an endorsement", false, func(b *registryBuilder) { b.addSet("forger") })
	addVector("a set that endorses itself", false, func(b *registryBuilder) {
		b.addSet("forger")
		b.Configure(b.buildEndorsement(b.signers))
	})
	addVector("a set that an unendorsed set endorsed", false, func(b *registryBuilder) {
		b.addSet("forger")
		b.endSet(0)
		b.Configure(b.buildEndorsement(b.addSet("accomplice")))
	})
	addVector("a set of one node of the first set", false, func(b *registryBuilder) {
		b.Configure(entry.AddReplicaSet{Shard: b.Registry.Name, Nodes: []uint16{1}, StartPosition: 1})
		b.signers = b.signers[:1]
	})
	addVector("a set that a minority endorsed", false, func(b *registryBuilder) { b.appendUnchecked(b.buildEndorsement(b.addSet("forger")[:1])) })
	addVector("a set after an endorsement", false, func(b *registryBuilder) {
		b.Configure(b.buildEndorsement(b.signers))
		b.addSet("forger")
	})
	addVector("a set in the entry of an endorsement", false, func(b *registryBuilder) {
		b.appendUnchecked(append(b.planSet("forger"), b.buildEndorsement(firstSigners))...)
		b.addSet("forger")
	})
	addVector("the endorsement of another branch", false, func(b *registryBuilder) {
		b.addSet("forger")
		b.appendUnchecked(genuine.buildEndorsement(firstSigners))
	})
	addVector("the head of another branch in an endorsement", false, func(b *registryBuilder) {
		b.addSet("forger")
		b.appendUnchecked(entry.EndorseRegistry{Root: b.buildEndorsement(nil).Root, Head: genuine.buildEndorsement(firstSigners).Head})
	})
	addVector("the root keys' endorsement of another branch", false, func(b *registryBuilder) {
		b.addSet("forger")
		b.Registry.Root.AppendUnchecked(newConfigureEntry(genuine.buildEndorsement(nil)))
	})
	addVector("an operator's endorsement without a head", false, func(b *registryBuilder) {
		b.addSet("forger")
		b.appendUnchecked(b.buildEndorsement(nil))
	})
	addVector("the node number of a trusted set under another key", false, func(b *registryBuilder) {
		b.addSet("forger")
		b.trustedSets = genuine.GetRegistry().ListSetDigests()[1:]
	})
	return file
}

func TestRegistryVectorsAreReproduced(t *testing.T) {
	built := append(testutil.Must(json.MarshalIndent(buildRegistryVectors(t), "", " ")), '\n')
	if *shouldWriteVectors {
		testutil.RequireNoError(t, os.WriteFile(registryVectorsPath, built, 0o644))
	}
	if !bytes.Equal(built, testutil.Must(os.ReadFile(registryVectorsPath))) {
		t.Fatalf("%s differs from what the code produces: the format changed", registryVectorsPath)
	}
}

func TestRegistryDoesNotVouchForItself(t *testing.T) {
	var file registryVectorFile
	testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile(registryVectorsPath)), &file))
	for _, vector := range file.Registries {
		_, err := vector.Registry.Verify("nl", verifier.Trust{RegistryIDs: map[string]entry.Hash{"nl": file.RegistryID}, ReplicaSets: vector.TrustedSets})
		isRefused := entry.GetCode(err) == entry.CodeInvalidHead && strings.Contains(err.Error(), "endorsed")
		if vector.IsValid && err != nil || !vector.IsValid && !isRefused {
			t.Errorf("a registry with %s gives %v, expected validity %t", vector.Description, err, vector.IsValid)
		}
	}
}
