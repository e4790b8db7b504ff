package snapshotstore_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/snapshotstore"
)

func TestCheckReportsEachTypeOfDamagedFile(t *testing.T) {
	f := newFixture(t)
	f.upload(f.buildSnapshot("key"), f.attesters[:]...)
	f.attesters[0].EraseKey("key")
	f.compact(f.store)
	for damagedCount, pattern := range []string{"", "eras*", "chunks/*", "manifests/*"} {
		if pattern != "" {
			f.flipBits(pattern, func(content []byte) int { return len(content) / 2 }, 1)
		}
		if paths, err := snapshotstore.Check(t.Context(), f.directory); err != nil || len(paths) != damagedCount {
			t.Fatalf("after damage to %q, Check returned %v and error %v, expected %d files", pattern, paths, err, damagedCount)
		}
	}
}
