package objectstore

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOneOfTwoConcurrentTransfersSucceeds(t *testing.T) {
	runOnEachBucket(t, func(t *testing.T, bucket Bucket) {
		for epoch := uint64(1); epoch < 5; epoch += 2 {
			observed := testutil.Must(ReadOwnership(t.Context(), bucket, "scope"))
			first, second := Owner{Epoch: epoch}, Owner{Epoch: epoch + 1}
			testutil.RequireNoError(t, testutil.Must(observed.TransferTo(t.Context(), bucket, first)).RequireOwner(first))
			if result := testutil.Must(observed.TransferTo(t.Context(), bucket, second)); result.Owner != first || !errors.Is(result.RequireOwner(second), ErrNotOwner) {
				t.Fatalf("the owner is %+v, expected %+v", result.Owner, first)
			}
		}
	})
}

func FuzzAnyOwnerRecordCanBeSucceeded(f *testing.F) {
	for _, content := range []string{"", `{"epoch":1,"shard_id":7}`, `{"epoch":1}`} {
		f.Add([]byte(content))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		bucket, successor := newDirectory(t.TempDir()), Owner{Epoch: 2}
		testutil.RequireNoError(t, bucket.Create(t.Context(), getOwnerName("scope", 1), content))
		observed := testutil.Must(ReadOwnership(t.Context(), bucket, "scope"))
		testutil.RequireNoError(t, testutil.Must(observed.TransferTo(t.Context(), bucket, successor)).RequireOwner(successor))
	})
}

func TestNoFlippedBitOfAnOwnerRecordNamesAnotherOwner(t *testing.T) {
	bucket, owner := newDirectory(t.TempDir()), Owner{ShardID: entry.Hash{1}, FeatureLevel: 2, UpgradeHash: entry.Hash{2}}
	testutil.Must(Ownership{scope: "scope"}.TransferTo(t.Context(), bucket, owner))
	path := bucket.getPath(getOwnerName("scope", 1))
	content := testutil.Must(os.ReadFile(path))
	// Earlier releases decode only the members of Owner.
	var decoded Owner
	if testutil.RequireNoError(t, json.Unmarshal(content, &decoded)); decoded != owner {
		t.Fatalf("the record %s decodes to %+v", content, decoded)
	}
	for bit := range 8 * len(content) {
		flipped := bytes.Clone(content)
		flipped[bit/8] ^= 1 << (bit % 8)
		testutil.RequireNoError(t, os.WriteFile(path, flipped, 0o600))
		if err := testutil.Must(ReadOwnership(t.Context(), bucket, "scope")).RequireOwner(owner); err != nil && !errors.Is(err, ErrOwnerDamaged) {
			t.Fatalf("the record %s gives %v, expected ErrOwnerDamaged", flipped, err)
		}
	}
}

func TestLevelMarkerNeitherClaimsNorCreatesAStore(t *testing.T) {
	ctx, path := t.Context(), filepath.Join(t.TempDir(), "store")
	bucket, owner := testutil.Must(Open("file://"+path)), Owner{FeatureLevel: entry.FeatureLevelProvedFacts}
	if _, err := (Ownership{scope: "registry"}).TransferTo(ctx, bucket, owner); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("a transfer in an unmounted store returned %v", err)
	}
	testutil.RequireNoError(t, Claim(ctx, bucket, "nl"))
	testutil.Must(Ownership{scope: "registry"}.TransferTo(ctx, bucket, owner))
	if markers := testutil.Must(bucket.List(ctx, countryPrefix)); len(markers) != 2 {
		t.Fatalf("the store has the markers %v, expected the country's and the level's", markers)
	}
	testutil.RequireNoError(t, errors.Join(CheckCountry(ctx, bucket, "nl"), bucket.Delete(ctx, countryPrefix+"nl")))
	if err := CheckCountry(ctx, bucket, "nl"); !errors.Is(err, ErrUnclaimed) {
		t.Errorf("the check of a store with only the level's marker returned %v", err)
	}
}

func TestStoreWithTheMarkerOfAnUnknownLevelIsRefused(t *testing.T) {
	ctx, bucket := t.Context(), testutil.Must(Open("file://"+t.TempDir()))
	testutil.RequireNoError(t, Claim(ctx, bucket, "nl"))
	ownership := Ownership{scope: "registry"}
	for level := entry.FeatureLevelProvedFacts; level <= entry.LatestFeatureLevel+1; level++ {
		ownership = testutil.Must(ownership.TransferTo(ctx, bucket, Owner{FeatureLevel: level}))
		if err := CheckCountry(ctx, bucket, "nl"); (err != nil) != (level > entry.LatestFeatureLevel) {
			t.Errorf("the check of a store whose owner is at level %d returned %v", level, err)
		}
	}
}
