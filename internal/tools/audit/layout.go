package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	pageFileVersion = 1
	pageExtension   = ".page"
	stateExtension  = ".state"
	// bucketPositions bounds the number of page files in one directory. It exceeds the number of
	// records in any page, so a page spans at most two buckets.
	bucketPositions = 1 << 20
)

// manifest is the content of an export's export.json.
type manifest struct {
	verifier.FileHeader
	FirstPosition uint64     `json:"first_position"`
	Head          proof.Head `json:"head"`
}

// layout names the files of an export directory, as docs/reference/format.md specifies.
type layout struct{ directory string }

func formatPosition(position uint64) string { return fmt.Sprintf("%020d", position) }

func (l layout) getManifestPath() string { return filepath.Join(l.directory, "export.json") }

func (l layout) getStateDirectory() string { return filepath.Join(l.directory, "checkpoints") }

func (l layout) getStatePath(position uint64) string {
	return filepath.Join(l.getStateDirectory(), formatPosition(position)+stateExtension)
}

func (l layout) getRecordDirectory() string { return filepath.Join(l.directory, "records") }

func (l layout) getBucketDirectory(position uint64) string {
	return filepath.Join(l.getRecordDirectory(), formatPosition(position-position%bucketPositions))
}

func (l layout) getPagePath(first uint64) string {
	return filepath.Join(l.getBucketDirectory(first), formatPosition(first)+pageExtension)
}

// listPages returns the first positions of the page files that start in [from, to], in ascending
// order. The range spans at most a few buckets.
func (l layout) listPages(from, to uint64, listBucket func(directory string) ([]uint64, error)) ([]uint64, error) {
	var positions []uint64
	for bucket := from - from%bucketPositions; bucket <= to; bucket += bucketPositions {
		listed, err := listBucket(l.getBucketDirectory(bucket))
		if err != nil {
			return nil, err
		}
		positions = append(positions, selectRange(listed, max(from, bucket), min(to, bucket+bucketPositions-1))...)
	}
	return positions, nil
}

func selectRange(ascending []uint64, from, to uint64) []uint64 {
	start, _ := slices.BinarySearch(ascending, from)
	end, _ := slices.BinarySearch(ascending, to+1)
	return ascending[start:max(start, end)]
}

func listPageFiles(directory string) ([]uint64, error) {
	return listPositionFiles(directory, pageExtension)
}

// listPositionFiles returns the positions that name the files with extension, in ascending order.
func listPositionFiles(directory, extension string) ([]uint64, error) {
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var positions []uint64
	for _, file := range files {
		position, err := strconv.ParseUint(strings.TrimSuffix(file.Name(), extension), 10, 64)
		if err == nil && file.Name() == formatPosition(position)+extension {
			positions = append(positions, position)
		}
	}
	return positions, nil
}

func encodePageFile(page Page) []byte {
	appendHash := func(buffer []byte, hash entry.Hash) []byte { return append(buffer, hash[:]...) }
	buffer := make([]byte, 0, len(page.Records)+32*len(page.ChainHashes)+8<<10)
	buffer = binary.AppendUvarint(append(buffer, pageFileVersion), page.FirstPosition)
	buffer = codec.AppendBytes(buffer, page.Head.Encode())
	buffer = codec.AppendList(buffer, page.ConsistencyPath, appendHash)
	buffer = codec.AppendList(buffer, page.ChainHashes, appendHash)
	return codec.AppendBytes(buffer, page.Records)
}

func decodePageFile(data []byte) (Page, error) {
	readHash := func(reader *codec.Reader) (hash entry.Hash) {
		reader.ReadInto(hash[:])
		return hash
	}
	reader := codec.NewReader(data)
	if version := reader.ReadUint8(); version != pageFileVersion {
		reader.Fail("version is %d, expected %d", version, pageFileVersion)
	}
	page := Page{FirstPosition: reader.ReadUvarint()}
	var err error
	if page.Head, err = proof.ParseHead(reader.ReadBytes()); err != nil {
		reader.Fail("%v", err)
	}
	page.ConsistencyPath = codec.ReadList(&reader, 64, readHash)
	if page.ChainHashes = make([]entry.Hash, reader.ReadCount(bucketPositions)); len(page.ChainHashes) == 0 {
		reader.Fail("page has no chain hashes")
	}
	for i := range page.ChainHashes {
		reader.ReadInto(page.ChainHashes[i][:])
	}
	page.Records = reader.ReadBytes()
	if err := reader.Finish(); err != nil {
		return Page{}, entry.Errorf(entry.CodeCorruptData, "page file does not decode: %v", err)
	}
	return page, nil
}
