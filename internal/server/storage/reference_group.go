package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
)

// Once all the 2^referenceGroupHeight segments of a group are evicted, one file holds their references in
// order, with zeros for an unknown one. It is replaced atomically for each change.
const (
	referenceGroupHeight = 6
	referenceGroupSuffix = ".objects"
	magicReferenceGroup  = "CLOG"
)

var referenceBytes = binary.Size(Reference{})

func (f *logFiles) getGroupWidth() uint64 { return 1 << (f.segmentHeight + referenceGroupHeight) }

// locateInGroup returns the file of source's group, and the offset of its reference in the payload.
func (f *logFiles) locateInGroup(source segment) (name string, offset int) {
	distance := (source.first - 1) % f.getGroupWidth()
	return f.getSegment(source.first-distance).name + referenceGroupSuffix, int(distance>>f.segmentHeight) * referenceBytes
}

// readReferenceGroup returns nil if the file is missing, and zeros if it is damaged.
func (f *logFiles) readReferenceGroup(name string) ([]byte, error) {
	payload, err := readEnvelope(f.files, name, magicReferenceGroup)
	switch size := referenceBytes << referenceGroupHeight; {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case IsCorruption(err) || err == nil && len(payload) != size:
		return make([]byte, size), nil
	}
	return payload, err
}

// readReferenceBytes prefers a segment's own file, which is never older than its group's.
func (f *logFiles) readReferenceBytes(source segment) ([]byte, error) {
	payload, err := readEnvelope(f.files, source.name+referenceSuffix, magicReference)
	if !errors.Is(err, fs.ErrNotExist) {
		return payload, err
	}
	name, offset := f.locateInGroup(source)
	if payload, err = f.readReferenceGroup(name); payload == nil {
		return nil, err
	}
	return payload[offset:][:referenceBytes], nil
}

// writeReference durably replaces a segment's reference. The caller holds objectCatalog.writeMutex.
func (f *logFiles) writeReference(source segment, reference *Reference) error {
	name, offset := f.locateInGroup(source)
	group, err := f.readReferenceGroup(name)
	if err != nil {
		return err
	}
	if group == nil {
		return replaceEnvelope(f.files, source.name+referenceSuffix, magicReference, reference.Encode())
	}
	copy(group[offset:], reference.Encode())
	if err := replaceEnvelope(f.files, name, magicReferenceGroup, group); err != nil {
		return err
	}
	// A crash may have left the segment's own file.
	return removeDurably(f.files, source.name+referenceSuffix)
}

// groupReferences leaves the last evicted segment its own file, by which SalvageShard finds the end of a log without records.
func (o offloader) groupReferences(ctx context.Context) error {
	for l := o.log; l.objects.groupedPosition+l.getGroupWidth() < l.evictedPosition.Load(); l.objects.groupedPosition += l.getGroupWidth() {
		if err := errors.Join(ctx.Err(), o.writeReferenceGroup(l.objects.groupedPosition+1)); err != nil {
			return err
		}
	}
	return nil
}

func (o offloader) writeReferenceGroup(groupFirst uint64) error {
	l, last := o.log, groupFirst-1+o.log.getGroupWidth()
	l.objects.writeMutex.Lock()
	defer l.objects.writeMutex.Unlock()
	if l.lifetime.Err() != nil {
		return ErrClosed
	}
	// The last segment's file is removed last.
	if isUngrouped, err := hasFile(l.files, l.getSegment(last).name+referenceSuffix); !isUngrouped {
		return err
	}
	name, _ := l.locateInGroup(l.getSegment(groupFirst))
	group := make([]byte, referenceBytes<<referenceGroupHeight)
	for first := groupFirst; first <= last; first += 1 << l.segmentHeight {
		if stored, err := l.readReference(l.getSegment(first)); err != nil {
			return err
		} else if _, offset := l.locateInGroup(l.getSegment(first)); stored != nil {
			copy(group[offset:], stored.Encode())
		}
	}
	err := replaceEnvelope(l.files, name, magicReferenceGroup, group)
	for first := groupFirst; first <= last && err == nil; first += 1 << l.segmentHeight {
		err = l.files.RemoveAll(l.getSegment(first).name + referenceSuffix)
	}
	return err
}
