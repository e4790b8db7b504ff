// Package stripe sends one stripe's fragments to the children of a replica or a relay.
//
// A relay forwards a fragment before it can know of a revocation in that page. So the replica starts a new
// epoch whenever it removes a member, and a fragment waits until the relay has that epoch's children.
package stripe

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// A child that changes its parent finds fragments for maxFragmentAge, within maxBufferBytes. A slower one skips some.
	maxFragmentAge = time.Second
	maxBufferBytes = 8 << 20
	// maxWriteBytes is the soft limit on one write to a child.
	maxWriteBytes = 256 << 10
	// assignmentTimeout bounds the wait of a child that heard of its parent before the parent heard of it.
	assignmentTimeout = 5 * time.Second
)

// keptFrame is the encoded frame of one fragment.
type keptFrame struct {
	data []byte
	// first and last are the positions of the fragment's page.
	first, last, epoch uint64
	addedAt            time.Time
}

// Buffer holds a stripe's recent fragments, and the children that may have them. The zero value is empty.
type Buffer struct {
	changed wait.Event

	mutex sync.Mutex
	// frames are in ascending order of position.
	frames    []keptFrame
	byteCount int
	// firstPositions has an element for each child of epoch.
	firstPositions map[string]uint64
	epoch          uint64
}

// SetChildren replaces the children, who may have the fragments up to epoch.
func (b *Buffer) SetChildren(epoch uint64, children []*api.TreeChild) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.epoch, b.firstPositions = epoch, make(map[string]uint64, len(children))
	for _, child := range children {
		key := string(child.PublicKey)
		b.firstPositions[key] = min(cmp.Or(b.firstPositions[key], child.FirstPosition), child.FirstPosition)
	}
	b.changed.Fire()
}

// HasChildren reports whether fragments are worth adding.
func (b *Buffer) HasChildren() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.firstPositions) > 0
}

// AddFragment copies fragment. It replaces any fragments that do not end before it.
func (b *Buffer) AddFragment(fragment *code.Fragment) {
	frame := keptFrame{transport.EndFrame(fragment.AppendEncoding(transport.BeginFrame(nil, transport.FrameFragment)), 0), fragment.First, fragment.Last, fragment.Epoch, time.Now()}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.deleteFramesLocked(b.findFrameLocked(frame.last), len(b.frames))
	b.frames, b.byteCount = append(b.frames, frame), b.byteCount+len(frame.data)
	b.dropOldFramesLocked(frame.addedAt)
	b.changed.Fire()
}

func (b *Buffer) findFrameLocked(position uint64) int {
	return sort.Search(len(b.frames), func(index int) bool { return b.frames[index].last >= position })
}

func (b *Buffer) deleteFramesLocked(start, end int) {
	for _, frame := range b.frames[start:end] {
		b.byteCount -= len(frame.data)
	}
	b.frames = slices.Delete(b.frames, start, end)
}

func (b *Buffer) dropOldFramesLocked(now time.Time) {
	for len(b.frames) > 0 && (b.byteCount-len(b.frames[0].data) > maxBufferBytes || now.Sub(b.frames[0].addedAt) > maxFragmentAge) {
		b.deleteFramesLocked(0, 1)
	}
}

// listFrames returns what key may have from position from on, and the position after it.
func (b *Buffer) listFrames(key entry.PublicKey, from uint64) (frames [][]byte, next uint64, isChild bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	first, isChild := b.firstPositions[string(key[:])]
	byteCount := 0
	for _, frame := range b.frames[b.findFrameLocked(from):] {
		if !isChild || frame.epoch > b.epoch || byteCount >= maxWriteBytes {
			break
		}
		if from = frame.last + 1; frame.first >= first {
			frames, byteCount = append(frames, frame.data), byteCount+len(frame.data)
		}
	}
	return frames, from, isChild
}

// Key identifies a stripe's tree.
type Key struct {
	Shard  entry.ShardName
	TreeID uint64
}

// Table holds the buffers of one process. The zero value is empty.
type Table struct {
	// buffers maps a Key to its *Buffer.
	buffers sync.Map
	changed wait.Event

	mismatchCount atomic.Uint64
}

// CountMismatch counts a received fragment that cannot be combined with the others of its page. On a nil Table it does nothing.
func (t *Table) CountMismatch() {
	if t != nil {
		t.mismatchCount.Add(1)
	}
}

// GetMismatchCount returns the number of calls of CountMismatch.
func (t *Table) GetMismatchCount() uint64 { return t.mismatchCount.Load() }

// AddBuffer serves buffer until remove is called. On a nil Table it does nothing.
func (t *Table) AddBuffer(key Key, buffer *Buffer) (remove func()) {
	if t == nil {
		return func() {}
	}
	t.buffers.Store(key, buffer)
	t.changed.Fire()
	return func() {
		t.buffers.CompareAndDelete(key, buffer)
		buffer.SetChildren(0, nil)
	}
}

// DropOldFragments enforces the age limit on stripes that have become idle.
func (t *Table) DropOldFragments() {
	for _, value := range t.buffers.Range {
		buffer := value.(*Buffer)
		buffer.mutex.Lock()
		buffer.dropOldFramesLocked(time.Now())
		buffer.mutex.Unlock()
	}
}

// ServeChild sends a stripe from position from on, for as long as conn's peer is a child and authorize succeeds.
func (t *Table) ServeChild(ctx context.Context, conn *transport.Conn, key Key, from uint64, authorize func(context.Context, transport.Peer) error, sentBytes *atomic.Uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	buffer, isChild := t.waitForAssignment(ctx, key, conn.Peer.PublicKey)
	var latestDemand atomic.Pointer[api.StripeDemand]
	go func() {
		defer cancel()
		for demand := new(api.StripeDemand); buffer != nil && conn.ReadMessage(transport.FrameStripeDemand, demand) == nil; demand = new(api.StripeDemand) {
			latestDemand.Store(demand)
			buffer.changed.Fire()
		}
	}()
	for isChild {
		var frames [][]byte
		isLive := buffer.changed.WaitUntil(ctx, func() bool {
			if demand := latestDemand.Load(); !demand.GetIsPaused() {
				frames, from, isChild = buffer.listFrames(conn.Peer.PublicKey, max(from, demand.GetFromPosition()))
			}
			return len(frames) > 0 || !isChild
		})
		if err := authorize(ctx, conn.Peer); err != nil {
			return err
		}
		byteCount, err := conn.WriteFrames(frames)
		if sentBytes.Add(uint64(byteCount)); err != nil || !isLive {
			return err
		}
	}
	return entry.Errorf(entry.CodeRangeUnavailable, "key %s is not a child of this source in tree %x of shard %s", conn.Peer.PublicKey, key.TreeID, key.Shard)
}

func (t *Table) waitForAssignment(ctx context.Context, key Key, child entry.PublicKey) (buffer *Buffer, isChild bool) {
	ctx, cancel := context.WithTimeout(ctx, assignmentTimeout)
	defer cancel()
	hasBuffer := func() bool {
		value, _ := t.buffers.Load(key)
		buffer, _ = value.(*Buffer)
		return buffer != nil
	}
	hasChild := func() bool {
		_, _, isListed := buffer.listFrames(child, 0)
		return isListed
	}
	isChild = t.changed.WaitUntil(ctx, hasBuffer) && buffer.changed.WaitUntil(ctx, hasChild)
	return buffer, isChild
}
