package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

const (
	minFileSize = 1 << 20
	// targetFileDuration is how long a file should last at the recent write rate.
	targetFileDuration = 5 * time.Second
	maxSpareCount      = 16
	// maxZeroedFileSize is the size up to which a new file is written with zeros. That saves a small
	// sync 0.1 ms, but would double the bytes that a busy log writes until its files are recycled.
	maxZeroedFileSize = 8 << 20
	// zeroWriteSize bounds how long one preallocating write can delay a sync.
	zeroWriteSize = 256 << 10
)

var getZeroBlocks = sync.OnceValue(func() []byte { return allocateAligned(zeroWriteSize) })

// dropRequest is a call of Drop, PrepareErase or Erase.
type dropRequest struct {
	beforeSequence  uint64
	isErasure       bool
	stopsRecycling  bool
	done            func(error)
	files           []*logFile // to recycle or remove, oldest first
	filesToTruncate []logFile
}

// filePool keeps directory changes and preallocation off the writer's goroutine. A spare file is
// durably named. If it is small or recycled, its blocks are written too, so that syncing a batch
// in it changes no file system metadata.
type filePool struct {
	log     *Log
	stopped chan struct{}
	// Only the pool's goroutine uses these.
	lastName           fileName
	isRecyclingStopped bool

	mutex    sync.Mutex
	changed  sync.Cond
	spares   []*logFile // in ascending order of number
	drops    []*dropRequest
	fileSize int64
	isClosed bool
	err      error // why no spare will come
}

func startFilePool(l *Log, lastName fileName) *filePool {
	p := &filePool{log: l, lastName: lastName, stopped: make(chan struct{}), fileSize: min(minFileSize, l.options.MaxFileSize)}
	p.changed.L = &p.mutex
	go p.run()
	return p
}

// update runs change under the mutex and wakes all waiters.
func (p *filePool) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	p.changed.Broadcast()
}

func (p *filePool) enqueueDrop(request *dropRequest) {
	p.update(func() { p.drops = append(p.drops, request) })
}

// adjustFileSize sizes new files from the bytes that the last one received and its time in use.
func (p *filePool) adjustFileSize(usedBytes int64, elapsed time.Duration) {
	size := int64(float64(usedBytes) * min(4, float64(targetFileDuration)/float64(elapsed+1)))
	p.update(func() { p.fileSize = min(roundUpToBlock(max(size, minFileSize)), p.log.options.MaxFileSize) })
}

// takeSpare returns the next file, or nil if none is ready and shouldWait is false. It hands out
// none during an erasure, which would miss a recycled file that became active.
func (p *filePool) takeSpare(shouldWait bool) (*logFile, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.spares) == 0 || slices.ContainsFunc(p.drops, func(r *dropRequest) bool { return r.isErasure }) {
		if p.err != nil || !shouldWait {
			return nil, p.err
		}
		p.changed.Wait()
	}
	spare := p.spares[0]
	p.spares = p.spares[1:]
	p.changed.Broadcast()
	return spare, nil
}

// close finishes the queued drops and stops the goroutine.
func (p *filePool) close() {
	p.update(func() { p.isClosed = true })
	<-p.stopped
	for _, spare := range p.spares {
		_ = spare.handle.Close() // holds no record
	}
}

func (p *filePool) run() {
	defer close(p.stopped)
	var err error // once set, the directory is not changed again
	for {
		p.mutex.Lock()
		for len(p.drops) == 0 && !p.isClosed && (len(p.spares) > 0 || p.err != nil) {
			p.changed.Wait()
		}
		drops, isClosed, fileSize := p.drops, p.isClosed, p.fileSize
		p.mutex.Unlock()
		switch {
		case len(drops) > 0:
			if err == nil {
				err = p.dropFiles(drops[0], fileSize)
			}
			p.reportFailure(err)
			p.update(func() { p.drops = p.drops[1:] })
			drops[0].done(err)
		case isClosed:
			return
		default:
			err = p.createSpare(fileSize)
			p.reportFailure(err)
		}
	}
}

func (p *filePool) reportFailure(err error) {
	if err != nil {
		p.log.stop(fmt.Errorf("write-ahead log failed: %w", err))
		p.update(func() { p.err = err })
	}
}

// createSpare adds a file that takes size bytes. Below the reserve it allocates no blocks ahead, since the
// rewrites of a wipe count on all of the free space. On a full disk it pauses and adds none.
func (p *filePool) createSpare(size int64) error {
	p.lastName.number++
	spare := &logFile{name: p.lastName, size: size}
	handle, err := p.log.disk.openFile(spare.name.String())
	if err == nil && size <= maxZeroedFileSize && p.log.CheckSpace() == nil {
		if err = writeZeros(handle, size); err != nil {
			_ = handle.Close()
			if err := p.log.disk.removeFile(spare.name.String()); err != nil {
				return err
			}
		}
	}
	if fileutil.IsSpaceError(err) {
		time.Sleep(spaceRetryInterval)
		p.update(func() { p.fileSize = min(minFileSize, size) })
		if errors.Is(p.log.getError(), ErrClosed) {
			p.update(func() { p.err = ErrClosed })
		}
		return nil
	}
	if err != nil {
		return err
	}
	spare.handle = handle
	return p.publishSpare(spare)
}

func writeZeros(file diskFile, size int64) error {
	for offset := int64(0); offset < size; offset += zeroWriteSize {
		if _, err := file.WriteAt(getZeroBlocks()[:min(zeroWriteSize, size-offset)], offset); err != nil {
			return err
		}
	}
	return file.syncData()
}

func (p *filePool) publishSpare(spare *logFile) error {
	if err := p.log.disk.syncDirectory(); err != nil {
		_ = spare.handle.Close()
		return err
	}
	p.update(func() { p.spares = append(p.spares, spare) })
	return nil
}

// dropFiles syncs the directory after each file, so that a crash leaves no gap in the log.
func (p *filePool) dropFiles(request *dropRequest, fileSize int64) error {
	p.isRecyclingStopped = request.stopsRecycling || p.isRecyclingStopped && !request.isErasure
	canRecycle := !request.isErasure && !p.isRecyclingStopped && p.log.CheckSpace() == nil
	for _, file := range request.files {
		dispose := p.removeFile
		if canRecycle && p.countSpares() < maxSpareCount && file.size >= fileSize/2 {
			dispose = p.recycleFile
		}
		if err := dispose(file); err != nil {
			return err
		}
	}
	for _, file := range request.filesToTruncate {
		if err := truncateFile(p.log.disk, file); err != nil {
			return err
		}
	}
	if canRecycle {
		return nil
	}
	if err := p.removeRecycledSpares(); err != nil || !request.stopsRecycling || p.countSpares() > 0 {
		return err
	}
	// The Rotate that follows stops the log until it has a spare, and further drops would delay that.
	return p.createSpare(fileSize)
}

func (p *filePool) countSpares() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.spares)
}

// removeFile frees the file's blocks only once its name is durably gone, since a shortened file
// would be a gap in the log.
func (p *filePool) removeFile(file *logFile) error {
	handle, err := p.log.disk.openFile(file.name.String())
	if err != nil {
		return err
	}
	defer func() { _ = handle.Close() }()
	if err := p.log.disk.removeFile(file.name.String()); err != nil {
		return err
	}
	if err := p.log.disk.syncDirectory(); err != nil {
		return err
	}
	_ = shrinkFile(handle, file.size, 0) // Close frees what is left.
	return nil
}

// recycleFile gives file a new number, which invalidates the batch headers in it.
func (p *filePool) recycleFile(file *logFile) (err error) {
	p.lastName.number++
	spare := &logFile{name: p.lastName, size: file.size, isRecycled: true}
	if err := p.log.disk.renameFile(file.name.String(), spare.name.String()); err != nil {
		return err
	}
	if spare.handle, err = p.log.disk.openFile(spare.name.String()); err != nil {
		return err
	}
	return p.publishSpare(spare)
}

func (p *filePool) removeRecycledSpares() error {
	var recycled []*logFile
	p.update(func() {
		p.spares = slices.DeleteFunc(p.spares, func(spare *logFile) bool {
			if spare.isRecycled {
				recycled = append(recycled, spare)
			}
			return spare.isRecycled
		})
	})
	var err error
	for _, spare := range recycled {
		err = errors.Join(err, spare.handle.Close(), p.removeFile(spare))
	}
	return err
}
