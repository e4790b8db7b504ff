package audit

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// exportLockName marks a directory as an export, and keeps a second writer out.
const exportLockName = ".lock"

// Export audits source and writes what it verified to directory. Running it again resumes an
// interrupted export, or extends a finished one to the newest head. It writes the manifest, which
// completes the export, only if every position and earlier head matches the signed history, and the
// files of earlier runs still verify. It sets options.ProgressFile.
func Export(ctx context.Context, source OnlineSource, directory string, options Options) (*Report, error) {
	writer := &exportWriter{layout{directory}}
	lock, err := writer.lockDirectory()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	options.ProgressFile = filepath.Join(directory, ".progress.json")
	_, err = os.Stat(writer.getRecordDirectory())
	hasEarlierFiles := !errors.Is(err, fs.ErrNotExist)
	_, err = os.Stat(options.ProgressFile)
	isRerun := hasEarlierFiles || !errors.Is(err, fs.ErrNotExist)
	report, err := (&auditor{source: source, options: options, export: writer}).run(ctx)
	if err != nil || !report.isComplete() {
		return report, err
	}
	if isRerun {
		if err := writer.copyMissingStates(ctx, source, report); err != nil {
			return nil, err
		}
		if err := writer.checkFiles(ctx, source, report.Head, options); err != nil {
			return nil, err
		}
	}
	registryLog, err := source.GetRegistryLog(ctx)
	if err != nil {
		return nil, err
	}
	return report, writeManifest(directory, registryLog, report)
}

func writeManifest(directory string, registryLog verifier.RegistryLog, report *Report) error {
	return fileutil.WriteJSON(layout{directory}.getManifestPath(), manifest{
		FileHeader:    verifier.NewFileHeader(verifier.FormatExport, report.Shard, registryLog),
		FirstPosition: report.FirstPosition, Head: report.Head,
	}, 0o600)
}

// rebuildProgressFile lets a run without a progress file extend a valid export. Copying its pages again
// would invalidate it until the run ends, since new ones can split differently or cite later tombstones.
func (a *auditor) rebuildProgressFile(ctx context.Context, head proof.Head) error {
	path := a.export.getManifestPath()
	data, err := fileutil.ReadFile(path, fileutil.MaxManifestBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var earlier manifest
	if err := verifier.DecodeFile(data, &earlier); entry.GetCode(err) == entry.CodeUnsupportedVersion {
		return err
	} else if err != nil {
		return entry.Errorf(entry.CodeInvalidArgument, "%s is damaged (%v): remove it, or use another directory", path, err)
	}
	if err := a.checkExtendsManifest(ctx, earlier, head); err != nil {
		return err
	}
	// Under its own name, a partial file would make the next run overwrite the later pages.
	partialPath := a.options.ProgressFile + ".partial"
	if err := os.RemoveAll(partialPath); err != nil {
		return err
	}
	report, err := a.export.auditFiles(ctx, a.source, earlier.Head, Options{
		FirstPosition: earlier.FirstPosition, WorkerCount: a.options.WorkerCount, ProgressFile: partialPath,
	})
	if err == nil && report.isComplete() {
		return os.Rename(partialPath, a.options.ProgressFile)
	}
	return cmp.Or(os.RemoveAll(partialPath), ctx.Err()) // If the export is damaged, the run copies all of it.
}

// checkExtendsManifest fails unless head extends the head of the export that the run would overwrite.
func (a *auditor) checkExtendsManifest(ctx context.Context, earlier manifest, head proof.Head) error {
	conflict := newForkFailure(earlier.Head)
	switch {
	case earlier.Head.Origin != head.Origin:
		conflict = newFailure(0, entry.AsError(a.explainOtherOrigin(earlier.Head, head)))
	case earlier.Head.Size > head.Size:
		if err := checkEndIsConfirmed(a.source, earlier.Head.Size); err != nil {
			return err
		}
		conflict = newTruncationFailure(earlier.Head, head)
	default:
		if isPrefix, err := a.isPrefix(ctx, earlier.Head, head); isPrefix || err != nil {
			return err
		}
	}
	if earlier.Head.Origin == head.Origin {
		if err := a.source.VerifyHead(ctx, earlier.Head); err != nil {
			conflict = newFailure(0, entry.AsError(err))
		}
	}
	return entry.Errorf(conflict.Code, "the log does not extend the head in %s (%s): use another directory", a.export.getManifestPath(), conflict.Message)
}

type exportWriter struct{ layout }

func (w *exportWriter) lockDirectory() (*os.File, error) {
	if err := fileutil.CreateDirectory(w.directory); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(w.directory)
	if err != nil {
		return nil, err
	}
	lockPath := filepath.Join(w.directory, exportLockName)
	if _, err := os.Stat(lockPath); err != nil && len(files) > 0 {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "%s is neither empty nor an export: choose another directory", w.directory)
	}
	return fileutil.Lock(lockPath)
}

// copyMissingStates must precede checkFiles, which verifies the states that exist but needs none after the first position.
func (w *exportWriter) copyMissingStates(ctx context.Context, source Source, report *Report) error {
	positions, err := source.ListCheckpoints(ctx, report.FirstPosition, report.Head.Size)
	if err != nil {
		return err
	}
	for _, position := range positions {
		if _, err := os.Stat(w.getStatePath(position)); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		state, err := source.GetCheckpointState(ctx, position)
		if err == nil {
			err = w.writeState(position, state)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// auditFiles audits the directory up to head, as if it had that manifest.
func (w *exportWriter) auditFiles(ctx context.Context, source Source, head proof.Head, options Options) (*Report, error) {
	return Run(ctx, &ExportSource{layout: w.layout, manifest: manifest{Head: head}, verifyHead: source.VerifyHead, getRegistry: source.GetRegistry}, options)
}

// checkFiles fails unless auditFiles passes. The log has verified, so a failure is the directory's and has no integrity code.
func (w *exportWriter) checkFiles(ctx context.Context, source Source, head proof.Head, options Options) error {
	report, err := w.auditFiles(ctx, source, head, Options{FirstPosition: options.FirstPosition, WorkerCount: options.WorkerCount, OnProgress: options.OnProgress})
	if err == nil && !report.isComplete() {
		err = report.GetError()
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	return entry.Errorf(entry.CodeInvalidArgument, "a file of an earlier run in %s is missing or damaged (%s): remove %s to copy the shard again, or use another directory",
		w.directory, entry.AsError(err).Message, options.ProgressFile)
}

func (w *exportWriter) writeState(position uint64, state []byte) error {
	return writeExportFile(w.getStatePath(position), state)
}

// writePage also removes the pages that start inside this one, which an interrupted run leaves if
// it split the range differently.
func (w *exportWriter) writePage(page Page) error {
	stalePositions, err := w.listPages(page.FirstPosition+1, page.FirstPosition+uint64(len(page.ChainHashes))-1, listPageFiles)
	if err != nil {
		return err
	}
	for _, position := range stalePositions {
		if err := os.Remove(w.getPagePath(position)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return writeExportFile(w.getPagePath(page.FirstPosition), encodePageFile(page))
}

func writeExportFile(path string, data []byte) error {
	if err := fileutil.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return fileutil.WriteFile(path, data, 0o600)
}
