package statepack

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

const (
	fileNameFormat   = "%016d.pack"
	objectDirectory  = "checkpoints/"
	objectNameFormat = objectDirectory + "%016d-%016d-%x"
	// cacheLifetime covers the reads of a state's parts, and lets a later scrub see damage.
	cacheLifetime = 5 * time.Second
)

// Files is the directory of a Library's local packs.
type Files interface {
	ListFiles() ([]string, error)
	// ReadPack returns nil if the file is missing or fails its checksum.
	ReadPack(name string) ([]byte, error)
	// ReplacePack is atomic and durable.
	ReplacePack(name string, data []byte) error
	RemoveFile(name string) error
}

// Library is the packs of one shard. A file is named after its first position, and ends before the
// next file. It is safe for concurrent use.
//
// filesMutex guards the files and cachedFile, and objectsMutex guards cachedObject. Each also bounds the
// memory of readers to one pack. They are never held together, and filesMutex not during a request to the store.
type Library struct {
	files Files
	store derived.Store

	filesMutex, objectsMutex sync.Mutex
	cachedFile, cachedObject packCache
}

// NewLibrary returns the Library in files and store.
func NewLibrary(files Files, store derived.Store) *Library {
	return &Library{files: files, store: store}
}

type namedPack struct {
	*pack
	name string
}

// packCache holds the pack that was read last, for cacheLifetime.
type packCache struct{ atomic.Pointer[namedPack] }

func (c *packCache) setPack(name string, decoded *pack) {
	if c.Swap(&namedPack{decoded, name}) == nil {
		time.AfterFunc(cacheLifetime, func() { c.Store(nil) })
	}
}

func formatFileName(first uint64) string { return fmt.Sprintf(fileNameFormat, first) }

func (l *Library) listFirstPositions() (positions []uint64, _ error) {
	names, err := l.files.ListFiles()
	for _, name := range names {
		var first uint64
		if _, err := fmt.Sscanf(name, fileNameFormat, &first); err == nil && name == formatFileName(first) {
			positions = append(positions, first)
		}
	}
	slices.Sort(positions)
	return positions, err
}

// findFile returns the name of the only file that may have position, or "".
func (l *Library) findFile(position uint64) (string, error) {
	firstPositions, err := l.listFirstPositions()
	if count, _ := slices.BinarySearch(firstPositions, position+1); count > 0 && err == nil {
		return formatFileName(firstPositions[count-1]), nil
	}
	return "", err
}

// readFile returns nil if the pack is missing or damaged.
func (l *Library) readFile(name string) (*pack, error) {
	data, err := l.files.ReadPack(name)
	if decoded, decodeErr := decodePack(data); decodeErr == nil {
		return decoded, err
	}
	return nil, err
}

// ReadLocalState returns the state at position, or nil if no intact file has it.
func (l *Library) ReadLocalState(position uint64) ([]byte, error) {
	l.filesMutex.Lock()
	defer l.filesMutex.Unlock()
	name, err := l.findFile(position)
	if name == "" {
		return nil, err
	}
	if cached := l.cachedFile.Load(); cached != nil && cached.name == name {
		return cached.getState(position), nil
	}
	decoded, err := l.readFile(name)
	if decoded == nil {
		return nil, err
	}
	l.cachedFile.setPack(name, decoded)
	return decoded.getState(position), nil
}

// ListLocalPositions returns the positions of the states in the intact files.
func (l *Library) ListLocalPositions() (positions []uint64, _ error) {
	l.filesMutex.Lock()
	defer l.filesMutex.Unlock()
	firstPositions, err := l.listFirstPositions()
	for i := 0; i < len(firstPositions) && err == nil; i++ {
		var decoded *pack
		if decoded, err = l.readFile(formatFileName(firstPositions[i])); decoded != nil {
			positions = append(positions, decoded.listPositions()...)
		}
	}
	return positions, err
}

// AddStates durably adds the states at a prefix of the ascending positions to one file. It returns the
// length of that prefix, which is not 0, and those of its positions that it has added. readState returns nil to omit one.
func (l *Library) AddStates(positions []uint64, readState func(position uint64) ([]byte, error)) (visitedCount int, added []uint64, _ error) {
	l.filesMutex.Lock()
	defer l.filesMutex.Unlock()
	firstPositions, err := l.listFirstPositions()
	var target namedPack
	earlierCount, _ := slices.BinarySearch(firstPositions, positions[0]+1)
	if earlierCount > 0 && err == nil {
		target.name = formatFileName(firstPositions[earlierCount-1])
		target.pack, err = l.readFile(target.name)
	}
	if err != nil {
		return 0, nil, err
	}
	for _, position := range positions {
		if earlierCount < len(firstPositions) && position >= firstPositions[earlierCount] {
			break
		}
		state, err := readState(position)
		if err != nil {
			return 0, nil, err
		}
		switch {
		case state == nil:
		case target.pack != nil && target.addState(position, state):
			added = append(added, position)
		case target.pack != nil && position <= target.getLastPosition():
			// The state is of another history than the pack, and too large for its base.
		case len(added) > 0:
			return visitedCount, added, l.writeFile(target)
		default:
			// The states of a damaged file replace it.
			if target.pack != nil || target.name == "" {
				target.name = formatFileName(position)
			}
			target.pack = newPack(state)
			target.addState(position, state)
			added = append(added, position)
		}
		visitedCount++
	}
	if len(added) == 0 {
		return visitedCount, nil, nil
	}
	return visitedCount, added, l.writeFile(target)
}

func (l *Library) writeFile(target namedPack) error {
	l.cachedFile.Store(nil)
	return l.files.ReplacePack(target.name, target.encode())
}

// OffloadPack moves the oldest file to the object store, if the next file starts at or below maxPosition.
func (l *Library) OffloadPack(ctx context.Context, maxPosition uint64) (isOffloaded bool, _ error) {
	l.filesMutex.Lock()
	fileName, objectName, data, err := l.encodeOldestPack(maxPosition)
	l.filesMutex.Unlock()
	if data == nil {
		return false, err
	}
	if err := l.store.EnsureObject(ctx, objectName, data); err != nil {
		return false, err
	}
	l.filesMutex.Lock()
	defer l.filesMutex.Unlock()
	// AddStates may have changed the file meanwhile.
	if _, currentName, _, err := l.encodeOldestPack(maxPosition); currentName != objectName {
		return false, err
	}
	l.cachedFile.Store(nil)
	return true, l.files.RemoveFile(fileName)
}

// encodeOldestPack skips a damaged file, whose states the scrub recomputes.
func (l *Library) encodeOldestPack(maxPosition uint64) (fileName, objectName string, data []byte, _ error) {
	firstPositions, err := l.listFirstPositions()
	for i := 0; i+1 < len(firstPositions) && firstPositions[i+1] <= maxPosition && err == nil; i++ {
		var decoded *pack
		if decoded, err = l.readFile(formatFileName(firstPositions[i])); decoded != nil {
			data = decoded.encode()
			return formatFileName(firstPositions[i]), fmt.Sprintf(objectNameFormat, decoded.listPositions()[0], decoded.getLastPosition(), sha256.Sum256(data)), data, nil
		}
	}
	return "", "", nil, err
}

// StoredPack is a pack in the object store. Its name claims the states from position First to Last.
type StoredPack struct {
	First, Last uint64
	name        string
	size        int64
}

// Covers reports whether position is in the pack's range.
func (p StoredPack) Covers(position uint64) bool { return p.First <= position && position <= p.Last }

// ListStoredPacks lists the object store.
func (l *Library) ListStoredPacks(ctx context.Context) (packs []StoredPack, _ error) {
	objects, err := l.store.ListObjects(ctx, objectDirectory)
	for _, object := range objects {
		listed := StoredPack{name: object.Name, size: object.Size}
		if _, err := fmt.Sscanf(object.Name, objectNameFormat, &listed.First, &listed.Last, new([]byte)); err == nil {
			packs = append(packs, listed)
		}
	}
	return packs, err
}

// FetchState returns the state at position from the object store, or nil if no pack has one with stateHash.
func (l *Library) FetchState(ctx context.Context, position uint64, stateHash entry.Hash) ([]byte, error) {
	findCached := func() []byte {
		if cached := l.cachedObject.Load(); cached != nil {
			if state := cached.getState(position); entry.ComputeStateHash(state) == stateHash {
				return state
			}
		}
		return nil
	}
	if state := findCached(); state != nil {
		return state, nil
	}
	// The listing needs no lock, so readers do not queue behind the timeouts of a store that hangs.
	packs, err := l.ListStoredPacks(ctx)
	if err != nil {
		return nil, err
	}
	l.objectsMutex.Lock()
	defer l.objectsMutex.Unlock()
	state := findCached()
	for _, listed := range packs {
		if state != nil || !listed.Covers(position) {
			continue
		}
		data, err := l.store.ReadObject(ctx, objectstore.Object{Name: listed.name, Size: listed.size})
		if err != nil && !errors.Is(err, derived.ErrDamaged) {
			return nil, err
		}
		if decoded, err := decodePack(data); err == nil {
			l.cachedObject.setPack(listed.name, decoded)
			state = findCached()
		}
	}
	return state, nil
}
