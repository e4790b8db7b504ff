// Package objectstore reaches a country's object store: a directory that all nodes mount, or an S3 bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// requestTimeout bounds a request that transfers at most a few megabytes.
const requestTimeout = 15 * time.Second

// MaxConcurrentRequestCount is the number of requests for which a Bucket keeps its connections open.
const MaxConcurrentRequestCount = 256

// ErrUploadAborted means that Bucket.AbortUploads has ended an upload.
var ErrUploadAborted = errors.New("the upload was aborted")

// Bucket holds immutable objects under slash-separated names. It is safe for concurrent use.
type Bucket interface {
	// Put stores the bytes that write produces. The object appears whole or not at all, and is durable
	// when Put succeeds. It may also appear after Put has failed, but not after AbortUploads has succeeded.
	// Put calls write only once ListUploads and AbortUploads find the upload.
	Put(ctx context.Context, name string, write func(io.Writer) error) error
	// PutMarker is Put of a small object in one request, which AbortUploads may not stop.
	PutMarker(ctx context.Context, name string, content []byte) error
	// Create is PutMarker that fails with fs.ErrExist if another call has created or is creating name.
	Create(ctx context.Context, name string, content []byte) error
	// ReadRange returns exactly length bytes. It fails with fs.ErrNotExist if the object is missing,
	// and with io.ErrUnexpectedEOF if it is too short.
	ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// List returns the objects whose names start with prefix, which has a slash.
	List(ctx context.Context, prefix string) ([]Object, error)
	// Delete removes an object, if it exists.
	Delete(ctx context.Context, name string) error
	// ListUploads returns a name for each unfinished call of Put under prefix. It is in the directory of
	// that call's object, and is a valid prefix for AbortUploads.
	ListUploads(ctx context.Context, prefix string) ([]string, error)
	// AbortUploads removes what unfinished calls of Put have stored under prefix, and makes them fail with ErrUploadAborted.
	AbortUploads(ctx context.Context, prefix string) error
	// CheckDeletion fails if the bucket would keep a copy of a deleted object.
	CheckDeletion(ctx context.Context) error
}

// Object is an element of a listing.
type Object struct {
	Name string
	Size int64
	// LacksCopy means that one store of a mirror lacks the object with this size. A listing has it once for each size.
	LacksCopy bool
}

// ListObjectsAndUploads returns the names of Bucket.ListUploads and Bucket.List.
func ListObjectsAndUploads(ctx context.Context, bucket Bucket, prefix string) ([]string, error) {
	names, err := bucket.ListUploads(ctx, prefix)
	if err != nil {
		return nil, err
	}
	objects, err := bucket.List(ctx, prefix)
	for _, object := range objects {
		names = append(names, object.Name)
	}
	return names, err
}

// GetLocation returns address without the parameters that only say how to access its store.
func GetLocation(address string) string {
	parsed, err := url.Parse(address)
	if err != nil {
		return address
	}
	location := parsed.Scheme + "://" + parsed.Host + strings.TrimSuffix(path.Clean("/"+parsed.Path), "/")
	if endpoint := parsed.Query().Get("endpoint"); endpoint != "" {
		location += "?endpoint=" + strings.TrimSuffix(endpoint, "/")
	}
	return location
}

// Open returns the bucket at a file:// or s3:// URL, without contacting it.
func Open(address string) (Bucket, error) {
	parsed, err := url.Parse(address)
	switch {
	case err != nil || parsed.User != nil:
		return nil, errors.New("expected a URL without credentials, such as s3://bucket/prefix?region=eu-west-1")
	case IsReadOnly(address):
		query := parsed.Query()
		query.Del(accessParameter)
		parsed.RawQuery = query.Encode()
		bucket, err := Open(parsed.String())
		if err != nil {
			return nil, err
		}
		return RefuseWrites(bucket), nil
	case parsed.Scheme == "s3":
		return openS3(parsed)
	case parsed.Scheme == "file" && parsed.Host == "" && parsed.RawQuery == "" && filepath.IsAbs(parsed.Path):
		return newDirectory(filepath.Clean(parsed.Path)), nil
	}
	return nil, fmt.Errorf("%q is neither file:///ABSOLUTE/PATH nor s3://BUCKET/PREFIX", address)
}

// ErrReadOnly is the result of each change of a Bucket whose URL satisfies IsReadOnly.
var ErrReadOnly = fmt.Errorf("%w: its URL has access=read-only", ErrNotOwner)

const accessParameter = "access"

// IsReadOnly reports whether the Bucket at address refuses every change.
func IsReadOnly(address string) bool {
	parsed, err := url.Parse(address)
	return err == nil && parsed.Query().Get(accessParameter) == "read-only"
}

// DeriveCountryURL returns a store for country under address, or "" for an empty one. Open reports an invalid address.
func DeriveCountryURL(address, country string) string {
	joined, err := url.JoinPath(address, country)
	if err != nil || address == "" {
		return address
	}
	return joined
}

const countryPrefix = "country/"

// getLevelMarker returns the name of the object that precedes an owner at level, from entry.FeatureLevelProvedFacts on.
// A program below level would take that level's records for damage. It does not know the marker, so it refuses the
// store as another country's.
func getLevelMarker(level entry.FeatureLevel) string {
	return fmt.Sprintf("%sneeds-feature-level-%d", countryPrefix, level)
}

// isCountryMarker reports whether name is under countryPrefix, and is not the marker of a level that this program supports.
func isCountryMarker(name string) bool {
	for level := entry.FeatureLevelProvedFacts; level <= entry.LatestFeatureLevel; level++ {
		if name == getLevelMarker(level) {
			return false
		}
	}
	return strings.HasPrefix(name, countryPrefix)
}

// ErrUnclaimed means that a bucket has no marker of a country.
var ErrUnclaimed = errors.New("it has no marker of a country")

// CheckCountry fails unless Claim has marked each store of bucket for country, and for no other. Within
// CheckEachCopy or ReadAnyCopy, it checks only the selected store.
func CheckCountry(ctx context.Context, bucket Bucket, country string) error {
	if ctx.Value(storeIndexKey{}) != nil {
		return checkMarkers(ctx, bucket, country)
	}
	return RunOnEachStore(bucket, func(_ int, store Bucket) error { return checkMarkers(ctx, store, country) })
}

func checkMarkers(ctx context.Context, bucket Bucket, country string) error {
	markers, err := bucket.List(ctx, countryPrefix)
	markers = slices.DeleteFunc(markers, func(marker Object) bool { return !isCountryMarker(marker.Name) })
	for _, marker := range markers {
		if marker.Name != countryPrefix+country {
			return fmt.Errorf("it holds the marker %q, and this node is in country %s; give each country its own store", marker.Name, country)
		}
	}
	if err == nil && len(markers) == 0 {
		return fmt.Errorf("%w; check its address and that it is mounted, or create the empty object %s%s if it is new", ErrUnclaimed, countryPrefix, country)
	}
	return err
}

// Claim marks a bucket as country's. It fails if another country has.
func Claim(ctx context.Context, bucket Bucket, country string) error {
	if err := CheckCountry(ctx, bucket, country); !errors.Is(err, ErrUnclaimed) {
		return err
	}
	if err := bucket.PutMarker(ctx, countryPrefix+country, nil); err != nil {
		return err
	}
	// This listing sees a country that claims the bucket at the same time.
	return CheckCountry(ctx, bucket, country)
}
