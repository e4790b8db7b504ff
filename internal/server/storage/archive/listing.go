package archive

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

const startNameFormat = "start-%016d-%x"

// Start is a listed object which records that the store has every segment up to Position. It holds the
// state of the last checkpoint among them.
type Start struct {
	objectstore.Object
	Position  uint64
	chainHash entry.Hash
}

func (s Start) formatName() string { return fmt.Sprintf(startNameFormat, s.Position, s.chainHash[:]) }

func parseStartName(text string) (start Start, isValid bool) {
	var hash []byte
	_, err := fmt.Sscanf(text, startNameFormat, &start.Position, &hash)
	copy(start.chainHash[:], hash)
	return start, err == nil && start.formatName() == text
}

// listing is a shard's tail objects, of any history.
type listing struct {
	// chunks is sorted by compareLatestFirst.
	chunks []chunk
	starts []Start
	// unknownNames are invalid, or of a lost shard with the same name.
	unknownNames []string
}

var shardIDPattern = regexp.MustCompile(`^[0-9a-f]{16}/`)

// getNamePrefix returns the prefix of the tail objects without the shard ID.
func (l Location) getNamePrefix() string {
	prefix := l.getPrefix(storage.TailsDirectory)
	return prefix[:strings.LastIndexByte(prefix, '-')+1]
}

// hasShardName reports whether a name with getNamePrefix is of this shard, or of a lost one with its name.
func (l Location) hasShardName(objectName string) bool {
	return shardIDPattern.MatchString(strings.TrimPrefix(objectName, l.getNamePrefix()))
}

func (l Location) listTailObjects(ctx context.Context) (found listing, _ error) {
	objects, err := l.Bucket.List(ctx, l.getNamePrefix())
	if err != nil {
		return found, fmt.Errorf("list %s: %w", l.getNamePrefix(), err)
	}
	for _, object := range objects {
		text := strings.TrimPrefix(object.Name, l.getPrefix(storage.TailsDirectory))
		if listed, isChunk := parseChunkName(text); isChunk {
			listed.Object = object
			found.chunks = append(found.chunks, listed)
		} else if start, isStart := parseStartName(text); isStart {
			start.Object = object
			found.starts = append(found.starts, start)
		} else if l.hasShardName(object.Name) {
			found.unknownNames = append(found.unknownNames, object.Name)
		}
	}
	slices.SortFunc(found.chunks, compareLatestFirst)
	return found, nil
}

func (l *listing) getStartPosition() (position uint64) {
	for _, start := range l.starts {
		position = max(position, start.Position)
	}
	return position
}

func sortByFirstPosition(chunks []chunk) []chunk {
	return slices.SortedFunc(slices.Values(chunks), func(a, b chunk) int { return cmp.Compare(a.first, b.first) })
}

// findContiguousEnd returns the last position up to which chunks hold every record after position.
func findContiguousEnd(chunks []chunk, position uint64) uint64 {
	for _, next := range sortByFirstPosition(chunks) {
		if next.first <= position+1 {
			position = max(position, next.last)
		}
	}
	return position
}
