package objectstore

import (
	"errors"
	"testing"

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
		bucket, successor := directory(t.TempDir()), Owner{Epoch: 2}
		testutil.RequireNoError(t, bucket.Create(t.Context(), getOwnerName("scope", 1), content))
		observed := testutil.Must(ReadOwnership(t.Context(), bucket, "scope"))
		testutil.RequireNoError(t, testutil.Must(observed.TransferTo(t.Context(), bucket, successor)).RequireOwner(successor))
	})
}
