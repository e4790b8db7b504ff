package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

const partialSuffix = ".partial"

// directory is a Bucket at a path. It syncs every change, since an object may become the only copy.
type directory struct {
	path string
	// fileSlots bounds the threads that a hanging network file system can block. No holder waits for anything else.
	fileSlots *semaphore.Weighted
}

const fileSlotCount = 64

func newDirectory(path string) directory {
	return directory{path, semaphore.NewWeighted(fileSlotCount)}
}

// slotReleasingReader gives up its caller's slot during each read, because the producer of an upload makes requests too.
type slotReleasingReader struct {
	io.Reader
	fileSlots *semaphore.Weighted
}

func (r slotReleasingReader) Read(buffer []byte) (int, error) {
	r.fileSlots.Release(1)
	defer r.fileSlots.Acquire(context.Background(), 1) //nolint:errcheck // That context never ends.
	return r.Reader.Read(buffer)
}

// runInterruptibly returns when ctx ends even if operation is blocked in the file system.
func runInterruptibly[Result any](ctx context.Context, fileSlots *semaphore.Weighted, operation func() (Result, error)) (zero Result, _ error) {
	if err := fileSlots.Acquire(ctx, 1); err != nil {
		return zero, err
	}
	var result Result
	done := make(chan error, 1)
	go func() {
		defer fileSlots.Release(1)
		var err error
		result, err = operation()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

func runRequest[Result any](ctx context.Context, fileSlots *semaphore.Weighted, operation func() (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return runInterruptibly(ctx, fileSlots, operation)
}

func (d directory) getPath(name string) string {
	return filepath.Join(d.path, filepath.FromSlash(name))
}

func (d directory) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	return runPipe(write, func(content io.Reader) error {
		_, err := runInterruptibly(ctx, d.fileSlots, func() (any, error) {
			return nil, d.writeObjectFile(name, slotReleasingReader{content, d.fileSlots}, os.Rename)
		})
		return err
	})
}

func (d directory) PutMarker(ctx context.Context, name string, content []byte) error {
	_, err := runRequest(ctx, d.fileSlots, func() (any, error) { return nil, d.writeObjectFile(name, bytes.NewReader(content), os.Rename) })
	return err
}

// runPipe connects write to read, and returns once both have returned. It calls write only after read has begun to read.
func runPipe(write func(io.Writer) error, read func(io.Reader) error) error {
	reader, writer := io.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		// An empty write also blocks until the next Read.
		if _, err := writer.Write(nil); err != nil {
			return
		}
		// The wrapping keeps a reader from taking io.ErrUnexpectedEOF for the end of the object.
		if err := write(writer); err != nil {
			writer.CloseWithError(fmt.Errorf("produce the object: %w", err))
		}
		writer.CloseWithError(io.EOF)
	}()
	err := read(reader)
	reader.CloseWithError(err)
	<-done
	return err
}

func (d directory) writeObjectFile(name string, content io.Reader, moveFile func(source, target string) error) error {
	// Only Claim creates the store. It may have been unmounted since the caller's CheckCountry.
	if _, err := os.Stat(d.path); err != nil && !isCountryMarker(name) {
		return err
	}
	path := d.getPath(name)
	if err := fileutil.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "*"+partialSuffix)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = moveFile(file.Name(), path)
	}
	if err != nil {
		// If the removal fails otherwise, AbortUploads repeats it.
		if errors.Is(os.Remove(file.Name()), fs.ErrNotExist) {
			return ErrUploadAborted
		}
		return err
	}
	return fileutil.SyncDirectory(filepath.Dir(path))
}

func (d directory) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return runRequest(ctx, d.fileSlots, func() ([]byte, error) {
		file, err := os.Open(d.getPath(name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		data := make([]byte, length)
		if _, err = file.ReadAt(data, offset); errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return data, err
	})
}

func (d directory) listFiles(ctx context.Context, prefix string) ([]Object, error) {
	return runInterruptibly(ctx, d.fileSlots, func() (files []Object, _ error) {
		err := fs.WalkDir(os.DirFS(d.path), path.Dir(prefix), func(name string, file fs.DirEntry, err error) error {
			if err == nil && file.IsDir() && name != path.Dir(prefix) && !strings.HasPrefix(name+"/", prefix) {
				return fs.SkipDir
			}
			if err == nil && !file.IsDir() && strings.HasPrefix(name, prefix) {
				var info fs.FileInfo
				if info, err = file.Info(); err == nil {
					files = append(files, Object{Name: name, Size: info.Size()})
				}
			}
			if err == nil || errors.Is(err, fs.ErrNotExist) {
				return ctx.Err()
			}
			return err
		})
		return files, err
	})
}

func isPartial(file Object) bool { return strings.HasSuffix(file.Name, partialSuffix) }

func (d directory) List(ctx context.Context, prefix string) ([]Object, error) {
	files, err := d.listFiles(ctx, prefix)
	return slices.DeleteFunc(files, isPartial), err
}

func (d directory) Delete(ctx context.Context, name string) error {
	_, err := runRequest(ctx, d.fileSlots, func() (any, error) {
		if err := os.Remove(d.getPath(name)); err != nil {
			return nil, err
		}
		return nil, fileutil.SyncDirectory(filepath.Dir(d.getPath(name)))
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d directory) ListUploads(ctx context.Context, prefix string) (names []string, _ error) {
	files, err := d.listFiles(ctx, prefix)
	for _, file := range files {
		if isPartial(file) {
			names = append(names, file.Name)
		}
	}
	return names, err
}

func (d directory) AbortUploads(ctx context.Context, prefix string) error {
	names, err := d.ListUploads(ctx, prefix)
	for i := 0; i < len(names) && err == nil; i++ {
		err = d.Delete(ctx, names[i])
	}
	return err
}

func (directory) CheckDeletion(context.Context) error { return nil }
