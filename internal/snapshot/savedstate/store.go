// Package savedstate keeps the rows of one shard of a view in a directory, for that view's next start.
//
// The first byte of a key hash selects a bucket: an append-only file of row versions, of which the
// last one counts. A manifest holds each bucket's length and last authentication tag, so it commits
// all appends at once, and a process that is killed leaves the previous commit. Nothing is synced:
// a state that a power loss has damaged fails authentication, and the view computes it again.
package savedstate

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
)

const (
	// MaxBucketCount is the number of buckets of a large state.
	MaxBucketCount = 256
	// A state has bucketCountFactor times more buckets once they would exceed maxBucketBytes.
	bucketCountFactor = 16
	maxBucketBytes    = 4 << 20

	manifestName = "manifest"
	// manifestKeyName authenticates a manifest whose rows may be stubs, which earlier releases would misread. Theirs use manifestName.
	manifestKeyName = "manifest/v4"
	// keyContext carries the format's version.
	keyContext = "chainlog/v3/saved-state/"
	// maxManifestBytes bounds what is read before its authentication.
	maxManifestBytes = 1 << 30
)

// ErrUnauthentic reports a file that this secret has not written as part of the manifest's state.
var ErrUnauthentic = errors.New("it is damaged, or belongs to another key, shard or view version")

// Store is one saved state. Except for Append, it is not safe for concurrent use. After an error, call Delete.
type Store struct {
	// Yield is called after each frame that is read or written, so that it can limit the rate. LoadRows calls it concurrently.
	Yield func()
	// WrittenBytes counts all writes.
	WrittenBytes atomic.Int64

	directory string
	secret    []byte
	manifest
	// content is the reused memory of Compact.
	content bucketContent

	hasUndeletedFiles bool
}

// manifest is the start of the manifest's file. The caller's header and a tag follow.
type manifest struct {
	BucketCount uint16
	Buckets     [MaxBucketCount]bucket
}

// New returns an empty Store in directory, without reading it. secret authenticates the files.
func New(directory string, secret []byte) *Store {
	return &Store{Yield: func() {}, directory: directory, secret: secret, manifest: manifest{BucketCount: 1}}
}

// GetBucketIndex returns the bucket of the key hashes that start with firstByte. It does not descend.
func (s *Store) GetBucketIndex(firstByte int) int {
	return firstByte * int(s.BucketCount) / MaxBucketCount
}

// NeedsMoreBuckets reports whether rows of about sizeBytes should be written anew, after Reset.
func (s *Store) NeedsMoreBuckets(sizeBytes int) bool {
	return s.BucketCount < MaxBucketCount && sizeBytes > int(s.BucketCount)*maxBucketBytes
}

// Reset is Delete that prepares for rows of about sizeBytes.
func (s *Store) Reset(sizeBytes int) error {
	err := s.Delete()
	for s.NeedsMoreBuckets(sizeBytes) {
		s.BucketCount *= bucketCountFactor
	}
	return err
}

// newAuthenticator returns GMAC, which is AES-GCM without plaintext, under the key of one file.
func (s *Store) newAuthenticator(fileName string) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, s.secret, nil, keyContext+fileName, sha256.Size)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Open selects the directory's last commit, and returns its header. Without one, the error is fs.ErrNotExist.
// It deletes the other files, which a killed process may have left with erased content.
func (s *Store) Open() (header []byte, err error) {
	path := filepath.Join(s.directory, manifestName)
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() || info.Size() > maxManifestBytes {
		return nil, ErrUnauthentic
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := s.authenticateManifest(data); err != nil {
		return nil, err
	}
	headerOffset, err := binary.Decode(data, binary.BigEndian, &s.manifest)
	if err != nil {
		return nil, err
	}
	return data[headerOffset : len(data)-tagSize], s.removeUnlistedFiles()
}

func (s *Store) authenticateManifest(data []byte) error {
	for _, keyName := range []string{manifestKeyName, manifestName} {
		if authenticator, err := s.newAuthenticator(keyName); err != nil || isAuthentic(authenticator, data) {
			return err
		}
	}
	return ErrUnauthentic
}

// isAuthentic reports whether data ends with the tag of its other bytes.
func isAuthentic(authenticator cipher.AEAD, data []byte) bool {
	if len(data) < tagSize {
		return false
	}
	_, err := authenticator.Open(nil, nil, data[len(data)-tagSize:], data[:len(data)-tagSize])
	return err == nil
}

func appendTag(authenticator cipher.AEAD, data []byte) []byte {
	return append(data, authenticator.Seal(nil, nil, nil, data)...)
}

// Commit makes the rows so far, with header, the state that Open selects. It deletes the files that Compact has replaced.
func (s *Store) Commit(header []byte) error {
	authenticator, err := s.newAuthenticator(manifestKeyName)
	if err != nil {
		return err
	}
	for index := range s.Buckets {
		b := &s.Buckets[index]
		b.CompactedSize = cmp.Or(b.CompactedSize, b.Size)
	}
	data, err := binary.Append(nil, binary.BigEndian, &s.manifest)
	if err = errors.Join(err, os.MkdirAll(s.directory, 0o700)); err != nil {
		return err
	}
	path := filepath.Join(s.directory, manifestName)
	if err := os.WriteFile(path+".new", appendTag(authenticator, append(data, header...)), 0o600); err != nil {
		return err
	}
	s.WrittenBytes.Add(int64(len(data) + len(header)))
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return s.removeUnlistedFiles()
}

func (s *Store) removeUnlistedFiles() error {
	retained := map[string]bool{manifestName: true}
	for index := range s.Buckets {
		retained[s.Buckets[index].getFileName()] = true
	}
	files, err := os.ReadDir(s.directory)
	for _, file := range files {
		if !retained[file.Name()] {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.directory, file.Name())))
			s.Yield()
		}
	}
	return err
}

// Delete empties the Store and removes its directory. If that fails, HasUndeletedFiles is true.
func (s *Store) Delete() error {
	s.manifest = manifest{BucketCount: 1}
	err := os.RemoveAll(s.directory)
	s.hasUndeletedFiles = err != nil
	return err
}

// HasUndeletedFiles reports whether the last Delete failed.
func (s *Store) HasUndeletedFiles() bool { return s.hasUndeletedFiles }

// Compact follows Commit, and rewrites the wasteful buckets without their outdated versions.
func (s *Store) Compact(header []byte) error {
	// bucketsPerCommit bounds the temporary space.
	const bucketsPerCommit = 16
	defer func() { s.content = bucketContent{} }()
	rewrittenCount := 0
	for index := range s.Buckets {
		if !s.Buckets[index].isWasteful(index) {
			continue
		}
		if err := s.rewriteBucket(index); err != nil {
			return err
		}
		if rewrittenCount++; rewrittenCount%bucketsPerCommit == 0 {
			if err := s.Commit(header); err != nil {
				return err
			}
		}
	}
	if rewrittenCount%bucketsPerCommit == 0 {
		return nil
	}
	return s.Commit(header)
}
