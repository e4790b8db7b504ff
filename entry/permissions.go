package entry

import (
	"slices"
	"strings"
)

// Permissions is a set of the actions that a grant allows. Its text form is a comma-separated list.
type Permissions uint8

// The permissions.
const (
	PermissionAppend    Permissions = 1 << iota // append events whose type matches the grant
	PermissionRead                              // read records
	PermissionGrant                             // issue narrower grants
	PermissionErase                             // append tombstones
	PermissionAttest                            // attest snapshots
	PermissionConfigure                         // change the registry and operate the shard
	PermissionReadOwn                           // read the events of the grant, its renewals and their descendants

	// AllPermissions omits PermissionReadOwn, which PermissionRead includes.
	AllPermissions = PermissionConfigure<<1 - 1
	// KnownPermissions has every permission that a grant can name.
	KnownPermissions = AllPermissions | PermissionReadOwn
	// ReadPermissions are those that authorize no entry.
	ReadPermissions = PermissionRead | PermissionReadOwn
)

var permissionNames = []string{"append", "read", "grant", "erase", "attest", "configure", "read-own"}

// ParsePermissions parses a comma-separated list such as "append,read".
func ParsePermissions(text string) (Permissions, error) {
	var permissions Permissions
	for name := range strings.SplitSeq(text, ",") {
		bit := slices.Index(permissionNames, strings.TrimSpace(name))
		if bit < 0 {
			return 0, Errorf(CodeInvalidArgument, "permission %.80q is not one of %s", name, KnownPermissions)
		}
		permissions |= 1 << bit
	}
	return permissions, nil
}

// Contains reports whether p includes every permission in other.
func (p Permissions) Contains(other Permissions) bool { return p&other == other }

// AddImplied returns p, with PermissionReadOwn if it has PermissionRead.
func (p Permissions) AddImplied() Permissions {
	if p.Contains(PermissionRead) {
		return p | PermissionReadOwn
	}
	return p
}

// IsReadOnly reports whether p authorizes no entry.
func (p Permissions) IsReadOnly() bool { return ReadPermissions.Contains(p) }

// ListNames returns the names of the permissions in p.
func (p Permissions) ListNames() []string {
	var names []string
	for bit, name := range permissionNames {
		if p.Contains(1 << bit) {
			names = append(names, name)
		}
	}
	return names
}

// String returns the comma-separated names.
func (p Permissions) String() string { return strings.Join(p.ListNames(), ",") }

// DescribeRequired names the permissions of which one gives p, for a refusal.
func (p Permissions) DescribeRequired() string {
	if p == PermissionReadOwn {
		return "read-own or read"
	}
	return p.String()
}

// MarshalText implements encoding.TextMarshaler.
func (p Permissions) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Permissions) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePermissions(string(text))
	return err
}
