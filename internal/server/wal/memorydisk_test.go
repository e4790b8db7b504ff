package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
)

const sectorSize = 512

// errPowerLoss stops the log and leaves the unsynced sectors for copyAfterPowerLoss to decide.
var errPowerLoss = fmt.Errorf("power loss: %w", syscall.EIO)

// memoryDisk models a disk with a volatile cache. A failed sync forgets which sectors were dirty
// but still serves them, as Linux does.
type memoryDisk struct {
	mutex        sync.Mutex
	files        map[string]*memoryFile
	durableFiles map[string]*memoryFile
	// pendingChanges are the unsynced directory changes, of which a power loss keeps any subset.
	pendingChanges []func(map[string]*memoryFile)
	freeBytes      int64
	// beforeOperation runs without the mutex before each change, and may fail it or block.
	beforeOperation func(operation string) error
}

type memoryFile struct {
	disk            *memoryDisk
	cached, durable []byte
	dirtySectors    map[int]bool
}

func newMemoryDisk() *memoryDisk {
	return &memoryDisk{files: map[string]*memoryFile{}, durableFiles: map[string]*memoryFile{}, freeBytes: 1 << 40}
}

func (d *memoryDisk) setHook(hook func(operation string) error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.beforeOperation = hook
}

func (d *memoryDisk) runOperation(operation string, change func()) error {
	d.mutex.Lock()
	hook := d.beforeOperation
	d.mutex.Unlock()
	if hook != nil {
		if err := hook(operation); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change()
	return nil
}

func (d *memoryDisk) changeDirectory(change func(map[string]*memoryFile)) {
	change(d.files)
	d.pendingChanges = append(d.pendingChanges, change)
}

func (d *memoryDisk) listFiles() ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.files)), nil
}

func (d *memoryDisk) readFile(name string) ([]byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return bytes.Clone(d.files[name].cached), nil
}

func (d *memoryDisk) openFile(name string) (diskFile, error) {
	var file *memoryFile
	err := d.runOperation("open", func() {
		if file = d.files[name]; file == nil {
			file = &memoryFile{disk: d, dirtySectors: map[int]bool{}}
			d.changeDirectory(func(files map[string]*memoryFile) { files[name] = file })
		}
	})
	return file, err
}

func (d *memoryDisk) renameFile(oldName, newName string) error {
	return d.runOperation("rename", func() {
		file := d.files[oldName]
		d.changeDirectory(func(files map[string]*memoryFile) {
			delete(files, oldName)
			files[newName] = file
		})
	})
}

func (d *memoryDisk) removeFile(name string) error {
	return d.runOperation("remove", func() {
		d.changeDirectory(func(files map[string]*memoryFile) { delete(files, name) })
	})
}

func (d *memoryDisk) syncDirectory() error {
	return d.runOperation("syncDirectory", func() { d.durableFiles, d.pendingChanges = maps.Clone(d.files), nil })
}

func (d *memoryDisk) getFreeBytes() (int64, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.freeBytes, nil
}

func resizeBytes(content []byte, size int) []byte {
	return append(content[:min(size, len(content))], make([]byte, max(0, size-len(content)))...)
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data)%blockSize != 0 || offset%blockSize != 0 {
		return 0, fs.ErrInvalid
	}
	return len(data), f.disk.runOperation("write", func() {
		end := int(offset) + len(data)
		f.cached = resizeBytes(f.cached, max(end, len(f.cached)))
		copy(f.cached[offset:], data)
		for start := int(offset); start < end; start += sectorSize {
			f.dirtySectors[start] = true
		}
	})
}

func (f *memoryFile) Truncate(size int64) error {
	return f.disk.runOperation("truncate", func() { f.cached = resizeBytes(f.cached, int(size)) })
}

func (f *memoryFile) Close() error { return nil }

func (f *memoryFile) syncData() error {
	err := f.disk.runOperation("sync", func() { f.durable = f.mergeSectors(len(f.cached), func() bool { return true }) })
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if !errors.Is(err, errPowerLoss) {
		clear(f.dirtySectors)
	}
	return err
}

// mergeSectors returns size bytes of the durable content with the selected dirty sectors applied.
func (f *memoryFile) mergeSectors(size int, isWritten func() bool) []byte {
	content := resizeBytes(bytes.Clone(f.durable), size)
	for _, start := range slices.Sorted(maps.Keys(f.dirtySectors)) {
		if start < min(size, len(f.cached)) && isWritten() {
			copy(content[start:], f.cached[start:start+sectorSize])
		}
	}
	return content
}

// copyAfterPowerLoss returns the disk with a random subset of its unsynced changes.
func (d *memoryDisk) copyAfterPowerLoss(random *rand.Rand) *memoryDisk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	files := maps.Clone(d.durableFiles)
	for _, change := range d.pendingChanges {
		if random.IntN(2) == 0 {
			change(files)
		}
	}
	result := newMemoryDisk()
	survivalRate := []float64{0, 0.5, 0.95, 1}[random.IntN(4)]
	for _, name := range slices.Sorted(maps.Keys(files)) {
		file := files[name]
		size := []int{len(file.cached), len(file.durable)}[random.IntN(2)]
		result.putFile(name, file.mergeSectors(size, func() bool { return random.Float64() < survivalRate }))
	}
	return result
}

// copyImage returns a disk on which everything that was written is durable.
func (d *memoryDisk) copyImage() *memoryDisk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	result := newMemoryDisk()
	for name, file := range d.files {
		result.putFile(name, bytes.Clone(file.cached))
	}
	return result
}

func (d *memoryDisk) putFile(name string, content []byte) {
	file := &memoryFile{disk: d, cached: content, durable: bytes.Clone(content), dirtySectors: map[int]bool{}}
	d.files[name], d.durableFiles[name] = file, file
}

func (d *memoryDisk) containsBytes(text string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, files := range []map[string]*memoryFile{d.files, d.durableFiles} {
		for _, file := range files {
			if bytes.Contains(file.cached, []byte(text)) || bytes.Contains(file.durable, []byte(text)) {
				return true
			}
		}
	}
	return false
}
