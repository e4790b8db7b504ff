package holdtype

import (
	"fmt"
	"regexp"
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

// unnamedReleasePattern matches the type of every InheritedRelease without a Name.
var unnamedReleasePattern = regexp.MustCompile(`^customs_release@\d+\.\d+$`)

// FormatType returns the event type of the release: that of the container's release, followed by @POSITION.INDEX.
// So a grant's type prefix that does not cover the hold without a name, such as "customs_release.", covers neither.
func (r InheritedRelease) FormatType() string {
	return fmt.Sprintf("%s@%d.%d", FormatReleaseType(r.Name), r.Position, r.Index)
}

// IsInheritedRelease reports whether eventType is a result of InheritedRelease.FormatType.
func IsInheritedRelease(eventType string) bool {
	suffix, isRelease := strings.CutPrefix(eventType, "customs_release")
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
	return InheritedRelease{strings.TrimPrefix(suffix[:separatorIndex], "."), position, index}.FormatType() == eventType
}
