package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

var errUnreachable = errors.New("the simulated connection failed")

// storeFault is what happens to one request.
type storeFault int

const (
	noFault storeFault = iota
	// requestFails has no effect.
	requestFails
	// responseIsLost fails, but a change takes effect.
	responseIsLost
	// requestIsDelayed fails, and a change takes effect much later.
	requestIsDelayed
	// storeLies acknowledges a change without making it, alters a read, or omits objects from a listing.
	storeLies
	storeFaultCount
)

// bucket is the object store.
type bucket struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// uploads has the names of the unfinished uploads.
	uploads map[string]bool
	// delayedChanges are called with mutex held.
	delayedChanges []func()
	// fault applies to every request.
	fault storeFault
}

func (b *bucket) update(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
}

// listSegmentNames returns the names of the segments' objects, in the order of their positions.
func (b *bucket) listSegmentNames() (names []string) {
	b.update(func() { names = slices.Sorted(maps.Keys(b.objects)) })
	return slices.DeleteFunc(names, func(name string) bool { return !isSegmentName(name) })
}

func isSegmentName(name string) bool {
	return strings.HasPrefix(name, "shards/") && !isMarkerName(name)
}

func isMarkerName(name string) bool { return strings.HasSuffix(name, ".deleting") }

// connection is one process's objectstore.Bucket.
type connection struct {
	*bucket
	process *process
}

// beginRequest suspends a task, and returns the request's fault with c.mutex held.
func (c connection) beginRequest(ctx context.Context) storeFault {
	fault, wasAlive := noFault, !c.process.isDead.Load()
	if yield(ctx) && c.process.cluster.drawFault(0.03) {
		fault = storeFault(c.process.cluster.random.IntN(int(storeFaultCount)))
	}
	c.mutex.Lock()
	switch {
	case !wasAlive:
		return requestFails
	case c.process.isDead.Load():
		return requestIsDelayed
	}
	return max(fault, c.fault)
}

func (c connection) requestChange(ctx context.Context, description string, change func()) error {
	defer yield(ctx)
	fault := c.beginRequest(ctx)
	defer c.mutex.Unlock()
	c.process.cluster.tracef("node %d: %s, fault %d", c.process.nodeIndex, description, fault)
	switch fault {
	case noFault, responseIsLost:
		change()
	case requestIsDelayed:
		c.delayedChanges = append(c.delayedChanges, change)
	}
	if fault == noFault || fault == storeLies {
		return nil
	}
	return errUnreachable
}

// Put requires an object to lack what was erased before the store had its upload, since no abort for those tombstones is due.
func (c connection) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	var creationPosition uint64
	err := c.requestChange(ctx, "create the upload "+name, func() { c.uploads[name], creationPosition = true, c.process.cluster.committedPosition })
	if err != nil {
		return err
	}
	var content bytes.Buffer
	if err := write(&content); err != nil {
		return err
	}
	c.process.cluster.checkObject(name, content.Bytes(), max(creationPosition, c.process.stepStartPosition))
	var abortErr error
	err = c.requestChange(ctx, "put "+name, func() {
		if !c.uploads[name] {
			abortErr = objectstore.ErrUploadAborted
			return
		}
		c.objects[name] = content.Bytes()
		delete(c.uploads, name)
	})
	return cmp.Or(err, abortErr)
}

func (c connection) PutMarker(ctx context.Context, name string, content []byte) error {
	return c.requestChange(ctx, "put "+name, func() { c.objects[name] = content })
}

func (c connection) Delete(ctx context.Context, name string) error {
	return c.requestChange(ctx, "delete "+name, func() { delete(c.objects, name) })
}

func (c connection) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	fault := c.beginRequest(ctx)
	defer c.mutex.Unlock()
	content, exists := c.objects[name]
	switch {
	case fault != noFault && fault != storeLies:
		return nil, errUnreachable
	case !exists:
		return nil, fs.ErrNotExist
	case offset+length > int64(len(content)):
		return nil, io.ErrUnexpectedEOF
	}
	data := bytes.Clone(content[offset : offset+length])
	if fault == storeLies {
		data[length/2] ^= 1
	}
	return data, nil
}

func (c connection) List(ctx context.Context, prefix string) (objects []objectstore.Object, _ error) {
	fault := c.beginRequest(ctx)
	defer c.mutex.Unlock()
	if fault != noFault && fault != storeLies {
		return nil, errUnreachable
	}
	for name, content := range c.objects {
		if strings.HasPrefix(name, prefix) && (fault == noFault || name[len(name)-1]%2 == 0) {
			objects = append(objects, objectstore.Object{Name: name, Size: int64(len(content))})
		}
	}
	return objects, nil
}

func (c connection) ListUploads(_ context.Context, prefix string) (names []string, _ error) {
	c.update(func() { names = slices.Sorted(maps.Keys(c.uploads)) })
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), nil
}

func (c connection) AbortUploads(ctx context.Context, prefix string) error {
	names, err := c.ListUploads(ctx, prefix)
	for _, name := range names {
		err = errors.Join(err, c.requestChange(ctx, "abort "+name, func() { delete(c.uploads, name) }))
	}
	return err
}

func (connection) Create(context.Context, string, []byte) error { return errors.ErrUnsupported }

func (connection) CheckDeletion(context.Context) error { return nil }
