package storage

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOnlyTheLastHandoversHistoryOwnsTheStore(t *testing.T) {
	t.Parallel()
	const shard = "nl/rtm"
	country, otherCountry := logtest.NewCountryAtLevel(t, entry.FeatureLevelInitial, "nl"), logtest.NewCountry(t, "nl")
	country.CreateShard(shard)
	otherCountry.CreateShard(shard)
	beforeUpgrade := Claimant{Registry: country.GetRegistry(), Shard: shard}
	size := country.Configure(entry.SetFeatureLevel{Level: entry.LatestFeatureLevel})
	upgradeHash, otherUpgradeHash := country.Registry.GetChainHash(size), entry.Hash{1}
	claimants := []Claimant{
		{country.GetRegistry(), shard, 0, upgradeHash},
		{country.GetRegistry(), shard, 5, upgradeHash},
		{country.Registry.Recover(size, 7).CopyVerifier().GetRegistry(), shard, 0, upgradeHash},
		{Registry: otherCountry.GetRegistry(), Shard: shard},
		beforeUpgrade,
		{country.GetRegistry(), shard, 0, otherUpgradeHash},
	}
	bucket := testutil.Must(objectstore.Open("file://" + t.TempDir()))
	if err := claimants[0].TakeOwnership(t.Context(), bucket); !errors.Is(err, objectstore.ErrUnclaimed) {
		t.Fatalf("TakeOwnership of an unmarked store returned %v, expected ErrUnclaimed", err)
	}
	testutil.RequireNoError(t, errors.Join(objectstore.Claim(t.Context(), bucket, "nl"), beforeUpgrade.CheckOwnership(t.Context(), bucket)))
	for step, ownerIndex := range []int{0, 1, 2, 3, 1, 5, 0} {
		if step > 0 {
			testutil.RequireNoError(t, claimants[ownerIndex].TakeOwnership(t.Context(), bucket))
		}
		for index, claimant := range claimants {
			if err := claimant.CheckOwnership(t.Context(), bucket); index == ownerIndex && err != nil || index != ownerIndex && !errors.Is(err, objectstore.ErrNotOwner) {
				t.Errorf("step %d: claimant %d got %v while claimant %d owns the store", step, index, err, ownerIndex)
			}
		}
	}
}

func TestFormerOwnerSeesAHandoverOfASecondStoreThatWasAddedLater(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountryAtLevel(t, entry.FeatureLevelInitial, "nl")
	first, second := testutil.Must(objectstore.Open("file://"+t.TempDir())), testutil.Must(objectstore.Open("file://"+t.TempDir()))
	testutil.RequireNoError(t, errors.Join(objectstore.Claim(t.Context(), first, "nl"), objectstore.Claim(t.Context(), second, "nl")))
	testutil.RequireNoError(t, Claimant{Registry: country.GetRegistry()}.CheckOwnership(t.Context(), first))
	size := country.Configure(entry.SetFeatureLevel{Level: entry.LatestFeatureLevel})
	former, mirror := Claimant{Registry: country.GetRegistry()}, objectstore.NewMirror(first, second)
	testutil.RequireNoError(t, errors.Join(former.CheckOwnership(t.Context(), first), former.CheckOwnership(t.Context(), mirror)))

	restored := Claimant{Registry: country.Registry.Recover(size, 7).CopyVerifier().GetRegistry()}
	testutil.RequireNoError(t, restored.TakeOwnership(t.Context(), second))
	if err := former.CheckOwnership(t.Context(), mirror); !errors.Is(err, objectstore.ErrNotOwner) {
		t.Fatalf("CheckOwnership of the former owner returned %v, expected ErrNotOwner", err)
	}
	owner, err := ReadShardOwner(t.Context(), objectstore.NewMirror(unlistableBucket{first}, second), former.Registry, former.Registry.GetName())
	if err != nil || owner.Epoch != restored.Registry.GetEpochNumber() {
		t.Fatalf("without the first store, ReadShardOwner returned %v and %v, expected the restored epoch", owner, err)
	}
}

type unlistableBucket struct{ objectstore.Bucket }

func (unlistableBucket) List(context.Context, string) ([]objectstore.Object, error) {
	return nil, context.DeadlineExceeded
}

func openMarkedDirectory(t *testing.T, country string) objectstore.Bucket {
	bucket := testutil.Must(objectstore.Open("file://" + t.TempDir()))
	testutil.RequireNoError(t, objectstore.Claim(t.Context(), bucket, country))
	return bucket
}

func TestOwnerOfOneStoreDoesNotChangeASecondOneOfAnotherCountryOrCluster(t *testing.T) {
	t.Parallel()
	country := logtest.NewCountry(t, "nl")
	recovered := Claimant{Registry: country.Registry.Recover(country.Registry.GetPosition(), 7).CopyVerifier().GetRegistry()}
	own, ofOtherCluster := openMarkedDirectory(t, "nl"), openMarkedDirectory(t, "nl")
	testutil.RequireNoError(t, errors.Join(
		Claimant{Registry: country.GetRegistry()}.CheckOwnership(t.Context(), own), recovered.TakeOwnership(t.Context(), own),
		Claimant{Registry: logtest.NewCountry(t, "nl").GetRegistry()}.CheckOwnership(t.Context(), ofOtherCluster)))
	for _, other := range []objectstore.Bucket{ofOtherCluster, openMarkedDirectory(t, "de")} {
		expected := testutil.Must(other.List(t.Context(), "owners/"))
		for _, mirror := range []objectstore.Bucket{objectstore.NewMirror(own, other), objectstore.NewMirror(other, own)} {
			err := recovered.CheckOwnership(t.Context(), mirror)
			if actual := testutil.Must(other.List(t.Context(), "owners/")); err == nil || !slices.Equal(actual, expected) {
				t.Fatalf("CheckOwnership returned %v and left the records %v, expected an error and %v", err, actual, expected)
			}
		}
	}
	added := openMarkedDirectory(t, "nl")
	testutil.RequireNoError(t, errors.Join(recovered.CheckOwnership(t.Context(), objectstore.NewMirror(own, added)), recovered.CheckOwnership(t.Context(), added)))
	for _, store := range []objectstore.Bucket{own, added} {
		if ownership := testutil.Must(ReadStoreOwnership(t.Context(), store)); ownership.GetSequence() != 2 || !ownership.HasSecondStore {
			t.Fatalf("a store has the ownership %+v, expected record 2 and the marker of a second store", ownership)
		}
	}
}

func TestOwnerReplacesTheRecordOfAnEarlierReleaseAndAHandoverADamagedOne(t *testing.T) {
	t.Parallel()
	claimant, bucket := Claimant{Registry: logtest.NewCountry(t, "nl").GetRegistry()}, openMarkedDirectory(t, "nl")
	definition, _ := claimant.Registry.GetShard(claimant.Registry.GetName())
	content := testutil.Must(json.Marshal(objectstore.Owner{ShardID: definition.ID, FeatureLevel: claimant.Registry.GetFeatureLevel()}))
	testutil.RequireNoError(t, errors.Join(bucket.Create(t.Context(), "owners/registry/00000000000000000001", content), claimant.CheckOwnership(t.Context(), bucket)))
	last := testutil.Must(bucket.List(t.Context(), "owners/registry/00000000000000000002"))[0]
	content = bytes.Replace(testutil.Must(bucket.ReadRange(t.Context(), last.Name, 0, last.Size)), []byte(`"epoch":0`), []byte(`"epoch":1`), 1)
	testutil.RequireNoError(t, bucket.PutMarker(t.Context(), last.Name, content))
	_, readErr := ReadShardOwner(t.Context(), bucket, claimant.Registry, claimant.Registry.GetName())
	if err := claimant.CheckOwnership(t.Context(), bucket); !errors.Is(err, objectstore.ErrOwnerDamaged) || !errors.Is(readErr, objectstore.ErrOwnerDamaged) {
		t.Fatalf("CheckOwnership returned %v and ReadShardOwner %v, expected ErrOwnerDamaged", err, readErr)
	}
	testutil.RequireNoError(t, errors.Join(claimant.TakeOwnership(t.Context(), bucket), claimant.CheckOwnership(t.Context(), bucket)))
}

func TestRestoredReplicaUsesTheIntactCopyOfAnObjectWithTwoSizes(t *testing.T) {
	for _, sizeChange := range []int{-100, 100} {
		h := newHistory(t, 32).extend(140)
		f := newArchiveFixture(t, h, 1, 140)
		f.checkSettled()
		second, name := f.bucket.clone(), f.bucket.listSegmentNames()[0]
		second.objects[name] = append(bytes.Clone(second.objects[name]), make([]byte, 100)...)[:len(second.objects[name])+sizeChange]
		f.adjustOptions = func(options *Options) { options.Objects = objectstore.NewMirror(f.bucket, second) }
		f.replicas[0] = f.openReplica(vfs.NewMem(), nil)
		restored := f.replicas[0]
		testutil.RequireNoError(t, errors.Join(restored.StartAfterObjects(h.getStart(128)), h.syncTo(restored.ShardStore, 140), restored.Backfill(t.Context())))
		f.checkSettled()
		if !slices.Equal(second.listSegmentNames(), f.bucket.listSegmentNames()) || second.objects[name] != nil {
			t.Fatalf("the second store has the objects %v, expected a successor of %s", second.listSegmentNames(), name)
		}
	}
}
