package recovery

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// movedShard has stored records, and a replica set that the stored registry lacks.
type movedShard struct {
	owner, registryOwner *archivingNode
	// onWait is called whenever owner has found the stored registry behind.
	onWait func()
}

func startMovedShard(t *testing.T, storedPosition uint64) *movedShard {
	history, bucket := appendEventsThrough(logtest.NewLog(t), storedPosition), uploadHistories(t)
	registry := history.Country.Registry
	s := &movedShard{registryOwner: startArchivingNode(t, registry, bucket)}
	s.storeRegistry(t)
	s.owner = startArchivingNodeWithRegistry(t, history, bucket, &archive.Registry{
		Name: registry.Name, ID: registry.ID, GetPosition: func() uint64 { return history.Country.GetRegistry().GetPosition() },
		GetChainHash: func(position uint64) (entry.Hash, error) { return registry.GetChainHash(position), nil },
		GetHead:      func() (uint64, []byte) { return 0, nil }, // The node withholds its copy, so only registryOwner uploads it.
		FindUploaders: func() *archive.UploaderGroup {
			s.onWait()
			return nil
		},
	})
	s.owner.storeThrough(storedPosition)
	testutil.RequireNoError(t, s.owner.uploader.UploadThrough(t.Context(), storedPosition))

	node, signer := logtest.NewNode("nl", 98, "other.invalid:7400")
	history.Country.Configure(entry.PutNode{Node: node}, entry.AddReplicaSet{Shard: history.Name, Nodes: []uint16{node.Number}, StartPosition: storedPosition})
	history.Country.NodeSigners = []*entry.Signer{signer}
	return s
}

func (s *movedShard) storeRegistry(t *testing.T) {
	n := s.registryOwner
	position := n.history.GetPosition()
	testutil.RequireNoError(t, errors.Join(n.shard.Append(n.history.GetBatch(n.shard.GetPosition()+1, position)), n.shard.Sync(position, nil)))
	testutil.RequireNoError(t, n.uploader.UploadThrough(t.Context(), position))
}

// runUntilWait returns the error of run, whose context ends when it first waits for the registry.
func (s *movedShard) runUntilWait(t *testing.T, run func(context.Context) error) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s.onWait = cancel
	return run(ctx)
}

func TestRewriteAfterAMoveKeepsTheStoredReceiptsRestorable(t *testing.T) {
	t.Parallel()
	const storedPosition = 10
	s := startMovedShard(t, storedPosition)
	history, bucket := s.owner.history, s.owner.objects
	storedRegistry := history.Country.Registry.Fork(s.registryOwner.shard.GetPosition()).CopyVerifier().GetRegistry()
	s.owner.storeThrough(history.Admin.EraseEvent("key", 5, 0))
	eraseTail := func(ctx context.Context) error { return s.owner.uploader.EraseThrough(ctx, history.GetPosition()) }
	if s.runUntilWait(t, eraseTail) == nil {
		t.Error("EraseThrough succeeded before the store had the registry")
	}
	_, err := FindStoredHistory(t.Context(), storedRegistry, history.Name, startRestoredNode(t, history, 0, bucket).shard, new(uint64(storedPosition)))
	testutil.RequireNoError(t, err)

	s.onWait = func() { s.storeRegistry(t) }
	testutil.RequireNoError(t, eraseTail(t.Context()))
	if restored := testutil.Must(restoreFromStore(t, history, bucket, nil)); restored.shard.GetPosition() != history.GetPosition() {
		t.Errorf("the store restores through position %d, expected %d", restored.shard.GetPosition(), history.GetPosition())
	}
}

func TestSegmentsAndTombstonesWaitForTheStoredRegistry(t *testing.T) {
	t.Parallel()
	const storedPosition = 10
	s := startMovedShard(t, storedPosition)
	uploader := s.owner.uploader
	for name, run := range map[string]func(context.Context) error{
		"a new segment":       func(ctx context.Context) error { return uploader.PrepareObject(ctx, storedPosition, false) },
		"a rewritten segment": func(ctx context.Context) error { return uploader.PrepareObject(ctx, storedPosition, true) },
		"StoreThrough":        func(ctx context.Context) error { return uploader.StoreThrough(ctx, storedPosition) },
	} {
		names := listObjectNames(t, s.owner.objects, "heads/")
		if err := s.runUntilWait(t, run); !errors.Is(err, context.Canceled) || !slices.Equal(listObjectNames(t, s.owner.objects, "heads/"), names) {
			t.Errorf("%s did not wait for the registry: %v", name, err)
		}
	}
}

// uploadNewPort stores the registry of stored. It then uploads a port of country from a node that has only a copy of the registry.
func uploadNewPort(t *testing.T, stored *logtest.Log, country *logtest.Country) (owner *archivingNode, earlierNames []string) {
	bucket := archiveHistory(t, uploadHistories(t), stored)
	earlierNames = listObjectNames(t, bucket, "tails/nl._registry")
	port := appendEventsThrough(country.CreateShard("nl/ams"), 3)
	registry, head := country.Registry, country.Registry.GetHead()
	copied := startRestoredNode(t, registry, head.Size, bucket).shard
	owner = startArchivingNodeWithRegistry(t, port, bucket, &archive.Registry{
		Name: registry.Name, ID: registry.ID, Store: copied, GetHead: func() (uint64, []byte) { return head.Size, head.Encode() },
		GetPosition: func() uint64 { return head.Size }, GetChainHash: copied.GetChainHash,
	})
	owner.storeThrough(port.GetPosition())
	testutil.RequireNoError(t, owner.uploader.UploadThrough(t.Context(), port.GetPosition()))
	return owner, earlierNames
}

func TestFirstChunkOfAPortStoresItsCreation(t *testing.T) {
	t.Parallel()
	country := logtest.NewLog(t).Country
	owner, _ := uploadNewPort(t, country.Registry, country)
	requireRestore(t, country.Registry, owner.objects)
	requireRestore(t, owner.history, owner.objects)
}

func TestPortAddsNoChunkToAnotherHistoryOfTheRegistry(t *testing.T) {
	t.Parallel()
	country := logtest.NewLog(t).Country
	owner, earlierNames := uploadNewPort(t, country.BranchRegistry("other.invalid:7400").Registry, country)
	port, bucket := owner.history, owner.objects
	if names := listObjectNames(t, bucket, "tails/nl._registry"); !slices.Equal(names, earlierNames) {
		t.Errorf("the stored registry has the chunks %q, expected %q", names, earlierNames)
	}
	requireRestore(t, port, bucket)
}

func TestStatusReportsAFailedUploadOfTheRegistryUntilOneSucceeds(t *testing.T) {
	t.Parallel()
	country := logtest.NewLog(t).Country
	owner, foreignNames := uploadNewPort(t, country.BranchRegistry("other.invalid:7400").Registry, country)
	if status := owner.uploader.GetStatus(); status.RegistryErr == nil || status.RegistryAge <= 0 {
		t.Fatalf("the status is %+v, although the store lacks the registry", status)
	}
	for _, name := range foreignNames {
		testutil.RequireNoError(t, owner.objects.Delete(t.Context(), name))
	}
	testutil.RequireNoError(t, owner.uploader.UploadThrough(t.Context(), owner.history.GetPosition()))
	if status := owner.uploader.GetStatus(); status.RegistryErr != nil || status.RegistryAge != 0 {
		t.Errorf("the status is %+v after the upload of the registry", status)
	}
	requireRestore(t, country.Registry, owner.objects)
}
