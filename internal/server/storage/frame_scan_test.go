package storage

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// The history has tombstones, rejected records and slots that were erased in place.
func TestRepairRebuildsDamagedRowsFromTheirFrames(t *testing.T) {
	h := newHistory(t, 7).extend(220)
	intact := buildCompactedFiles(t, h)
	for _, hasIndex := range []bool{true, false} {
		for method, damageRows := range map[string]func(rows []byte){
			"first row":        func(rows []byte) { rows[3] ^= 4 },
			"last row":         func(rows []byte) { rows[len(rows)-5] ^= 4 },
			"two distant rows": func(rows []byte) { rows[2*rowBytes] ^= 4; rows[len(rows)-3*rowBytes] ^= 4 },
			"all rows":         func(rows []byte) { clear(rows) },
		} {
			t.Run(fmt.Sprint(method, ",hasIndex=", hasIndex), func(t *testing.T) {
				fileSystem := intact.CrashClone(vfs.CrashCloneCfg{})
				for name, content := range readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory) {
					if strings.HasSuffix(name, fmt.Sprintf("%016d%s", 65, tableSuffix)) {
						damageRows(content[headerBytes:])
						writeFile(fileSystem, name, content)
					}
				}
				if !hasIndex {
					testutil.RequireNoError(t, fileSystem.RemoveAll(testDirectory+"/"+indexDirectory))
				}
				shard := h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))
				damage := testutil.Must(shard.Scrub(t.Context(), allPositions))
				if damage.IsEmpty() {
					t.Fatal("the scrub found no damage")
				}
				testutil.RequireNoError(t, shard.Repair(t.Context(), damage, listSources(shard.GetCurrentLog())...))
				h.checkShard(t, shard)
				if count, expected := countMarkers(fileSystem), countMarkers(intact); count != expected {
					t.Errorf("the files hold %d markers, expected %d", count, expected)
				}
			})
		}
	}
}

// Bytes that replace a part of a segment without rows must cost no other frame, and give no other record.
func FuzzFrameScanner(f *testing.F) {
	f.Add(uint16(100), []byte{0, 0, 0, 0, 0xff, 0xff, 0x7f, 1})
	f.Add(uint16(700), make([]byte, 500))
	f.Fuzz(func(t *testing.T, offset uint16, replacement []byte) {
		const recordCount = 20
		fileSystem, state := vfs.NewMem(), newLogState(testSegmentHeight, Start{})
		files := newLogFiles(localFileStore{fileSystem, "/"}, "shard", entry.Hash{1}, &state)
		source, content := files.getSegment(1), files.codec.encodeHeader(magicRecords, 1, 0)
		buildData := func(position uint64) []byte {
			return append([]byte{entry.FormatVersion}, bytes.Repeat([]byte{byte(position)}, 80)...)
		}
		offsets := []int{len(content)}
		for position := uint64(1); position <= recordCount; position++ {
			content = files.codec.appendFrame(content, &entry.Record{Position: position, Data: buildData(position)}, false, 0)
			offsets = append(offsets, len(content))
		}
		damaged := bytes.Clone(content)
		copy(damaged[int(offset)%len(damaged):], replacement)
		testutil.RequireNoError(t, fileSystem.MkdirAll("/"+files.directory, 0o700))
		writeFile(fileSystem, "/"+source.name+recordsSuffix, bytes.Clone(damaged))
		scanner := testutil.Must(files.newFrameScanner(source))
		for position := uint64(1); position <= recordCount; position++ {
			start, end := offsets[position-1], offsets[position]
			stored := testutil.Must(scanner.readFrame(position))
			if stored == nil && bytes.Equal(damaged[start:end], content[start:end]) || stored != nil && !bytes.Equal(stored.Data, buildData(position)) {
				t.Fatalf("position %d has frame %+v", position, stored)
			}
		}
	})
}
