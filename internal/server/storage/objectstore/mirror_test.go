package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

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
