package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func openClaimedDirectory(t *testing.T) Bucket {
	bucket := testutil.Must(Open("file://" + t.TempDir() + "/new"))
	if err := bucket.PutMarker(t.Context(), "a/object", nil); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("an upload to a missing directory returned %v", err)
	}
	testutil.RequireNoError(t, Claim(t.Context(), bucket, "nl"))
	return bucket
}

func TestAbortedUploadReachesNeitherStoreOfAMirror(t *testing.T) {
	bucket := NewMirror(openClaimedDirectory(t), openClaimedDirectory(t))
	err := bucket.Put(t.Context(), "a/object", func(io.Writer) error { return bucket.AbortUploads(t.Context(), "a/") })
	if listed := testutil.Must(bucket.List(t.Context(), "a/")); !errors.Is(err, ErrUploadAborted) || len(listed) > 0 {
		t.Fatalf("the aborted upload returned %v, and left the objects %v", err, listed)
	}
}

type unreachableBucket struct{ Bucket }

func (unreachableBucket) ReadRange(context.Context, string, int64, int64) ([]byte, error) {
	return nil, context.DeadlineExceeded
}

func TestMirrorCallsNoObjectMissingWhileAStoreIsDown(t *testing.T) {
	empty := openClaimedDirectory(t)
	for _, bucket := range []Bucket{NewMirror(empty, unreachableBucket{}), NewMirror(unreachableBucket{}, empty)} {
		if _, err := bucket.ReadRange(t.Context(), "a/object", 0, 1); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("ReadRange returned %v", err)
		}
	}
}

func TestProfileSelectsItsKeyInPlaceOfTheEnvironment(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("[second]\naws_access_key_id = second-key\naws_secret_access_key = second-secret\n"), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	t.Setenv("AWS_ACCESS_KEY_ID", "first-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "first-secret")
	if key := testutil.Must((&requiredKey{profile: "second"}).Retrieve()); key.AccessKeyID != "second-key" {
		t.Fatalf("the profile has key %s", key.AccessKeyID)
	}
	if _, err := (&requiredKey{profile: "missing"}).Retrieve(); !errors.Is(err, ErrNoKey) {
		t.Fatalf("a missing profile returned %v", err)
	}
}

// Each producer waits until all have started, and then makes a request, as the upload of a segment does.
func TestUploadsBeyondTheFileSlotsFinish(t *testing.T) {
	for name, bucket := range map[string]Bucket{"one store": openClaimedDirectory(t), "two stores": NewMirror(openClaimedDirectory(t), openClaimedDirectory(t))} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var startedCount atomic.Int64
			allStarted := make(chan struct{})
			var uploads errgroup.Group
			for index := range fileSlotCount {
				uploads.Go(func() error {
					return bucket.Put(ctx, fmt.Sprint("a/", index), func(io.Writer) error {
						if startedCount.Add(1) == fileSlotCount {
							close(allStarted)
						}
						select {
						case <-allStarted:
						case <-ctx.Done():
						}
						return CheckCountry(ctx, bucket, "nl")
					})
				})
			}
			testutil.RequireNoError(t, uploads.Wait())
		})
	}
}

func TestMirrorListsEachSizeOfAnObject(t *testing.T) {
	first, second := openClaimedDirectory(t), openClaimedDirectory(t)
	testutil.RequireNoError(t, errors.Join(first.PutMarker(t.Context(), "a/object", []byte("1")), second.PutMarker(t.Context(), "a/object", []byte("12"))))
	if listed := testutil.Must(NewMirror(first, second).List(t.Context(), "a/")); !slices.Equal(listed, []Object{{"a/object", 2, true}, {"a/object", 1, true}}) {
		t.Fatalf("the listing is %v, expected the sizes 2 and 1", listed)
	}
}
