package objectstore_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestDerivedObjectsAreStoredAndRepaired(t *testing.T) {
	testutil.SkipIfShort(t)
	objectstore.RunOnEachBucket(t, func(t *testing.T, bucket objectstore.Bucket) {
		const shardPrefix, name = "shards/nl.rtm-0123456789abcdef/", "index/1-2/part"
		ctx, store, fullName := t.Context(), derived.NewStore(bucket, "nl", shardPrefix), derived.Prefix+shardPrefix+name
		if _, err := store.ReadRange(ctx, name, 0, 1, func([]byte) bool { return true }); !errors.Is(err, derived.ErrStore) || errors.Is(err, derived.ErrDamaged) {
			t.Fatalf("a read of an unmarked store returned %v, expected ErrStore without ErrDamaged", err)
		}
		testutil.RequireNoError(t, objectstore.Claim(ctx, bucket, "nl"))
		for _, size := range []int64{1000, 4<<20 + 1000} {
			content := make([]byte, size)
			rand.Read(content)
			for damage, stored := range map[string][]byte{"missing": nil, "truncated": content[:500], "wrong": make([]byte, size)} {
				if testutil.RequireNoError(t, bucket.Delete(ctx, fullName)); stored != nil {
					testutil.RequireNoError(t, bucket.PutMarker(ctx, fullName, stored))
				}
				if _, err := store.ReadRange(ctx, name, size-100, 100, func([]byte) bool { return true }); damage != "wrong" && !errors.Is(err, derived.ErrDamaged) {
					t.Fatalf("a read of a %s object of %d bytes returned %v, expected ErrDamaged", damage, size, err)
				}
				testutil.RequireNoError(t, store.EnsureObject(ctx, name, content))
				if !bytes.Equal(testutil.Must(store.ReadRange(ctx, name, 1, size-1, func([]byte) bool { return true })), content[1:]) {
					t.Fatalf("a %s object of %d bytes was not replaced", damage, size)
				}
			}
			listed, uploads := testutil.Must(store.ListObjects(ctx, "index/")), testutil.Must(bucket.ListUploads(ctx, derived.Prefix))
			if len(listed) != 1 || listed[0] != (objectstore.Object{Name: name, Size: size}) || len(uploads) > 0 {
				t.Fatalf("the store has the objects %v and the uploads %v, expected one object of %d bytes", listed, uploads, size)
			}
		}
	})
}
