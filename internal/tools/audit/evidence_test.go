package audit_test

import (
	"bytes"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func TestUnsignedKeptHeadIsNoEvidenceOfAForkOrTruncation(t *testing.T) {
	log := buildLog(t)
	for _, first := range []uint64{1, 14} {
		for _, size := range []uint64{9, 20, 1000} {
			kept := log.SignHead(10)
			kept.Size = size
			report := runAudit(t, audittest.NewSource(log), audit.Options{FirstPosition: first, KeptHeads: []proof.Head{kept}})
			testutil.RequireCode(t, report.GetError(), entry.CodeInvalidHead)
		}
	}
}

func TestOneFalseConsistencyProofIsNoEvidenceOfAFork(t *testing.T) {
	cluster, source, _ := startCluster(t, time.Minute)
	options := audit.Options{KeptHeads: []proof.Head{cluster.Log.SignHead(3)}, FirstPosition: cluster.Log.AppendCheckpoint()}
	var isAltered atomic.Bool
	cluster.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
		if response, isProof := message.(*api.GetConsistencyProofResponse); isProof && !isAltered.Swap(true) {
			response.Hashes = nil
		}
	}})
	testutil.RequireNoError(t, runAudit(t, source, options).GetError())
}

func TestProofUsesAnotherReplicaIfOneWithholdsContent(t *testing.T) {
	cluster, source, _ := startCluster(t, time.Minute)
	cluster.Log.AppendCheckpoint()
	original := cluster.Log.GetRecord(3).Data
	stub, _ := entry.EraseEvents(cluster.Log.ID, original, func(int, entry.KeyHash) uint64 { return 4 })
	// The client prefers the node that answered last, so one of the iterations starts at the faulty node.
	for _, faulty := range cluster.Nodes {
		cluster.SetBehavior(fakecluster.Behavior{})
		faulty.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			response, _ := message.(*api.GetRecordsResponse)
			for _, record := range response.GetRecords() {
				if bytes.Equal(record.GetEntry(), original) {
					record.Entry = stub
				}
			}
		}})
		for range 10 {
			file, err := audit.BuildProof(t.Context(), source, source.Trust, 3, false)
			if testutil.RequireNoError(t, err); !bytes.Equal(file.Entry.Record.Data, original) {
				t.Fatal("proof lacks the event's content")
			}
		}
	}
}

func TestUnconfirmedHeadShowsNoAbsence(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, run := range map[string]func(*audit.ClusterSource) (any, error){
		"receipt": func(source *audit.ClusterSource) (any, error) {
			return audit.VerifyReceipts(t.Context(), source, source.Trust, []client.Receipt{{Shard: source.Shard, Position: 4}})
		},
		"proof": func(source *audit.ClusterSource) (any, error) {
			return audit.BuildProof(t.Context(), source, source.Trust, 4, false)
		},
		"checkpoint": func(source *audit.ClusterSource) (any, error) {
			return audit.Run(t.Context(), source, audit.Options{FirstPosition: 5})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, source, _ := startCluster(t, time.Minute)
			cluster.Log.AppendCheckpoint()
			cluster.SetBehavior(fakecluster.Behavior{IsIsolated: true, MaxPosition: 3})
			_, err := run(source)
			testutil.RequireCode(t, err, entry.CodeNoQuorum)
		})
	}
}

func TestUnsignedKeptHeadDoesNotFailALaterAudit(t *testing.T) {
	log := buildLog(t)
	damaged := log.SignHead(log.GetPosition())
	damaged.Root[0] ^= 1
	options := audit.Options{ProgressFile: filepath.Join(t.TempDir(), "progress.json"), KeptHeads: []proof.Head{damaged}}
	for range 2 {
		report := runAudit(t, audittest.NewSource(log), options)
		testutil.RequireCode(t, report.GetError(), entry.CodeInvalidHead)
	}
	options.KeptHeads = nil
	report := runAudit(t, audittest.NewSource(log), options)
	testutil.RequireNoError(t, report.GetError())
}

func TestKeptHeadProvesATruncationAfterItsSignersWereReplacedBelowIt(t *testing.T) {
	log := buildLog(t)
	kept, restored := log.GetHead(), log.Fork(15)
	log.Country.Configure(entry.AddReplicaSet{Shard: log.Name, Nodes: []uint16{3}, StartPosition: 16}, entry.EndReplicaSet{Shard: log.Name, EndPosition: 15})
	report := runAudit(t, audittest.NewSource(restored), audit.Options{KeptHeads: []proof.Head{kept}})
	testutil.RequireCode(t, report.GetError(), entry.CodeTruncated)
}
