package storage

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestCrashDuringCreationOrRemovalLeavesNoDamage(t *testing.T) {
	const size = 40
	h, memory := newHistory(t, 3).extend(size), vfs.NewCrashableMem()
	var mutex sync.Mutex
	var images []vfs.FS
	store := openTestStore(t, newTestOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(operation.Path, shardsDirectory+"/") {
			mutex.Lock()
			defer mutex.Unlock()
			for _, unsyncedPercent := range []int{0, 100} {
				images = append(images, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 0))}))
			}
		}
		return nil
	}))))
	testutil.RequireNoError(t, errors.Join(h.syncTo(h.openShard(t, store), size), store.RemoveShard(h.Name), store.Close()))
	for index, image := range images {
		requireIntact := func() {
			for _, report := range testutil.Must(Check(t.Context(), testDirectory, newTestOptions(image), func(int) {})) {
				if !report.IsIntact() {
					t.Errorf("Check reported %q for crash %d of %d, expected no damage", report.StateError, index, len(images))
				}
			}
		}
		requireIntact()
		restarted := openTestStore(t, newTestOptions(image))
		if position := h.openShard(t, restarted).GetPosition(); position != 0 && position != size {
			t.Errorf("the shard opened at position %d after crash %d, expected 0 or %d", position, index, size)
		}
		testutil.RequireNoError(t, restarted.Close())
		requireIntact()
	}
}
