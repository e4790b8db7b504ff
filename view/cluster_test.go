package view

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// openClusterView opens the trail view over the wire protocols, and counts its alarms.
func openClusterView(t *testing.T, cluster *fakecluster.Cluster, signer *entry.Signer) (v *View, alarmCount *atomic.Int64) {
	alarmCount = &atomic.Int64{}
	v, err := Open(t.Context(), cluster.NewClient(signer), newTrailDefinition(), []entry.ShardName{testShard}, Options{
		Logger: slog.New(slog.DiscardHandler), ReadTimeout: testTimeout, OnAlarm: func(entry.ShardName, *entry.Error) { alarmCount.Add(1) },
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, v.Close()) })
	return v, alarmCount
}

func requireStateAt(t *testing.T, v *View, position uint64, expected string) {
	t.Helper()
	if row, err := v.Get(t.Context(), testShard, []byte("k"), position); err != nil || string(row.State) != expected {
		t.Fatalf("Get = %q, %v; expected %q", row.State, err, expected)
	}
}

func TestRebuildFindsHonestHistoryAmongFalseReplicas(t *testing.T) {
	stubLast := func(cited uint64) func(*logtest.Log, *api.FindRecordsResponse) {
		return func(log *logtest.Log, page *api.FindRecordsResponse) {
			last := page.Records[len(page.Records)-1]
			last.Entry, _ = entry.EraseEvents(log.ID, last.Entry, func(int, entry.KeyHash) uint64 { return cited })
		}
	}
	for name, alter := range map[string]func(*logtest.Log, *api.FindRecordsResponse){
		"altered payload": func(_ *logtest.Log, page *api.FindRecordsResponse) {
			page.Records[1].Entry = bytes.Replace(page.Records[1].Entry, []byte("second"), []byte("SECOND"), 1)
		},
		"altered timestamp":    func(_ *logtest.Log, page *api.FindRecordsResponse) { page.Records[1].Timestamp++ },
		"dropped record":       func(_ *logtest.Log, page *api.FindRecordsResponse) { page.Records = page.Records[:1] },
		"malformed record":     func(_ *logtest.Log, page *api.FindRecordsResponse) { page.Records[1].Entry = nil },
		"endless search":       func(_ *logtest.Log, page *api.FindRecordsResponse) { page.NextPosition = page.Records[0].Position },
		"stub beyond the head": stubLast(1 << 60),
		"stub citing an event": stubLast(6),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fakecluster.Start(t, 3)
			scanner := cluster.Log.AddWriter("scanner", entry.PermissionAppend|entry.PermissionRead)
			erased := scanner.AppendEvent("plain", "k", "first")
			scanner.AppendEvent("plain", "k", "second")
			// The first two histories are false, whichever replicas are asked.
			var historyCount atomic.Int64
			cluster.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
				if page, isSearch := message.(*api.FindRecordsResponse); isSearch && len(page.Records) == 2 && historyCount.Add(1) <= 2 {
					alter(cluster.Log, page)
				}
			}})
			cluster.Log.Admin.EraseEvent("k", erased, 0)
			position := scanner.AppendEvent("plain", "other", "x")
			v, alarmCount := openClusterView(t, cluster, scanner.Signers[0])
			if requireStateAt(t, v, position, "second;"); alarmCount.Load() == 0 {
				t.Error("no alarm was raised")
			}
		})
	}
}

func TestViewStartsAndRebuildsWhileEachReplicaInTurnIsPaused(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	cluster := fakecluster.Start(t, 3)
	admin := cluster.Log.Admin
	admin.AppendEvent("plain", "k", "kept")
	cluster.Nodes[0].SetBehavior(fakecluster.Behavior{IsPaused: true})
	v, _ := openClusterView(t, cluster, admin.Signers[0])
	for _, paused := range cluster.Nodes {
		cluster.SetBehavior(fakecluster.Behavior{})
		paused.SetBehavior(fakecluster.Behavior{IsPaused: true})
		requireStateAt(t, v, admin.EraseEvent("k", admin.AppendEvent("plain", "k", "erased"), 0), "kept;")
	}
}

func TestRunAttesterRefusesKeyThatCannotAttest(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.Start(t, 3)
	for _, signer := range []*entry.Signer{cluster.Log.Admin.Signers[0], cluster.Log.AddWriter("reader", entry.PermissionRead).Signers[0]} {
		err := RunAttester(t.Context(), cluster.NewClient(signer), newTrailDefinition(), []entry.ShardName{testShard}, Options{Logger: slog.New(slog.DiscardHandler)})
		if entry.GetCode(err) != entry.CodePermissionDenied {
			t.Errorf("RunAttester = %v, expected CodePermissionDenied", err)
		}
	}
}
