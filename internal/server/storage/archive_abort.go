package storage

import (
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

// abortLostUploads aborts those of the listed uploads that are of a lost shard with this one's name, or of a segment
// that the shard has not sealed. It makes the segments of the others pending, up to position end, so that retainOnly aborts them.
func (a *Archiver) abortLostUploads(ctx context.Context, uploadNames []string, end uint64, hasCaughtUp func() bool) error {
	l := a.log
	for _, name := range uploadNames {
		if match := objectPrefixPattern.FindStringSubmatch(name); match == nil || match[1] != a.shard.directory+"-" {
			continue
		}
		var isLost bool
		switch first, isValid := sealed.ParseSegmentDirectory(path.Base(path.Dir(name))); {
		case !isValid || first == 0 || first != l.getSegment(first).first:
		case !strings.HasPrefix(name, l.getObjectPrefix()):
			isLost = hasCaughtUp()
		case first > end:
			isLost = l.endsAfterCommittedRecords(l.getSegment(first), hasCaughtUp)
		case first > l.base:
			l.objects.addPending(first)
		}
		if isLost {
			if err := l.store.options.Objects.AbortUploads(ctx, name); err != nil {
				return fmt.Errorf("%w: abort the upload %s: %w", ErrObjectStore, name, err)
			}
		}
	}
	return nil
}
