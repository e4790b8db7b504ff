package removedkeys

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// runStore keeps runs in a directory, or on the heap if that is "".
type runStore struct {
	directory string
	// onWriteError is told why something is only in memory.
	onWriteError func(error)
	// onDamage is that of each run.
	onDamage func()
}

// sourceError marks a failure of a run's producer, as opposed to one of its file.
type sourceError struct{ error }

func (s runStore) getPath(header runHeader) string {
	return filepath.Join(s.directory, header.digest.String())
}

// openRun maps the file of a run. If that fails, the result is damaged.
func (s runStore) openRun(header runHeader) *run {
	opened := &run{runHeader: header, onDamage: s.onDamage}
	opened.isDamaged.Store(s.directory == "" || opened.mapFile(s.getPath(header)) != nil)
	return opened
}

func (r *run) mapFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || uint64(info.Size()) != r.size {
		return errors.Join(errDamaged, err)
	}
	if r.data, err = unix.Mmap(int(file.Fd()), 0, int(r.size), unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return fmt.Errorf("map %s: %w", path, err)
	}
	// Munmap fails only for a slice that Mmap has not returned.
	runtime.AddCleanup(r, func(data []byte) { _ = unix.Munmap(data) }, r.data)
	return nil
}

// createRun stores what write produces. If the disk refuses the file, it calls write again for a run on the heap.
func (s runStore) createRun(ctx context.Context, write func(io.Writer) (runHeader, error)) (*run, error) {
	if s.directory != "" {
		created, err := s.createFile(write)
		if source, isSourceError := errors.AsType[sourceError](err); isSourceError {
			return nil, source.error
		} else if err == nil || ctx.Err() != nil {
			return created, err
		}
		s.onWriteError(err)
	}
	var buffer bytes.Buffer
	header, err := write(&buffer)
	header.digest = sha256.Sum256(buffer.Bytes())
	return &run{runHeader: header, data: slices.Clip(bytes.Clone(buffer.Bytes())), onDamage: s.onDamage}, err
}

// errorRecorder keeps the error of its Writer.
type errorRecorder struct {
	io.Writer
	err error
}

func (r *errorRecorder) Write(data []byte) (count int, _ error) {
	count, r.err = r.Writer.Write(data)
	return count, r.err
}

func (s runStore) createFile(write func(io.Writer) (runHeader, error)) (*run, error) {
	temporaryPath := filepath.Join(s.directory, "unnamed")
	if err := fileutil.CreateDirectory(s.directory); err != nil {
		return nil, err
	}
	file, err := renameio.NewPendingFile(temporaryPath, renameio.WithTempDir(s.directory))
	if err != nil {
		return nil, err
	}
	defer file.Cleanup() //nolint:errcheck // removeOtherFiles deletes what is left.
	hasher := sha256.New()
	output := &errorRecorder{Writer: io.MultiWriter(file, hasher)}
	header, err := write(output)
	if output.err != nil {
		return nil, output.err
	} else if err != nil {
		return nil, sourceError{err}
	}
	hasher.Sum(header.digest[:0])
	if err := file.CloseAtomicallyReplace(); err != nil {
		return nil, err
	} else if err := os.Rename(temporaryPath, s.getPath(header)); err != nil {
		return nil, err
	}
	created := &run{runHeader: header, onDamage: s.onDamage}
	return created, created.mapFile(s.getPath(header))
}

// removeOtherFiles deletes every file but those of runs and of the journal.
func (s runStore) removeOtherFiles(runs []*run) error {
	files, err := os.ReadDir(s.directory)
	for _, file := range files {
		isRun := slices.ContainsFunc(runs, func(kept *run) bool { return kept.digest.String() == file.Name() })
		if !isRun && file.Name() != journalName && file.Name() != nextJournalName {
			err = errors.Join(err, os.Remove(filepath.Join(s.directory, file.Name())))
		}
	}
	return err
}
