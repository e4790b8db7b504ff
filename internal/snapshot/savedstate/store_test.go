package savedstate

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// appendState appends a version of a row of bucket 0. An empty state deletes it.
func appendState(t *testing.T, store *Store, number byte, state string) {
	t.Helper()
	var row *snapshot.Row
	if state != "" {
		row = &snapshot.Row{State: []byte(state)}
	}
	testutil.RequireNoError(t, store.Append(0, Versions{}.AppendRow(entry.KeyHash{0, number}, row, 0)))
}

// reopenStore returns the Store and the states that the next process finds.
func reopenStore(t *testing.T, old *Store) (*Store, map[byte]string, error) {
	store, states := New(old.directory, old.secret), map[byte]string{}
	_, err := store.Open()
	if err == nil {
		var mutex sync.Mutex
		err = store.LoadRows(t.Context(), func(rows []snapshot.Row, _ []uint32) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, row := range rows {
				states[row.KeyHash[1]] = string(row.State)
			}
			return nil
		})
	}
	return store, states, err
}

func requireStates(t *testing.T, old *Store, expected map[byte]string) *Store {
	t.Helper()
	store, states, err := reopenStore(t, old)
	if err != nil || !maps.Equal(states, expected) {
		t.Fatalf("the store has %.40q and error %v, expected %.40q", states, err, expected)
	}
	return store
}

func readAllFiles(store *Store) (content []byte) {
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(store.directory, "*"))) {
		content = append(content, testutil.Must(os.ReadFile(path))...)
	}
	return content
}

func TestKillLeavesTheLastCommit(t *testing.T) {
	store := New(t.TempDir(), []byte("secret"))
	appendState(t, store, 1, "erased")
	appendState(t, store, 2, "kept")
	testutil.RequireNoError(t, store.Commit(nil))
	appendState(t, store, 1, strings.Repeat("erased and uncommitted", 20))
	store = requireStates(t, store, map[byte]string{1: "erased", 2: "kept"})
	appendState(t, store, 1, "")
	testutil.RequireNoError(t, store.Commit(nil))
	store = requireStates(t, store, map[byte]string{2: "kept"})
	if testutil.RequireNoError(t, store.Delete()); len(readAllFiles(store)) != 0 {
		t.Error("content remains after Delete")
	}
}

func TestSizeStaysBoundedWhileARowChanges(t *testing.T) {
	store, state := New(t.TempDir(), []byte("secret")), strings.Repeat("x", FrameSize)
	for round := range 20 {
		appendState(t, store, byte(round%2), state)
		testutil.RequireNoError(t, store.Commit(nil))
		testutil.RequireNoError(t, store.Compact(nil))
		if size := len(readAllFiles(store)); size > 5*len(state) {
			t.Fatalf("two rows of %d bytes take %d bytes", len(state), size)
		}
	}
	requireStates(t, store, map[byte]string{0: state, 1: state})
}

func TestEveryChangeToABucketIsDetected(t *testing.T) {
	store := New(t.TempDir(), []byte("secret"))
	appendState(t, store, 1, "one")
	testutil.RequireNoError(t, store.Commit(nil))
	path := filepath.Join(store.directory, store.Buckets[0].getFileName())
	appendState(t, store, 1, "old")
	uncommitted := testutil.Must(os.ReadFile(path))
	store = requireStates(t, store, map[byte]string{1: "one"})
	appendState(t, store, 1, "new")
	testutil.RequireNoError(t, store.Commit(nil))
	content := testutil.Must(os.ReadFile(path))
	changes := [][]byte{uncommitted, append(bytes.Clone(content[len(content)/2:]), content[:len(content)/2]...)}
	for index := range content {
		changed := bytes.Clone(content)
		changed[index] ^= 1
		changes = append(changes, changed, content[:index])
	}
	for index, changed := range changes {
		testutil.RequireNoError(t, os.WriteFile(path, changed, 0o600))
		if _, states, err := reopenStore(t, store); err == nil {
			t.Fatalf("change %d gave the states %v and no error", index, states)
		}
	}
}

// Yield follows each frame and each deletion, so it is where a kill can leave different files.
func TestKillDuringAnyWriteLeavesACommitWhoseCompactionRemovesOutdatedVersions(t *testing.T) {
	store, committed := New(t.TempDir(), []byte("secret")), map[byte]string{}
	testutil.RequireNoError(t, store.Reset(2*bucketCountFactor*maxBucketBytes))
	// More buckets than Compact rewrites in one commit.
	const rowCount = 20
	saveRows := func(state string) {
		for number := range byte(rowCount) {
			testutil.RequireNoError(t, store.Append(int(number), Versions{}.AppendRow(entry.KeyHash{number, number}, &snapshot.Row{State: []byte(state)}, 0)))
		}
		for number := range byte(rowCount) {
			committed[number] = state
		}
		testutil.RequireNoError(t, store.Commit(nil))
	}
	saveRows("erased")
	store.Yield = func() {
		killed := New(t.TempDir(), store.secret)
		testutil.RequireNoError(t, os.CopyFS(killed.directory, os.DirFS(store.directory)))
		killed = requireStates(t, killed, committed)
		testutil.RequireNoError(t, killed.Compact(nil))
		if requireStates(t, killed, committed); bytes.Contains(readAllFiles(killed), []byte("erased")) != (committed[0] == "erased") {
			t.Fatalf("after a kill and Compact, the files do not match the committed state %q", committed[0])
		}
	}
	// This size makes every bucket due for compaction.
	saveRows(strings.Repeat("k", minWasteBytes+1024))
	testutil.RequireNoError(t, store.Compact(nil))
}

func TestManifestOfAnEarlierReleaseOpensAndANewOneIsRefusedByIt(t *testing.T) {
	store := New(t.TempDir(), []byte("secret"))
	appendState(t, store, 1, "kept")
	testutil.RequireNoError(t, store.Commit(nil))
	path, earlier := filepath.Join(store.directory, manifestName), testutil.Must(store.newAuthenticator(manifestName))
	data := testutil.Must(os.ReadFile(path))
	if isAuthentic(earlier, data) {
		t.Error("an earlier release accepts a manifest whose rows may be stubs")
	}
	testutil.RequireNoError(t, os.WriteFile(path, appendTag(earlier, data[:len(data)-tagSize]), 0o600))
	requireStates(t, store, map[byte]string{1: "kept"})
}
