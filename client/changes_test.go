package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// applyChanges applies the changes after cursor, through the end of the log, to rows.
func (f *fixture) applyChanges(t *testing.T, rows []client.Insert, cursor client.Cursor) ([]client.Insert, client.Cursor, error) {
	for batch, err := range f.client.ReadChanges(t.Context(), f.Log.Name, cursor) {
		if err != nil {
			return rows, cursor, err
		}
		rows = append(rows, batch.Inserts...)
		for _, deletion := range batch.Deletions {
			rows = slices.DeleteFunc(rows, func(row client.Insert) bool {
				return row.KeyHash == deletion.KeyHash && deletion.FirstPosition <= row.Position && row.Position <= deletion.LastPosition &&
					(deletion.Index == client.AnyIndex || deletion.Index == row.Index)
			})
		}
		if cursor = batch.Cursor; cursor.Position == f.Log.GetPosition() {
			break
		}
	}
	return rows, cursor, nil
}

func TestChangesGiveTheEventsThatAreNotErased(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		requireRows := func(rows []client.Insert, cursor client.Cursor, expected string) ([]client.Insert, client.Cursor) {
			t.Helper()
			rows, cursor, err := f.applyChanges(t, rows, cursor)
			actual := ""
			for _, row := range rows {
				actual += fmt.Sprintf("%s=%s ", row.Key, row.Payload)
			}
			if err != nil || actual != expected {
				t.Fatalf("the rows are %q and the error is %v, expected %q", actual, err, expected)
			}
			return rows, cursor
		}
		admin := f.Log.Admin
		admin.AppendEvent("moved", "a", "1")
		admin.Append(entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{entry.NewEvent("moved", []byte("b"), []byte("2")), entry.NewEvent("moved", []byte("b"), []byte("3"))}})
		pairPosition := f.Log.GetPosition()
		rows, cursor := requireRows(nil, client.Cursor{}, "a=1 b=2 b=3 ")

		admin.EraseEvent("b", pairPosition, 0)
		admin.EraseKey("a")
		admin.AppendEvent("moved", "a", "4")
		unauthorized := []entry.Target{{KeyHash: entry.HashKey(f.Log.ID, []byte("b"))}}
		f.scanner.AppendUnchecked(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: unauthorized}})
		requireRows(rows, cursor, "b=3 a=4 ")
		requireRows(nil, client.Cursor{}, "b=3 a=4 ")
		f.Log.Compact()
		requireRows(nil, client.Cursor{}, "b=3 a=4 ")

		cursor.ChainHash[0] ^= 1
		if rows, _, err := f.applyChanges(t, nil, cursor); entry.GetCode(err) != entry.CodeChainMismatch || len(rows) != 0 {
			t.Errorf("a cursor of another history gives %d rows and the error %v, expected none and chain_mismatch", len(rows), err)
		}
	})
}

func TestFaultySourceIsNotReportedAsALostCursor(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 8)
		f.SetBehavior(alterPages(func(page *api.Page) { page.Records[len(page.Records)-1]++ }))
		for _, err := range f.client.ReadChanges(withTimeout(t, shortTimeout), shard, client.Cursor{}) {
			if err == nil || entry.GetCode(err) == entry.CodeChainMismatch {
				t.Fatalf("the error is %v, expected one that does not ask the caller to discard its copy", err)
			}
		}
	})
}
