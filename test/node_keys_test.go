package test

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestNodeKeyReadsRecordsOnlyFromAnAllowedNetwork(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	cluster.MustRun("", "network", "set", "nl", "127.0.0.1/32")
	directory := filepath.Join(cluster.Directory, "nl", cluster.Nodes[0].Name)
	certificate := testutil.Must(tls.LoadX509KeyPair(filepath.Join(directory, "node.crt"), filepath.Join(directory, "node.key")))
	for method, request := range map[string]string{
		"ReadService/Read":         `{"shard":"nl/rtm","fromPosition":1}`,
		"PeerService/FetchRecords": `{"shard":"nl/rtm","fromPosition":1,"toPosition":1,"treeSize":1}`,
		"PeerService/ProveRecords": `{"shard":"nl/rtm","positions":[1],"treeSize":1}`,
	} {
		for hostNumber, expected := range map[byte]entry.Code{1: "", 2: entry.CodeNetworkNotAllowed} {
			if code := callFromAddress(t, hostNumber, &certificate, cluster.Nodes[0], method, request); code != expected {
				t.Errorf("%s from 127.0.0.%d has the code %q, expected %q", method, hostNumber, code, expected)
			}
		}
	}
}

func TestNodeWithARemovedNodesNameGetsANewKey(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	directory, address := t.TempDir(), testutil.Must(cluster.Ports.AllocateAddress())
	addNode := func() entry.PublicKey {
		return harness.DecodeLine[entry.Node](t, cluster.MustRun("", "node", "add", "nl", "nl-2", "--address", address, "--failure-domain", "d", "--directory", directory)).PublicKey
	}
	removedKey := addNode()
	cluster.MustRun("", "node", "remove", "nl", "nl-2")
	key := addNode()
	if stored := testutil.Must(client.LoadKey(filepath.Join(directory, "node.key"))).GetPublicKey(); key == removedKey || key != stored {
		t.Fatalf("the node has key %s and its file %s, expected one key other than the removed %s", key, stored, removedKey)
	}
	node := entry.Node{Number: 9, Name: "nl-9", Address: testutil.Must(cluster.Ports.AllocateAddress()), FailureDomain: "d", PublicKey: removedKey}
	_, err := cluster.Client.Configure(harness.NewContext(t), "nl", entry.PutNode{Node: node})
	testutil.RequireCode(t, err, entry.CodeInvalidConfiguration)
}

func TestRegistryAdmitsAtMost32Witnesses(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	url := "http://" + testutil.Must(cluster.Ports.AllocateAddress())
	var changes []entry.Change
	for index := range 33 {
		changes = append(changes, entry.PutWitness{Witness: entry.Witness{Name: fmt.Sprint("witness-", index), PublicKey: entry.GenerateSigner().GetPublicKey(), URL: url}})
	}
	testutil.Must(cluster.Client.Configure(harness.NewContext(t), "nl", changes[:32]...))
	_, err := cluster.Client.Configure(harness.NewContext(t), "nl", changes[32])
	testutil.RequireCode(t, err, entry.CodeLimitExceeded)
	testutil.Must(cluster.Client.Configure(harness.NewContext(t), "nl", changes[32], entry.RemoveWitness{Name: "witness-0"}))
}
