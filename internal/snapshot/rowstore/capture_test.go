package rowstore

import (
	"errors"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/blockpool"
)

func TestReleasedPageIsReadableOnlyWhileUnchanged(t *testing.T) {
	store := New()
	defer store.Clear()
	putState := func(page byte, state string) {
		store.StageRow(&snapshot.Row{KeyHash: entry.KeyHash{page}, State: []byte(state)}, uint32(page))
		store.Commit(1)
	}
	oldState := strings.Repeat("old", blockpool.BlockSize)
	for page := range byte(4) {
		putState(page, oldState)
	}
	capture := store.StartCapture()
	defer capture.Close()
	for page := range uint32(3) {
		capture.ReleasePage(page)
	}
	store.StageDeletion(entry.KeyHash{2})
	putState(1, "new")
	putState(3, "new")
	for page, expected := range []error{nil, ErrPageReleased, ErrPageReleased, nil} {
		rows, err := capture.ReadPage(uint32(page))
		if !errors.Is(err, expected) || err == nil && (len(rows) != 1 || string(rows[0].State) != oldState) {
			t.Errorf("ReadPage(%d) = %d rows, %v; expected the old row or the error %v", page, len(rows), err, expected)
		}
	}
}
