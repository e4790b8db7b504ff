package archive

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const keyCount = 150

var markerPattern = regexp.MustCompile(`marker-[0-9]+;`)

// model is the log that a run commits, and what readers must get of it. Each entry has at most one event.
type model struct {
	log *logtest.Log
	// tombstones has the first tombstone of each erased position, and keyPositions the entries of each key.
	tombstones   map[uint64]uint64
	keyPositions map[string][]uint64
}

func formatKey(index int) string { return fmt.Sprint("key-", index) }

func newModel(t *testing.T, random *rand.Rand) model {
	m := model{logtest.NewLog(t), map[uint64]uint64{}, map[string][]uint64{}}
	var eventPositions [keyCount][]uint64
	for m.log.GetPosition() < lastPosition {
		index, position := random.IntN(keyCount), m.log.GetPosition()+1
		key := formatKey(index)
		switch choice := random.IntN(100); {
		case choice < 1:
			m.log.AppendCheckpoint()
			continue
		case choice < 4:
			m.log.Admin.EraseKey(key)
			for _, erased := range eventPositions[index] {
				m.tombstones[erased] = position
			}
			eventPositions[index] = nil
		default:
			m.log.Admin.AppendEvent("scan", key, fmt.Sprintf("marker-%d;", position)+strings.Repeat("x", 100))
			eventPositions[index] = append(eventPositions[index], position)
		}
		m.keyPositions[key] = append(m.keyPositions[key], position)
	}
	return m
}

// getVisibleData returns the entry at position as a replica at size must serve it.
func (m model) getVisibleData(position, size uint64) []byte {
	data := m.log.GetRecord(position).Data
	if tombstone := m.tombstones[position]; tombstone != 0 && tombstone <= size {
		data, _ = entry.EraseEvents(m.log.ID, data, func(int, entry.KeyHash) uint64 { return tombstone })
	}
	return data
}

func (m model) getStart(position uint64) storage.Start {
	chain := m.log.Fork(position).CopyVerifier().GetChain()
	return storage.Start{Position: position, ChainHash: chain.GetChainHash(), Frontier: chain.GetFrontier()}
}

// checkRecord fails the test if p gives a wrong record or proof at position. It returns p's error.
func (c *cluster) checkRecord(p *process, position uint64) error {
	size := p.GetPosition()
	record, err := p.GetRecord(position)
	if err != nil {
		return err
	}
	if expected := c.getVisibleData(position, size); !bytes.Equal(record.Data, expected) {
		c.failf("position %d has data %q at size %d, expected %q", position, record.Data, size, expected)
	}
	if c.counts["reads"]++; c.isHealing && position%16 > 0 {
		return nil // The final pass proves a sample.
	}
	inclusionPath, err := p.NewProver(size).ProveInclusion(position)
	if err == nil {
		root := testutil.Must(proof.ComputeRoot(size, c.log.ReadSubtree))
		c.requireNoError("check a proof", proof.CheckInclusion(inclusionPath, position, c.log.GetChainHash(position), size, root))
	}
	return err
}

// checkKey is checkRecord for the positions of a key.
func (c *cluster) checkKey(p *process, key string) error {
	from, to := p.GetFirstPosition(), p.GetPosition()
	expected := slices.DeleteFunc(slices.Clone(c.keyPositions[key]), func(position uint64) bool { return position < from || position > to })
	actual, err := p.FindKey(entry.HashKey(c.log.ID, []byte(key)), from, to, math.MaxInt)
	if err == nil && !slices.Equal(actual, expected) {
		c.failf("key %s has positions %v, expected %v", key, actual, expected)
	}
	return err
}

// checkNothingErasedRemains searches every object and file.
func (c *cluster) checkNothingErasedRemains() {
	for _, name := range c.bucket.listSegmentNames() {
		c.checkObject(name, c.bucket.objects[name], lastPosition)
	}
	for _, n := range c.nodes {
		c.checkFiles(n.disk, storageDirectory+"/shards")
	}
}

// checkObject fails the test if an object has a body that a tombstone up to erasedPosition covers.
func (c *cluster) checkObject(name string, object []byte, erasedPosition uint64) {
	decoder := testutil.Must(zstd.NewReader(bytes.NewReader(object), zstd.WithDecoderConcurrency(1)))
	content, _ := io.ReadAll(decoder) // It fails at the directory.
	if decoder.Close(); !bytes.Contains(content, []byte("scan")) {
		c.failf("object %s does not decompress to events", name)
	}
	c.checkMarkers(name, content, erasedPosition)
}

func (c *cluster) checkFiles(disk vfs.FS, directory string) {
	for _, name := range testutil.Must(disk.List(directory)) {
		if name = path.Join(directory, name); testutil.Must(disk.Stat(name)).IsDir() {
			c.checkFiles(disk, name)
			continue
		}
		file := testutil.Must(disk.Open(name))
		c.checkMarkers(name, testutil.Must(io.ReadAll(file)), lastPosition)
		c.requireNoError("close a file", file.Close())
	}
}

func (c *cluster) checkMarkers(name string, content []byte, erasedPosition uint64) {
	for _, marker := range markerPattern.FindAll(content, -1) {
		var position uint64
		if _, err := fmt.Sscanf(string(marker), "marker-%d;", &position); err != nil || c.tombstones[position] != 0 && c.tombstones[position] <= erasedPosition {
			c.failf("%s holds %s, which position %d erases", name, marker, c.tombstones[position])
		}
	}
}
