package audit_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// requireProvedPayloads checks the proof of key's history. An erased event has an empty payload.
func requireProvedPayloads(t *testing.T, source *audit.ClusterSource, key string, expected ...string) *verifier.HistoryFile {
	t.Helper()
	file, result, err := audit.BuildHistoryProof(t.Context(), source, [][]byte{[]byte(key)}, false)
	testutil.RequireNoError(t, err)
	var payloads []string
	for _, event := range result.Events {
		payloads = append(payloads, string(event.Entry.Events[event.Index].Payload))
	}
	if !slices.Equal(payloads, expected) {
		t.Fatalf("payloads are %q, expected %q", payloads, expected)
	}
	return file
}

func TestHistoryProofIsCompleteWhileOneReplicaOmitsEventsOrIsPaused(t *testing.T) {
	testutil.SkipIfShort(t)
	cluster, source, _ := startCluster(t, time.Minute)
	expected := []string{"first", "original", "last"}
	for i := range 30 {
		expected = append(expected, fmt.Sprint(i))
		cluster.Log.Admin.AppendEvent("scan", "key", fmt.Sprint(i))
	}
	for _, faulty := range cluster.Nodes {
		for _, behavior := range []fakecluster.Behavior{{OmittedPositions: []uint64{3, 34}}, {IsPaused: true}} {
			faulty.SetBehavior(behavior)
			if file := requireProvedPayloads(t, source, "key", expected...); len(file.Keys[0].Lists) != 2 {
				t.Errorf("file has %d lists, expected 2", len(file.Keys[0].Lists))
			}
		}
		faulty.SetBehavior(fakecluster.Behavior{})
	}
}

func TestHistoryProofHasNoErasedContentAndNoOtherKeys(t *testing.T) {
	cluster, source, _ := startCluster(t, time.Minute)
	admin := cluster.Log.Admin
	shared := admin.AppendEvents(admin.NewEvent("scan", "secret1", "secret"), admin.NewEvent("scan", "own", "kept"),
		admin.NewEvent("scan", "own", "secret"), admin.NewEvent("scan", "secret2", "secret"))
	admin.EraseEvent("own", shared, 2)
	admin.EraseKey("secret2")
	for range 2 {
		for _, record := range requireProvedPayloads(t, source, "own", "kept", "").Records {
			if bytes.Contains(record.Data, []byte("secret")) {
				t.Errorf("record at position %d is %q", record.Position, record.Data)
			}
		}
		cluster.Log.Compact()
	}
}

func TestHistoryProofHasOnlyItsSignersGrantsAndRotations(t *testing.T) {
	cluster, source, _ := startCluster(t, time.Minute)
	log := cluster.Log
	broker := log.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	brokerRotation := broker.Rotate(broker, logtest.NewSigner("new broker"))
	log.Admin.Rotate(log.AddWriter("unrelated", entry.PermissionAppend), logtest.NewSigner("new unrelated"))
	scanner := broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
	scanner.AppendEvent("scan", "own", "before")
	scannerRotation := broker.Rotate(scanner, logtest.NewSigner("new scanner"))
	scanner.AppendEvent("scan", "own", "after")
	log.Root.AppendEvent("scan", "own", "root")
	log.Admin.Revoke(broker)
	log.AppendCheckpoint()
	var positions []uint64
	for _, record := range requireProvedPayloads(t, source, "own", "before", "after", "root").AuthorityRecords {
		positions = append(positions, record.Position)
	}
	if expected := []uint64{1, broker.Grant, brokerRotation, scanner.Grant, scannerRotation}; !slices.Equal(positions, expected) {
		t.Errorf("authority records are at %v, expected %v", positions, expected)
	}
}

func TestHistoryProofHasContentThatOneReplicaWithholds(t *testing.T) {
	cluster, source, _ := startCluster(t, time.Minute)
	for _, citedPosition := range []uint64{2, 4, 1 << 60} {
		var responseCount atomic.Int32
		cluster.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			if response, ok := message.(*api.GetRecordsResponse); ok && response.Records[0].Position == 2 && responseCount.Add(1) <= 2 {
				response.Records[0].Entry, _ = entry.EraseEvents(cluster.Log.ID, response.Records[0].Entry, func(int, entry.KeyHash) uint64 { return citedPosition })
			}
		}})
		requireProvedPayloads(t, source, "key", "first", "original", "last")
	}
}

func TestHistoryProofMovesToTheHeadOfAConcurrentErasure(t *testing.T) {
	cluster, source, _ := startCluster(t, time.Minute)
	eraseOnce := sync.OnceFunc(func() {
		cluster.Log.Admin.EraseEvent("key", 3, 0)
		cluster.Log.Compact()
	})
	cluster.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
		if _, isList := message.(*api.FindPositionsResponse); isList {
			eraseOnce()
		}
	}})
	if file := requireProvedPayloads(t, source, "key", "first", "", "last"); file.Head.Size != 5 {
		t.Errorf("head has size %d, expected the tombstone's position 5", file.Head.Size)
	}
}

func TestEntryProofUsesTheCheckpointThatOneReplicaOmits(t *testing.T) {
	cluster, source, _ := startCluster(t, time.Minute)
	scanner := cluster.Log.AddWriter("scanner", entry.PermissionAppend)
	position := scanner.AppendEvent("scan", "own", "payload")
	cluster.Log.Admin.Revoke(scanner)
	lastWithGrant := cluster.Log.AppendCheckpoint()
	cluster.Log.AppendCheckpoint()
	for i := range 21 {
		cluster.SetBehavior(fakecluster.Behavior{})
		cluster.Nodes[i%3].SetBehavior(fakecluster.Behavior{OmittedPositions: []uint64{lastWithGrant}})
		_, err := audit.BuildProof(t.Context(), source, source.Trust, position, false)
		testutil.RequireNoError(t, err)
	}
}

func TestHistoryProofNamesTheRotatedKeyOfAnIssuer(t *testing.T) {
	cluster, source, _ := startCluster(t, time.Minute)
	broker := cluster.Log.Admin.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	scanner := broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
	newSigner := logtest.NewSigner("new broker")
	cluster.Log.Admin.Rotate(broker, newSigner)
	scanner.AppendEvent("scan", "own", "payload")
	_, result, err := audit.BuildHistoryProof(t.Context(), source, [][]byte{[]byte("own")}, false)
	testutil.RequireNoError(t, err)
	if issuer := result.Events[0].Authority[1]; issuer.PublicKey != newSigner.GetPublicKey() {
		t.Errorf("the issuer is %+v, expected the key %s", issuer, newSigner.GetPublicKey())
	}
}
