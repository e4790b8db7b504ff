package entry

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// Permissions is a set of the actions that a grant allows. Its text form is a comma-separated list.
type Permissions uint16

// The permissions.
const (
	PermissionAppend    Permissions = 1 << iota // append events whose type matches the grant
	PermissionRead                              // read records
	PermissionGrant                             // issue narrower grants
	PermissionErase                             // append tombstones
	PermissionAttest                            // attest snapshots
	PermissionConfigure                         // change the registry and operate the shard
	PermissionHold                              // place and release customs holds, among the types that the grant may append
	PermissionReadOwn                           // read the entries of the grant, its renewals and their descendants; PermissionRead includes it
	PermissionLegalHold                         // place and release legal holds; the root keys have it

	// AllPermissions are those that every shard has. The others need FeatureLevelCustodyControls, and must be named.
	AllPermissions = PermissionConfigure<<1 - 1
	// KnownPermissions are all that a grant can name.
	KnownPermissions = AllPermissions | PermissionHold | PermissionReadOwn | PermissionLegalHold
	// ReadPermissions are those that authorize no entry.
	ReadPermissions = PermissionRead | PermissionReadOwn
)

var permissionNames = []string{"append", "read", "grant", "erase", "attest", "configure", "hold", "read-own", "legal-hold"}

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

// Contains reports whether p includes every permission in other. PermissionRead includes PermissionReadOwn.
func (p Permissions) Contains(other Permissions) bool {
	if p&PermissionRead != 0 {
		p |= PermissionReadOwn
	}
	return p&other == other
}

// IsReadOnly reports whether p authorizes no entry.
func (p Permissions) IsReadOnly() bool { return ReadPermissions.Contains(p) }

// isExtended reports whether p names a permission outside of AllPermissions, which needs FeatureLevelCustodyControls.
func (p Permissions) isExtended() bool { return p&^AllPermissions != 0 }

// ListNames returns the names of the permissions in p.
func (p Permissions) ListNames() []string {
	var names []string
	for bit, name := range permissionNames {
		if p&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// String returns the comma-separated names.
func (p Permissions) String() string { return strings.Join(p.ListNames(), ",") }

// MarshalText implements encoding.TextMarshaler.
func (p Permissions) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Permissions) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePermissions(string(text))
	return err
}

// appendEncoding appends one byte for a subset of AllPermissions. Any other set is a zero byte and a varint.
func (p Permissions) appendEncoding(buffer []byte) []byte {
	if !p.isExtended() {
		return append(buffer, byte(p))
	}
	return binary.AppendUvarint(append(buffer, 0), uint64(p))
}

func readPermissions(reader *codec.Reader) Permissions {
	bits := uint64(reader.ReadUint8())
	isExtended := bits == 0
	if isExtended {
		bits = reader.ReadUvarint()
	}
	if bits > uint64(KnownPermissions) || isExtended != (bits > uint64(AllPermissions)) {
		reader.Fail("permissions %#x are empty, unknown or not in their canonical encoding", bits)
	}
	return Permissions(bits)
}
