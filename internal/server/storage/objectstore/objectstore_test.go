package objectstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// createS3Bucket uses the server at CHAINLOG_TEST_S3_ENDPOINT, or else one in memory.
func createS3Bucket(t *testing.T) *s3Bucket {
	t.Setenv("AWS_ACCESS_KEY_ID", "test-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	t.Setenv("AWS_SESSION_TOKEN", "")
	endpoint := os.Getenv("CHAINLOG_TEST_S3_ENDPOINT")
	if endpoint == "" {
		server := httptest.NewServer(gofakes3.New(s3mem.New()).Server())
		t.Cleanup(server.Close)
		endpoint = server.URL
	}
	bucket := testutil.Must(Open(fmt.Sprintf("s3://%s/archive?endpoint=%s", strings.ToLower(rand.Text()), endpoint))).(*s3Bucket)
	testutil.RequireNoError(t, bucket.client.MakeBucket(t.Context(), bucket.bucket, minio.MakeBucketOptions{}))
	return bucket
}

func runOnEachBucket(t *testing.T, test func(*testing.T, Bucket)) {
	t.Run("file", func(t *testing.T) { test(t, testutil.Must(Open("file://"+t.TempDir()))) })
	t.Run("s3", func(t *testing.T) { test(t, createS3Bucket(t)) })
}

func putBytes(t *testing.T, bucket Bucket, name string, content []byte, finish func() error) error {
	return bucket.Put(t.Context(), name, func(output io.Writer) error {
		if _, err := output.Write(content); err != nil || finish == nil {
			return err
		}
		return finish()
	})
}

func TestObjectsAreStoredReadAndDeleted(t *testing.T) {
	testutil.SkipIfShort(t)
	runOnEachBucket(t, func(t *testing.T, bucket Bucket) {
		for _, size := range []int64{1000, partBytes + 1000} {
			ctx, content := t.Context(), make([]byte, size)
			rand.Read(content)
			testutil.RequireNoError(t, putBytes(t, bucket, "a/b/object", content, nil))
			if listed := testutil.Must(bucket.List(ctx, "a/")); len(listed) != 1 || listed[0] != (Object{Name: "a/b/object", Size: size}) {
				t.Fatalf("the listing is %v, expected one object of %d bytes", listed, size)
			}
			if data := testutil.Must(bucket.ReadRange(ctx, "a/b/object", size-100, 100)); !bytes.Equal(data, content[size-100:]) {
				t.Fatal("the last 100 bytes differ")
			}
			for _, offset := range []int64{size - 1, size + 1} {
				if _, err := bucket.ReadRange(ctx, "a/b/object", offset, 100); !errors.Is(err, io.ErrUnexpectedEOF) {
					t.Fatalf("a read at offset %d of %d bytes returned %v", offset, size, err)
				}
			}
			testutil.RequireNoError(t, errors.Join(bucket.Delete(ctx, "a/b/object"), bucket.Delete(ctx, "a/b/object"), bucket.AbortUploads(ctx, "a/")))
			if _, err := bucket.ReadRange(ctx, "a/b/object", 0, 1); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("a read of a deleted object returned %v", err)
			}
		}
	})
}

func TestFailedOrAbortedUploadLeavesNoObject(t *testing.T) {
	testutil.SkipIfShort(t)
	runOnEachBucket(t, func(t *testing.T, bucket Bucket) {
		large := make([]byte, partBytes+1000)
		for name, err := range map[string]error{
			"small, from a truncated source": putBytes(t, bucket, "a/object", large[:10], func() error { return io.ErrUnexpectedEOF }),
			"large, from a truncated source": putBytes(t, bucket, "a/object", large, func() error { return io.ErrUnexpectedEOF }),
			"aborted":                        putBytes(t, bucket, "a/object", large, func() error { return bucket.AbortUploads(t.Context(), "a/") }),
		} {
			if listed := testutil.Must(bucket.List(t.Context(), "a/")); err == nil || len(listed) > 0 {
				t.Errorf("%s: the upload returned %v and left %v", name, err, listed)
			}
		}
	})
}

func TestSmallUploadCanBeAbortedBeforeItsFirstByte(t *testing.T) {
	runOnEachBucket(t, func(t *testing.T, bucket Bucket) {
		err := bucket.Put(t.Context(), "a/object", func(output io.Writer) error {
			abortErr := bucket.AbortUploads(t.Context(), "a/")
			_, err := io.WriteString(output, "erased content")
			return errors.Join(abortErr, err)
		})
		remaining := testutil.Must(bucket.ListUploads(t.Context(), "a/"))
		if listed := testutil.Must(bucket.List(t.Context(), "a/")); !errors.Is(err, ErrUploadAborted) || len(listed)+len(remaining) > 0 {
			t.Fatalf("the aborted upload returned %v, and left the objects %v and the uploads %v", err, listed, remaining)
		}
	})
}

func TestBucketServesOneCountry(t *testing.T) {
	runOnEachBucket(t, func(t *testing.T, bucket Bucket) {
		testutil.RequireNoError(t, Claim(t.Context(), bucket, "nl"))
		if err := Claim(t.Context(), bucket, "de"); err == nil || !strings.Contains(err.Error(), "country/nl") {
			t.Fatalf("a second country's claim returned %v", err)
		}
		testutil.RequireNoError(t, Claim(t.Context(), bucket, "nl"))
	})
}

func TestS3ListingSpansPagesAndVersioningIsRefused(t *testing.T) {
	const objectCount = 1001
	bucket := createS3Bucket(t)
	for i := range objectCount {
		testutil.RequireNoError(t, bucket.PutMarker(t.Context(), fmt.Sprintf("a/%d/object", i), []byte{1}))
	}
	if listed := testutil.Must(bucket.List(t.Context(), "a/")); len(listed) != objectCount {
		t.Fatalf("the listing has %d objects, expected %d", len(listed), objectCount)
	}
	testutil.RequireNoError(t, bucket.client.EnableVersioning(t.Context(), bucket.bucket))
	if err := bucket.CheckDeletion(t.Context()); err == nil || !strings.Contains(err.Error(), "versioning") {
		t.Fatalf("the check of a versioned bucket returned %v", err)
	}
}

func TestSuspendedVersioningKeepsNoDeletedObjectUnnoticed(t *testing.T) {
	ctx, bucket := t.Context(), createS3Bucket(t)
	testutil.RequireNoError(t, bucket.client.EnableVersioning(ctx, bucket.bucket))
	for _, name := range []string{"a/deleted", "a/hidden"} {
		testutil.RequireNoError(t, putBytes(t, bucket, name, []byte("erased content"), nil))
	}
	testutil.RequireNoError(t, bucket.client.RemoveObject(ctx, bucket.bucket, bucket.prefix+"a/hidden", minio.RemoveObjectOptions{}))
	testutil.RequireNoError(t, errors.Join(bucket.Delete(ctx, "a/deleted"), bucket.client.SuspendVersioning(ctx, bucket.bucket)))
	// The error names the first remaining version.
	if err := bucket.CheckDeletion(ctx); err == nil || !strings.Contains(err.Error(), "a/hidden") {
		t.Fatalf("CheckDeletion returned %v, expected the version of a/hidden", err)
	}
}

func TestListingTakesPartOfADirectoryName(t *testing.T) {
	runOnEachBucket(t, func(t *testing.T, bucket Bucket) {
		for _, name := range []string{"a/b-1/object", "a/b-2/object", "a/c/object", "a/object"} {
			testutil.RequireNoError(t, putBytes(t, bucket, name, []byte{1}, nil))
		}
		if listed := testutil.Must(bucket.List(t.Context(), "a/b-")); len(listed) != 2 {
			t.Fatalf("the listing is %v, expected two objects", listed)
		}
	})
}

func TestInvalidURLsAreRefused(t *testing.T) {
	for _, address := range []string{"/archive", "file://archive", "gs://bucket", "s3://bucket", "s3://key:secret@bucket?region=x", "s3://bucket?region=x&other=1", "s3://bucket?endpoint=host"} {
		if _, err := Open(address); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("Open(%q) returned %v", address, err)
		}
	}
}
