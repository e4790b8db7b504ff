package logtest

import (
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// AppendLargeCheckpoints appends grants that make the verifier's state about 1 MiB, and then count checkpoints.
func (l *Log) AppendLargeCheckpoints(count int) {
	prefixes := make([]string, entry.MaxTypePrefixes)
	for index := range prefixes {
		prefixes[index] = fmt.Sprintf("%0*d", entry.MaxTypeBytes, index)
	}
	for range (1 << 20) / (entry.MaxTypePrefixes * entry.MaxTypeBytes) {
		l.Admin.Delegate(entry.Grant{Subject: "large", Permissions: entry.PermissionAppend, TypePrefixes: prefixes})
	}
	for range count {
		l.AppendCheckpoint()
	}
}
