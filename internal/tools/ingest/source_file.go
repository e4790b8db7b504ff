package ingest

import (
	"cmp"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// fileVersion describes the regular file that a run has read. It is zero for any other source.
type fileVersion struct {
	Path         string     `json:"path"`
	SizeBytes    int64      `json:"size_bytes"`
	ModifiedTime int64      `json:"modified_time"`
	ContentHash  entry.Hash `json:"content_hash"`
}

// sourceFile is the source of a run.
type sourceFile struct {
	fileVersion
	content io.ReaderAt
}

func inspectSource(source io.Reader) (sourceFile, error) {
	file, isFile := source.(*os.File)
	if !isFile {
		return sourceFile{}, nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return sourceFile{}, err
	}
	path, pathErr := filepath.Abs(file.Name())
	contentHash, err := hashPrefix(file, info.Size())
	return sourceFile{fileVersion{path, info.Size(), info.ModTime().UnixNano(), contentHash}, file}, cmp.Or(pathErr, err)
}

func hashPrefix(content io.ReaderAt, sizeBytes int64) (entry.Hash, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, io.NewSectionReader(content, 0, sizeBytes))
	return entry.Hash(hash.Sum(nil)), err
}

// compareVersion returns the file's relation to earlier. One that was written again with the same content has none.
func (f sourceFile) compareVersion(earlier fileVersion) relation {
	switch {
	case f.Path == "" || f.Path != earlier.Path:
	case f.fileVersion == earlier:
		return relationSameFile
	case f.SizeBytes > earlier.SizeBytes:
		if prefixHash, err := hashPrefix(f.content, earlier.SizeBytes); err == nil && prefixHash == earlier.ContentHash {
			return relationLongerFile
		}
	}
	return relationNone
}
