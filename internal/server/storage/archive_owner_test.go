package storage

import (
	"context"
	"errors"
	"testing"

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
