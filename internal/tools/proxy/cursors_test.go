package proxy

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestNoPositionOfAnAbandonedHistoryIsResumed(t *testing.T) {
	t.Parallel()
	cluster, directory := fakecluster.Start(t, 1), t.TempDir()
	logClient := cluster.NewClient(cluster.Country.AdminSigner)
	// Each read has a new store, as after a restart.
	beginRead := func(resumedPosition uint64) (func(client.Cursor) error, error) {
		return NewCursorStore(logClient, directory).BeginRead(t.Context(), fakecluster.Shard, resumedPosition, false)
	}
	for range 9 {
		cluster.Log.Admin.AppendEvent("scan", "box", "")
	}
	current := testutil.Must(logClient.GetRecord(t.Context(), fakecluster.Shard, 10))
	// The shard has another entry at position 5, and none at 20.
	for _, abandonedPosition := range []uint64{5, 20} {
		testutil.RequireNoError(t, testutil.Must(beginRead(0))(client.Cursor{Position: abandonedPosition}))
		for range 2 {
			_, err := beginRead(abandonedPosition)
			testutil.RequireCode(t, err, entry.CodeChainMismatch)
			testutil.RequireNoError(t, testutil.Must(beginRead(0))(client.Cursor{Position: current.Position, ChainHash: current.ChainHash}))
		}
		_, err := beginRead(abandonedPosition + 1)
		testutil.RequireNoError(t, err)
	}
}

func TestSubscriptionDoesNotBeginWithoutARecordOfItsDeliveries(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.Start(t, 1)
	logClient := cluster.NewClient(cluster.Country.AdminSigner)
	testutil.Must(logClient.GetShardID(t.Context(), fakecluster.Shard)) // A cancelled load of the registry has either of two codes.
	store := NewCursorStore(logClient, t.TempDir())
	testutil.RequireNoError(t, testutil.Must(store.BeginRead(t.Context(), fakecluster.Shard, 0, true))(client.Cursor{Position: 1}))
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // The latest delivery cannot be checked, as in an outage.
	_, err := store.BeginRead(ctx, fakecluster.Shard, 0, true)
	testutil.RequireCode(t, err, entry.CodeCanceled)
}

func TestBoundedReadIsRecordedAfterAFailedCursorCheck(t *testing.T) {
	t.Parallel()
	cluster, directory := fakecluster.Start(t, 1), t.TempDir()
	logClient := cluster.NewClient(cluster.Country.AdminSigner)
	// Each read has a new store, as after a restart.
	beginRead := func(ctx context.Context, resumedPosition uint64) (func(client.Cursor) error, error) {
		return NewCursorStore(logClient, directory).BeginRead(ctx, fakecluster.Shard, resumedPosition, false)
	}
	getCursor := func(position uint64) client.Cursor {
		return client.Cursor{Position: position, ChainHash: testutil.Must(logClient.GetRecord(t.Context(), fakecluster.Shard, position)).ChainHash}
	}
	for range 9 {
		cluster.Log.Admin.AppendEvent("scan", "box", "")
	}
	outageCtx, cancel := context.WithCancel(t.Context())
	cancel() // No cursor can be checked, as in an outage.
	for _, position := range []uint64{3, 8} {
		for _, isAbandoned := range []bool{false, true} {
			directory = t.TempDir()
			testutil.RequireNoError(t, testutil.Must(beginRead(t.Context(), 0))(getCursor(5)))
			delivered := getCursor(position)
			if isAbandoned {
				delivered.ChainHash[0]++
			}
			testutil.RequireNoError(t, testutil.Must(beginRead(outageCtx, 0))(delivered))
			// A later delivery from the current history must not hide that one.
			testutil.RequireNoError(t, testutil.Must(beginRead(t.Context(), 0))(getCursor(10)))
			if _, err := beginRead(t.Context(), position); isAbandoned {
				testutil.RequireCode(t, err, entry.CodeChainMismatch)
			} else {
				testutil.RequireNoError(t, err)
			}
		}
	}
	// Neither cursor can be checked, so neither may be replaced.
	_, err := beginRead(outageCtx, 0)
	testutil.RequireCode(t, err, entry.CodeCanceled)
}

func TestHistoryThatIsAbandonedBeforeTheFirstBatchIsDetected(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.Start(t, 1)
	logClient := cluster.NewClient(cluster.Country.AdminSigner)
	for range 9 {
		cluster.Log.Admin.AppendEvent("scan", "box", "")
	}
	current := client.Cursor{Position: 10, ChainHash: testutil.Must(logClient.GetRecord(t.Context(), fakecluster.Shard, 10)).ChainHash}
	for _, resumedPosition := range []uint64{5, 0} {
		store := NewCursorStore(logClient, t.TempDir())
		recordDelivery := testutil.Must(store.BeginRead(t.Context(), fakecluster.Shard, resumedPosition, true))
		// From here on the shard lacks the latest delivery, as after a restore.
		testutil.RequireNoError(t, testutil.Must(store.BeginRead(t.Context(), fakecluster.Shard, 0, true))(client.Cursor{Position: 5}))
		err := recordDelivery(current)
		if resumedPosition == 0 {
			testutil.RequireNoError(t, err)
			_, err = store.BeginRead(t.Context(), fakecluster.Shard, 5, true)
		}
		testutil.RequireCode(t, err, entry.CodeChainMismatch)
	}
}

func TestDeliveryIsRecordedBeforeAPowerFailure(t *testing.T) {
	t.Parallel()
	cluster, disk := fakecluster.Start(t, 1), vfs.NewCrashableMem()
	logClient := cluster.NewClient(cluster.Country.AdminSigner)
	store := NewCursorStore(logClient, "/")
	store.fileSystem = disk
	recordDelivery := testutil.Must(store.BeginRead(t.Context(), fakecluster.Shard, 0, true))
	for _, abandonedPosition := range []uint64{5, 20} {
		testutil.RequireNoError(t, recordDelivery(client.Cursor{Position: abandonedPosition}))
		restarted := NewCursorStore(logClient, "/")
		restarted.fileSystem = disk.CrashClone(vfs.CrashCloneCfg{})
		_, err := restarted.BeginRead(t.Context(), fakecluster.Shard, abandonedPosition, true)
		testutil.RequireCode(t, err, entry.CodeChainMismatch)
	}
}

func TestSubscriptionBeginsWhileAnEarlierDeliveryIsEvicted(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.Start(t, 1)
	store := NewCursorStore(cluster.NewClient(cluster.Country.AdminSigner), t.TempDir())
	evicted := client.Cursor{Position: 1, ChainHash: cluster.Log.GetChainHash(1)}
	testutil.RequireNoError(t, testutil.Must(store.BeginRead(t.Context(), fakecluster.Shard, 0, true))(evicted))
	cluster.SetBehavior(fakecluster.Behavior{UnprovablePosition: evicted.Position})
	recordDelivery, err := store.BeginRead(t.Context(), fakecluster.Shard, 0, true)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, recordDelivery(client.Cursor{Position: 20}))
	cluster.SetBehavior(fakecluster.Behavior{})
	_, err = store.BeginRead(t.Context(), fakecluster.Shard, 20, true)
	testutil.RequireCode(t, err, entry.CodeChainMismatch)
}

func TestReadBeginsWhileBothCursorsAreEvicted(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.Start(t, 1)
	store := NewCursorStore(cluster.NewClient(cluster.Country.AdminSigner), t.TempDir())
	evicted := client.Cursor{Position: 1, ChainHash: cluster.Log.GetChainHash(1)}
	// The first read records the primary cursor, and the second the fallback.
	for range 2 {
		testutil.RequireNoError(t, testutil.Must(store.BeginRead(t.Context(), fakecluster.Shard, 0, true))(evicted))
		cluster.SetBehavior(fakecluster.Behavior{UnprovablePosition: evicted.Position})
	}
	testutil.RequireNoError(t, testutil.Must(store.BeginRead(t.Context(), fakecluster.Shard, 0, true))(client.Cursor{Position: 20}))
	// The shard lacks that delivery, as after a restore.
	cluster.SetBehavior(fakecluster.Behavior{})
	_, err := NewCursorStore(store.client, store.directory).BeginRead(t.Context(), fakecluster.Shard, 20, true)
	testutil.RequireCode(t, err, entry.CodeChainMismatch)
}

func TestFirstReadOfAShardIsDeliveredOnAFullDisk(t *testing.T) {
	disk := testutil.MountSmallDisk(t, 1<<20)
	if disk == "" {
		return
	}
	cluster := fakecluster.Start(t, 1)
	store := NewCursorStore(cluster.NewClient(cluster.Country.AdminSigner), disk)
	testutil.RequireNoError(t, store.CreateReserve())
	if os.WriteFile(filepath.Join(disk, "padding"), make([]byte, 2<<20), 0o600) == nil {
		t.Fatal("the padding did not fill the disk")
	}
	recordDelivery := testutil.Must(store.BeginRead(t.Context(), fakecluster.Shard, 0, false))
	for _, position := range []uint64{1, 20} {
		testutil.RequireNoError(t, recordDelivery(client.Cursor{Position: position}))
	}
	// The shard lacks that delivery, as after a restore.
	_, err := NewCursorStore(store.client, disk).BeginRead(t.Context(), fakecluster.Shard, 20, false)
	testutil.RequireCode(t, err, entry.CodeChainMismatch)
}

func TestFirstReadIsDeliveredOnAFullDiskWithoutAReserve(t *testing.T) {
	disk := testutil.MountSmallDisk(t, 1<<20)
	if disk == "" {
		return
	}
	cluster := fakecluster.Start(t, 1)
	store := NewCursorStore(cluster.NewClient(cluster.Country.AdminSigner), disk)
	testutil.FillDisk(t, disk)
	if store.CreateReserve() == nil {
		t.Fatal("the full disk had room for the reserve")
	}
	recordDelivery := testutil.Must(store.BeginRead(t.Context(), fakecluster.Shard, 0, false))
	testutil.ExpectFailure(t, "no reserved cursor file is left", recordDelivery(client.Cursor{Position: 1}))
}
