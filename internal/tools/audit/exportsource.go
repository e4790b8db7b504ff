package audit

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxExportFileBytes is above the size of any page or verifier state that a replica serves.
const maxExportFileBytes = verifier.MaxStateBytes

var pageFiles = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// ExportSource is the Source for an export directory.
type ExportSource struct {
	layout
	manifest    manifest
	verifyHead  func(context.Context, proof.Head) error
	getRegistry func(context.Context) (*verifier.Registry, error)
	// buckets caches directory listings, so that the whole audit sees one set of files.
	buckets sync.Map
}

// OpenExport opens the export in directory and verifies its registry and head against trust.
func OpenExport(directory string, trust verifier.Trust) (*ExportSource, error) {
	source := &ExportSource{layout: layout{directory}}
	data, err := fileutil.ReadFile(source.getManifestPath(), fileutil.MaxManifestBytes)
	if err != nil {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "%s is not a complete export: %v", directory, err)
	}
	if err := verifier.DecodeFile(data, &source.manifest); err != nil {
		return nil, err
	}
	head := source.manifest.Head
	registry, err := source.manifest.VerifyHeader(verifier.FormatExport, trust, head)
	if err != nil {
		return nil, err
	}
	source.getRegistry = func(context.Context) (*verifier.Registry, error) { return registry, nil }
	source.verifyHead = func(_ context.Context, head proof.Head) error {
		return registry.VerifyHead(source.manifest.Shard, head)
	}
	if first := source.manifest.FirstPosition; first == 0 || first > head.Size {
		return nil, entry.Errorf(entry.CodeInvalidProof, "export's first position %d is not between 1 and its head's size %d", first, head.Size)
	}
	if first := source.manifest.FirstPosition; first != entry.GenesisPosition {
		if _, err := readExportFile(source.getStatePath(first), new(bytes.Buffer)); err != nil {
			return nil, err
		}
	}
	if _, err := trust.VerifyCosignatures(head, registry); err != nil {
		return nil, err
	}
	return source, nil
}

// SelectRange returns Options.FirstPosition for an audit from checkpoint, or from the genesis if checkpoint
// is 0. It fails if the export lacks that start or ends before minPosition. Nothing signs the manifest's
// first position, so it never chooses the start.
func (s *ExportSource) SelectRange(checkpoint, minPosition uint64) (uint64, error) {
	if size := s.manifest.Head.Size; size < minPosition {
		return 0, entry.Errorf(entry.CodePositionNotReached, "export ends at position %d, before %d", size, minPosition)
	}
	checkpoint = max(checkpoint, entry.GenesisPosition)
	if first := s.manifest.FirstPosition; checkpoint == first {
		return first, nil
	} else if checkpoint < first {
		return 0, entry.Errorf(entry.CodeInvalidArgument,
			"export lacks positions %d to %d: obtain a complete one, or give --from-checkpoint %d if an earlier audit covered them", checkpoint, first-1, first)
	}
	if _, err := os.Stat(s.getStatePath(checkpoint)); err != nil {
		return 0, entry.Errorf(entry.CodeNotFound, "export has no checkpoint at position %d: %s lists those that it has", checkpoint, s.getStateDirectory())
	}
	return checkpoint, nil
}

// GetHead implements Source.
func (s *ExportSource) GetHead(context.Context) (proof.Head, error) { return s.manifest.Head, nil }

// GetRegistry implements Source.
func (s *ExportSource) GetRegistry(ctx context.Context) (*verifier.Registry, error) {
	return s.getRegistry(ctx)
}

// VerifyHead implements Source.
func (s *ExportSource) VerifyHead(ctx context.Context, head proof.Head) error {
	return s.verifyHead(ctx, head)
}

// ReadPage implements Source. It refuses overlapping page files, so GetRecord can only return a
// record that the audit also verifies.
func (s *ExportSource) ReadPage(_ context.Context, from, _ uint64, accept func(Page) error) error {
	page, err := s.readPageSuffix(from)
	if err != nil {
		return err
	}
	if err := accept(page); err != nil {
		return err
	}
	overlapping, err := s.listPages(from+1, from+uint64(len(page.ChainHashes))-1, s.listBucket)
	if err == nil && len(overlapping) > 0 {
		return newFailure(overlapping[0], entry.Errorf(entry.CodeChainMismatch, "%s overlaps the page before it", s.getPagePath(overlapping[0])))
	}
	return err
}

// GetRecord implements Source.
func (s *ExportSource) GetRecord(_ context.Context, position uint64, _ proof.Head) (entry.Record, error) {
	page, err := s.readPageSuffix(position)
	if err != nil {
		return entry.Record{}, err
	}
	if records, _ := entry.DecodeRecords(position, page.Records); len(records) > 0 {
		return records[0], nil
	}
	return entry.Record{}, entry.Errorf(entry.CodeTruncated, "export has no record at position %d", position)
}

// readPageSuffix returns the page that has position, without its earlier records.
func (s *ExportSource) readPageSuffix(position uint64) (Page, error) {
	starts, err := s.listPages(position-min(position, bucketPositions), position, s.listBucket)
	if err != nil {
		return Page{}, err
	}
	if len(starts) > 0 && starts[len(starts)-1] < position {
		first := starts[len(starts)-1]
		page, err := s.readPageFile(first)
		if err != nil {
			return Page{}, err
		}
		if skipCount := position - first; skipCount < uint64(len(page.ChainHashes)) {
			if page.Records, err = entry.SkipRecords(page.Records, int(skipCount)); err != nil {
				return Page{}, entry.Errorf(entry.CodeCorruptData, "%s does not decode: %v", s.getPagePath(first), err)
			}
			page.FirstPosition, page.ChainHashes = page.FirstPosition+skipCount, page.ChainHashes[skipCount:]
			return page, nil
		}
	}
	return s.readPageFile(position)
}

// ListCheckpoints implements Source.
func (s *ExportSource) ListCheckpoints(_ context.Context, from, to uint64) ([]uint64, error) {
	positions, err := listPositionFiles(s.getStateDirectory(), stateExtension)
	return slices.Clone(selectRange(positions, from, to)), err
}

// GetCheckpointState implements Source.
func (s *ExportSource) GetCheckpointState(_ context.Context, position uint64) ([]byte, error) {
	return readExportFile(s.getStatePath(position), new(bytes.Buffer))
}

// ProveConsistency implements Source. An export holds no such proofs.
func (s *ExportSource) ProveConsistency(_ context.Context, oldSize, _ uint64) ([]entry.Hash, error) {
	return nil, entry.Errorf(entry.CodeInvalidArgument,
		"a head of size %d is before the audited range, and an export cannot prove it: start earlier, or audit online", oldSize)
}

func (s *ExportSource) listBucket(directory string) ([]uint64, error) {
	cached, found := s.buckets.Load(directory)
	if !found {
		positions, err := listPageFiles(directory)
		if err != nil {
			return nil, err
		}
		cached, _ = s.buckets.LoadOrStore(directory, positions)
	}
	return cached.([]uint64), nil
}

func (s *ExportSource) readPageFile(first uint64) (Page, error) {
	file := pageFiles.Get().(*bytes.Buffer)
	data, err := readExportFile(s.getPagePath(first), file)
	if err != nil {
		return Page{}, err
	}
	page, err := decodePageFile(data)
	page.Release = func() { pageFiles.Put(file) }
	return page, err
}

// readExportFile returns the content of a file, in the memory of buffer.
func readExportFile(path string, buffer *bytes.Buffer) ([]byte, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, entry.Errorf(entry.CodeTruncated, "%s is missing", path)
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular() || info.Size() > maxExportFileBytes:
		return nil, entry.Errorf(entry.CodeCorruptData, "%s is not a regular file of at most %d bytes", path, maxExportFileBytes)
	}
	return fileutil.ReadFileInto(buffer, path, maxExportFileBytes)
}
