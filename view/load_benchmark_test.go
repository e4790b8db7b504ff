package view

import (
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// BenchmarkLoadChunks measures the part of a restore that follows the checks, without an index.
func BenchmarkLoadChunks(b *testing.B) {
	const chunkCount, rowsPerChunk = 1024, 1024
	chunks, state := make([]snapshot.Chunk, chunkCount), make([]byte, 1050)
	for number := range uint32(chunkCount * rowsPerChunk) {
		key, chunk := binary.BigEndian.AppendUint32(nil, number), &chunks[number/rowsPerChunk]
		chunk.Rows = append(chunk.Rows, snapshot.Row{KeyHash: entry.HashKey(entry.Hash{}, key), Key: key, State: state[number%700:]})
	}
	loaded := &table{definition: &Definition{}, store: rowstore.New(), onCommit: func(uint64) {}, writer: make(writerToken, 1)}
	for b.Loop() {
		var group errgroup.Group
		group.SetLimit(maxConcurrentChunks)
		for index := range chunks {
			group.Go(func() error {
				return loaded.loadRows(chunks[index].Rows, slices.Repeat([]uint32{uint32(index * rowsPerChunk / eventsPerPage)}, rowsPerChunk))
			})
		}
		testutil.RequireNoError(b, group.Wait())
		b.StopTimer()
		loaded.store.Clear()
		b.StartTimer()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*chunkCount*rowsPerChunk), "ns/row")
}
