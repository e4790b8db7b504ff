package proxy

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// CursorStore remembers how far the proxy has delivered each shard, so that a subscriber that resumes from
// a bare position does not continue one history with another. It is safe for concurrent use.
type CursorStore struct {
	client     *client.Client
	directory  string
	fileSystem vfs.FS

	mutex  sync.Mutex                // guards states, their values and their files
	states map[string]*deliveryState // by path
}

// A shard has independent files, and each read is recorded in one. A read uses a fallback if the primary's
// cursor cannot be checked, as when only a lagging replica answers or its segment is in an unreachable object store: it may be of another history.
// The fallbacks after the first have a number.
const (
	primaryExtension  = ".cursor"
	fallbackExtension = ".cursor-fallback"
)

// deliveryState is the content of one file, in big-endian order.
type deliveryState struct {
	// Latest is the highest delivered record of the current history.
	Latest client.Cursor
	// AbandonedPosition is the highest position delivered from any of AbandonedCount other histories.
	AbandonedPosition, AbandonedCount uint64
}

// NewCursorStore returns the store in the proxy's state directory.
func NewCursorStore(logClient *client.Client, directory string) *CursorStore {
	return &CursorStore{client: logClient, directory: directory, fileSystem: vfs.Default, states: map[string]*deliveryState{}}
}

// BeginRead fails if the caller may have read up to resumedPosition in a history that the shard has given up. That is 0
// for a read from the genesis or from a cursor. recordDelivery must get the last record of each batch before it is sent.
// Its first call repeats the check, since a restore can precede the first batch. Later batches extend that one's chain.
func (s *CursorStore) BeginRead(ctx context.Context, shard entry.ShardName, resumedPosition uint64, isSubscription bool) (recordDelivery func(client.Cursor) error, _ error) {
	extension := primaryExtension
	checkCursors := func() (func(client.Cursor) error, error) {
		recordCursor, err := s.beginRecording(ctx, shard, extension, resumedPosition)
		if err != nil || resumedPosition == 0 {
			return recordCursor, err
		}
		fallbacks, err := s.loadFallbackStates(shard)
		for index := 0; err == nil && index < len(fallbacks); index++ {
			_, err = s.beginRecording(ctx, shard, getFallbackExtension(index), resumedPosition)
		}
		return recordCursor, err
	}
	recordCursor, err := checkCursors()
	// Without a majority, a subscription would outlast the failure, and advance the fallback beyond a lagging replica too.
	if err != nil && resumedPosition == 0 && entry.GetCode(err) != entry.CodeCorruptData && (!isSubscription || s.hasMajority(ctx, shard)) {
		fallbacks, loadErr := s.loadFallbackStates(shard)
		if loadErr != nil {
			return nil, loadErr
		}
		// The highest position is the last to be evicted.
		latest := slices.MaxFunc(fallbacks, func(a, b deliveryState) int { return cmp.Compare(a.Latest.Position, b.Latest.Position) })
		extension = getFallbackExtension(slices.Index(fallbacks, latest))
		if recordCursor, err = checkCursors(); err != nil && s.hasMajority(ctx, shard) {
			extension = getFallbackExtension(slices.IndexFunc(fallbacks, func(state deliveryState) bool { return state.Latest.Position == 0 }))
			recordCursor, err = checkCursors()
		}
	}
	if err != nil {
		return nil, err
	}
	isFirstBatch := true
	return func(delivered client.Cursor) error {
		if isFirstBatch {
			// If this finds a restore, the batch may be of either history, so recordCursor counts it as abandoned.
			if _, err := checkCursors(); err != nil {
				return err
			}
			isFirstBatch = false
		}
		return recordCursor(delivered)
	}, nil
}

func getFallbackExtension(index int) string {
	if index == 0 {
		return fallbackExtension
	}
	return fmt.Sprint(fallbackExtension, "-", index+1)
}

func (s *CursorStore) getPath(shard entry.ShardName, extension string) string {
	return filepath.Join(s.directory, strings.ReplaceAll(string(shard), "/", ".")+extension)
}

// loadFallbackStates returns the states of the shard's fallbacks, up to and including the first unused one.
func (s *CursorStore) loadFallbackStates(shard entry.ShardName) (states []deliveryState, _ error) {
	for {
		state, err := s.loadState(s.getPath(shard, getFallbackExtension(len(states))))
		if states = append(states, state); err != nil || state == (deliveryState{}) {
			return states, err
		}
	}
}

func (s *CursorStore) hasMajority(ctx context.Context, shard entry.ShardName) bool {
	_, isConfirmed, _ := s.client.GetHead(ctx, shard, 0)
	return isConfirmed
}

// beginRecording is BeginRead for the shard's file with extension. It fails if that file's cursor cannot be checked.
func (s *CursorStore) beginRecording(ctx context.Context, shard entry.ShardName, extension string, resumedPosition uint64) (func(client.Cursor) error, error) {
	path := s.getPath(shard, extension)
	checked, err := s.loadState(path)
	if err != nil {
		return nil, err
	}
	if checked.Latest.Position != 0 {
		err = s.client.CheckCursor(ctx, shard, checked.Latest)
	}
	isAbandoned := entry.GetCode(err) == entry.CodeChainMismatch
	if err != nil && !isAbandoned {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.states[path]
	if isAbandoned && state.AbandonedCount == checked.AbandonedCount {
		*state = deliveryState{AbandonedPosition: max(state.AbandonedPosition, state.Latest.Position), AbandonedCount: state.AbandonedCount + 1}
	}
	if resumedPosition != 0 && resumedPosition <= state.AbandonedPosition {
		return nil, entry.Errorf(entry.CodeChainMismatch, "the proxy has delivered positions up to %d from a history that shard %s no longer has, as after a restore; "+
			"resume with after=POSITION:CHAIN_HASH, or read from the start", state.AbandonedPosition, shard)
	}
	abandonedCount := state.AbandonedCount
	return func(delivered client.Cursor) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		next := *state
		if next.AbandonedCount != abandonedCount {
			next.AbandonedPosition = max(next.AbandonedPosition, delivered.Position)
		} else if delivered.Position > next.Latest.Position {
			next.Latest = delivered
		}
		if next == *state {
			return nil
		}
		if err := s.writeState(path, next, state.Latest.Position == 0); err != nil {
			return entry.Errorf(entry.CodeUnavailable, "save the cursor of shard %s: %v", shard, err)
		}
		*state = next
		return nil
	}, nil
}

func (s *CursorStore) loadState(path string) (deliveryState, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.states[path] == nil {
		var state deliveryState
		data, err := s.readFile(path)
		if len(data) > 0 {
			_, err = binary.Decode(data, binary.BigEndian, &state)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return state, entry.Errorf(entry.CodeCorruptData, "read %s: %v; delete it if no subscriber has missed a restore", path, err)
		}
		s.states[path] = &state
	}
	return *s.states[path], nil
}

func (s *CursorStore) readFile(path string) ([]byte, error) {
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// overwriteFile durably overwrites less than a sector in place.
func (s *CursorStore) overwriteFile(path string, state deliveryState) error {
	file, err := s.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(io.NewOffsetWriter(file, 0), binary.BigEndian, state), file.SyncData(), file.Close())
}

func (s *CursorStore) writeState(path string, state deliveryState, mayBeNewFile bool) error {
	err := s.overwriteFile(path, state)
	if mayBeNewFile && fileutil.IsSpaceError(err) {
		err = s.writeStateFromReserve(path, state)
	}
	if err != nil || !mayBeNewFile {
		return err
	}
	directory, err := s.fileSystem.OpenDir(s.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
