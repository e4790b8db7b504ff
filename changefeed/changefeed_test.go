package changefeed

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// tableCopy is what a user of the feed stores.
type tableCopy struct {
	rows   []Insert
	cursor Cursor
}

// applyBatches reads with a new client until the cursor has reached position.
func (c *tableCopy) applyBatches(t *testing.T, cluster *fakecluster.Cluster, position uint64) error {
	for batch, err := range ReadBatches(t.Context(), cluster.NewClient(cluster.Log.Admin.Signers[0]), cluster.Log.Name, c.cursor) {
		if err != nil {
			return err
		}
		c.rows = append(c.rows, batch.Inserts...)
		for _, deletion := range batch.Deletions {
			c.rows = slices.DeleteFunc(c.rows, func(row Insert) bool {
				return row.KeyHash == deletion.KeyHash && deletion.FirstPosition <= row.Position && row.Position <= deletion.LastPosition &&
					(deletion.Index == AnyIndex || deletion.Index == row.Index)
			})
		}
		if c.cursor = batch.Cursor; c.cursor.Last.Position >= position {
			break
		}
	}
	return nil
}

func TestCopyHasTheEventsThatAreNotErased(t *testing.T) {
	type modelEvent struct {
		key      string
		position uint64
		index    int
	}
	for seed := range 20 {
		testutil.RunBubble(t, func(t *testing.T) {
			cluster := fakecluster.StartInVirtualTime(t, 3)
			admin, scanner := cluster.Log.Admin, cluster.Log.AddWriter("scanner", entry.PermissionAppend)
			var expected []modelEvent
			var resumed tableCopy
			for _, draw := range rapid.SliceOfN(rapid.IntRange(0, 1<<20), 30, 30).Example(seed) {
				switch key := fmt.Sprint("k", draw/8%3); {
				case draw%8 == 0 && draw/8%2 == 0:
					bound := max(cluster.Log.GetPosition(), 4) - 3
					admin.EraseThrough(key, bound, draw/16%2 == 0)
					expected = slices.DeleteFunc(expected, func(event modelEvent) bool { return event.key == key && event.position <= bound })
				case draw%8 == 0:
					admin.EraseKey(key)
					expected = slices.DeleteFunc(expected, func(event modelEvent) bool { return event.key == key })
				case draw%8 == 1 && len(expected) > 0:
					index := draw / 8 % len(expected)
					admin.EraseEvent(expected[index].key, expected[index].position, expected[index].index)
					expected = slices.Delete(expected, index, index+1)
				case draw%8 == 2:
					cluster.Log.Compact()
				case draw%8 == 3:
					scanner.AppendUnchecked(entry.NewTombstones([]entry.Target{{KeyHash: entry.HashKey(cluster.Log.ID, []byte(key))}})[0])
					testutil.RequireNoError(t, resumed.applyBatches(t, cluster, cluster.Log.GetPosition()))
				default:
					position := admin.AppendEvents(admin.NewEvent("moved", key, "first"), admin.NewEvent("moved", key, "second"))
					expected = append(expected, modelEvent{key, position, 0}, modelEvent{key, position, 1})
				}
			}
			admin.EraseKey("unused")
			for name, table := range map[string]*tableCopy{"resumed": &resumed, "new": {}} {
				testutil.RequireNoError(t, table.applyBatches(t, cluster, cluster.Log.GetPosition()))
				var actual []modelEvent
				for _, row := range table.rows {
					actual = append(actual, modelEvent{string(row.Key), row.Position, row.Index})
				}
				if !slices.Equal(actual, expected) {
					t.Errorf("seed %d: the %s copy has %v, expected %v", seed, name, actual, expected)
				}
			}
		})
	}
}

func TestCursorIsRefusedAfterTheLossOfAnErasureThatItDependsOn(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		cluster := fakecluster.StartInVirtualTime(t, 3)
		admin := cluster.Log.Admin
		position := admin.AppendEvent("moved", "person", "name")
		admin.AppendEvent("moved", "other", "kept")
		backup := cluster.Log.Fork(cluster.Log.GetPosition())
		tombstone := admin.EraseKey("person")
		cluster.Log.Compact()
		// Each entry is then a batch of its own.
		cluster.SetBehavior(fakecluster.Behavior{PageSize: 1, MaxPageCount: 1})
		var table tableCopy
		testutil.RequireNoError(t, table.applyBatches(t, cluster, position))
		if table.cursor.Erasure.Position != tombstone {
			t.Fatalf("the cursor is %v, expected one with the erasure at %d", table.cursor, tombstone)
		}
		cluster.SetBehavior(fakecluster.Behavior{Log: backup})
		if err := table.applyBatches(t, cluster, backup.GetPosition()); entry.GetCode(err) != entry.CodeChainMismatch {
			t.Errorf("the read of the restored shard gave %v, expected %s", err, entry.CodeChainMismatch)
		}
	})
}
