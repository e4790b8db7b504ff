package rowstore

import (
	"encoding/binary"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// BenchmarkHashPage is an attester's work on one changed page, without the upload.
func BenchmarkHashPage(b *testing.B) {
	const pageCount, rowsPerPage = 16, 8192
	store, state := New(), make([]byte, 1050)
	defer store.Clear()
	for i := range uint32(pageCount * rowsPerPage) {
		key := binary.BigEndian.AppendUint32(nil, i)
		store.StageRow(&snapshot.Row{KeyHash: entry.HashKey(entry.Hash{}, key), Key: key, State: state[i%700:]}, i/rowsPerPage)
		store.Commit(uint64(i))
	}
	capture := store.StartCapture()
	defer capture.Close()
	for page := uint32(0); b.Loop(); page++ {
		rows, err := capture.ReadPage(page % pageCount)
		if err != nil {
			b.Fatal(err)
		}
		for _, part := range snapshot.SplitRows(rows) {
			snapshot.NewChunk(part)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowsPerPage), "ns/row")
}
