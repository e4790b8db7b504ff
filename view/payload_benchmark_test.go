package view

import (
	"crypto/rand"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// BenchmarkStatePart measures the work of an attester for which starting views wait.
func BenchmarkStatePart(b *testing.B) {
	const rowCount = 32 * eventsPerPage
	store := rowstore.New()
	defer store.Clear()
	row := snapshot.Row{Key: make([]byte, 20), State: append(StoredPayload{Data: make([]byte, 700)}.AppendEncoding(make([]byte, 40)), make([]byte, 60)...)}
	for index := range uint32(rowCount) {
		_, _ = rand.Read(row.KeyHash[:])
		if store.StageRow(&row, index/eventsPerPage); store.IsStagingFull() || index == rowCount-1 {
			store.Commit(1)
		}
	}
	definition := &Definition{LocatePayload: func([]byte) (int, uint64) { return 40, 1 }}
	pending := &pendingSnapshot{shard: &shardView{table: table{definition: definition}}, capture: store.StartCapture()}
	for b.Loop() {
		testutil.RequireNoError(b, new(snapshotBuilder).completeManifest(b.Context(), pending, statePart, chunkDiscarder{}))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
}
