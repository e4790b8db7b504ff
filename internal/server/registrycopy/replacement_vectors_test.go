package registrycopy

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const replacementVectorsPath = "../../../testdata/replacement_vectors.json"

var shouldWriteVectors = flag.Bool("write-vectors", false, "rewrite "+replacementVectorsPath)

var replacementCases = []struct {
	Current string `json:"current"`
	Other   string `json:"other"`
	Result  string `json:"result"`
}{
	{"unmoved", "recovered", "replaced"},
	{"unmoved", "recovered_and_moved", "replaced"},
	{"unmoved", "moved", "fork_detected"},
	{"moved", "recovered", "fork_detected"},
	{"moved", "recovered_and_moved", "fork_detected"},
	{"moved", "endorsed_by_roots", "replaced"},
	{"moved", "recovered_after_endorsement", "replaced"},
	{"moved_after_endorsement", "recovered_after_endorsement", "fork_detected"},
	{"moved_with_new_roots", "endorsed_by_roots", "fork_detected"},
}

func endorseWithRoots(log *logtest.Log) *logtest.Log {
	log.Root.Append(entry.Entry{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: []entry.Change{entry.EndorseRegistry{Root: log.GetHead().Root}}}})
	return log
}

// moveRegistry returns a branch of country whose first replica set has ended, while its nodes stay listed.
func moveRegistry(country *logtest.Country) *logtest.Log {
	moved := country.BranchRegistry("successor.invalid:7400")
	moved.Configure(entry.EndReplicaSet{Shard: moved.Registry.Name, EndPosition: 2})
	return endorseWithRoots(moved.Registry)
}

// recoverAndMoveRegistry returns a recovered history whose head only a new set signs, which the first one has endorsed.
func recoverAndMoveRegistry(country logtest.Country) *logtest.Log {
	country.Registry = country.Registry.Recover(1, 1)
	country.Registry.Country = &country
	node, signer := logtest.NewNode("nl", 98, "other.invalid:7400")
	country.Configure(entry.PutNode{Node: node}, entry.AddReplicaSet{Shard: country.Registry.Name, Nodes: []uint16{node.Number}, StartPosition: 2})
	head := country.Registry.GetHead()
	country.Configure(entry.EndorseRegistry{Root: head.Root, Head: head.Encode()})
	country.NodeSigners = []*entry.Signer{signer}
	return country.Registry
}

// moveEndorsedRegistry returns a recovered and endorsed history whose first replica set has ended afterwards.
func moveEndorsedRegistry(country logtest.Country) *logtest.Log {
	country.Registry = endorseWithRoots(country.Registry.Recover(1, 1))
	country.Registry.Country = &country
	node, signer := logtest.NewNode("nl", 98, "other.invalid:7400")
	country.Configure(entry.PutNode{Node: node}, entry.AddReplicaSet{Shard: country.Registry.Name, Nodes: []uint16{node.Number}, StartPosition: 3})
	country.Configure(entry.EndReplicaSet{Shard: country.Registry.Name, EndPosition: 4})
	country.NodeSigners = []*entry.Signer{signer}
	return endorseWithRoots(country.Registry)
}

func TestOnlyTheOpenSetOrTheRootKeysOfACopyReplaceIt(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountryAtLevel(t, entry.FeatureLevelRecordedFacts, "nl")
	histories := map[string]*logtest.Log{
		"unmoved":                     appendCheckpoints(country.Registry.Fork(1), 1),
		"moved":                       moveRegistry(country),
		"moved_with_new_roots":        moveRegistry(country),
		"moved_after_endorsement":     moveEndorsedRegistry(*country),
		"recovered":                   country.Registry.Recover(1, 1),
		"recovered_and_moved":         recoverAndMoveRegistry(*country),
		"endorsed_by_roots":           endorseWithRoots(country.Registry.Recover(1, 1)),
		"recovered_after_endorsement": endorseWithRoots(country.Registry.Recover(1, 1)).Recover(3, 2),
	}
	newRoots := entry.NewRoots(1, logtest.NewSigner("new root").GetPublicKey())
	histories["moved_with_new_roots"].Root.Append(entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: entry.RootGrant, Roots: newRoots}})
	for _, c := range replacementCases {
		t.Run(c.Current+" meets "+c.Other, func(t *testing.T) {
			if current, other := histories[c.Current], histories[c.Other]; c.Result != "replaced" {
				requireFork(t, country, current, other)
			} else if root, err := offerHistories(t, country, current, other); err != nil || root != other.GetHead().Root {
				t.Fatalf("the copy has root %s and error %v, expected root %s", root, err, other.GetHead().Root)
			}
		})
	}

	registries := map[string]verifier.RegistryLog{}
	for name, history := range histories {
		registries[name] = verifier.RegistryLog{Records: history.ListRecords(1, history.GetPosition()), Head: history.GetHead()}
	}
	built := append(testutil.Must(json.MarshalIndent(map[string]any{"registry_id": country.Registry.ID, "registries": registries, "cases": replacementCases}, "", " ")), '\n')
	if *shouldWriteVectors {
		testutil.RequireNoError(t, os.WriteFile(replacementVectorsPath, built, 0o644))
	}
	if !bytes.Equal(built, testutil.Must(os.ReadFile(replacementVectorsPath))) {
		t.Fatalf("%s differs from what the code produces: the format changed", replacementVectorsPath)
	}
}
