package holdtype

import (
	"fmt"
	"strconv"
	"strings"
)

// InheritedRelease names a container's hold by the event that opened it, in the shard of the release. It lifts that hold for
// the release's key alone. The name is in the event type, so no erasure undoes the release, and every such type has NeedsPermission.
type InheritedRelease struct {
	Name     string
	Position uint64
	Index    int
}

// FormatType returns the event type of the release: customs_release.NAME@POSITION.INDEX.
func (r InheritedRelease) FormatType() string {
	return fmt.Sprintf("customs_release.%s@%d.%d", r.Name, r.Position, r.Index)
}

// IsInheritedRelease reports whether eventType is a result of InheritedRelease.FormatType.
func IsInheritedRelease(eventType string) bool {
	suffix, isRelease := strings.CutPrefix(eventType, "customs_release.")
	if !isRelease {
		return false
	}
	separatorIndex := strings.LastIndexByte(suffix, '@')
	if separatorIndex < 0 {
		return false
	}
	positionText, indexText, _ := strings.Cut(suffix[separatorIndex+1:], ".")
	position, _ := strconv.ParseUint(positionText, 10, 64)
	index, _ := strconv.Atoi(indexText)
	return InheritedRelease{suffix[:separatorIndex], position, index}.FormatType() == eventType
}
