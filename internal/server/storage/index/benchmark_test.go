package index

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// BenchmarkLayouts compares packed runs with the two layouts that have one Pebble
// key per posting. Run it with a fixed count, such as -benchtime 5000000x.
func BenchmarkLayouts(b *testing.B) {
	const batchRecordCount = 1 << 15
	layouts := []struct {
		name  string
		write func(x *Index, first uint64, postings *Postings) error
	}{
		{"batches", writeKeyBatch},
		{"ingested-tables", ingestTable},
		{"packed-runs", func(x *Index, first uint64, postings *Postings) error {
			x.Add(first, first+batchRecordCount-1, postings)
			return x.Sync()
		}},
	}
	for _, layout := range layouts {
		b.Run(layout.name, func(b *testing.B) {
			database, random := openTestDatabase(b, vfs.Default, b.TempDir()), rand.New(rand.NewPCG(1, 2))
			x, err := database.OpenIndex(1, 0, 0)
			testutil.RequireNoError(b, err)
			var postings Postings
			var sequences [2000]uint64
			start := testutil.GetCPUTime()
			for first := uint64(1); first <= uint64(b.N); first += batchRecordCount {
				postings.Reset()
				for position := first; position < first+batchRecordCount; position++ {
					key, writer := rand.NewPCG(random.Uint64N(uint64(b.N)/10+1), 0), random.IntN(len(sequences))
					sequences[writer]++
					postings.Add(TableKey, Term{key.Uint64(), key.Uint64()}, position)
					postings.Add(TableSequence, Term{uint64(writer) << 8, sequences[writer]}, position)
				}
				testutil.RequireNoError(b, layout.write(x, first, &postings))
			}
			x.background.Wait()
			b.ReportMetric(float64(testutil.GetCPUTime()-start)/float64(b.N), "cpu-ns/record")
			testutil.RequireNoError(b, x.Close())
		})
	}
}

func visitSortedKeys(postings *Postings, visit func(key []byte) error) error {
	key := make([]byte, 1, 1+postingKeyBytes)
	for table := range postings {
		key[0] = byte(table)
		for _, posting := range sortPostings(postings[table]) {
			if err := visit(appendPostingKey(key, posting)); err != nil {
				return err
			}
		}
	}
	return nil
}

func writeKeyBatch(x *Index, _ uint64, postings *Postings) error {
	batch := x.database.pebble.NewBatch()
	defer batch.Close() //nolint:errcheck // Only releases memory.
	if err := visitSortedKeys(postings, func(key []byte) error { return batch.Set(key, nil, nil) }); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

func ingestTable(x *Index, first uint64, postings *Postings) error {
	path := filepath.Join(x.database.directory, fmt.Sprint("ingest-", first))
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file),
		sstable.WriterOptions{TableFormat: x.database.pebble.TableFormat(), Compression: sstable.NoCompression})
	if err := visitSortedKeys(postings, func(key []byte) error { return writer.Set(key, nil) }); err != nil {
		return err
	}
	if err := writer.Close(); err != nil {
		return err
	}
	return x.database.pebble.Ingest(context.Background(), []string{path})
}
