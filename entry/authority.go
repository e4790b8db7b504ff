package entry

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// Grant delegates authority to a key. The position of its entry identifies it.
type Grant struct {
	PublicKey PublicKey `json:"public_key"`
	// Subject names the holder. Views receive it with each event.
	Subject     string      `json:"subject"`
	Permissions Permissions `json:"permissions"`
	// TypePrefixes limits PermissionAppend to event types with one of these prefixes. An empty
	// list allows every type.
	TypePrefixes []string `json:"type_prefixes,omitempty"`
	// ExpiresAt is the first timestamp, in Unix microseconds, at which the grant is no longer
	// valid, or 0 for no expiry.
	ExpiresAt int64 `json:"expires_at,omitempty"`
	// Depth is the number of further delegation levels that may follow this grant.
	Depth uint8 `json:"depth"`
}

// AllowsType reports whether eventType matches the grant's type prefixes.
func (g *Grant) AllowsType(eventType string) bool {
	for _, prefix := range g.TypePrefixes {
		if strings.HasPrefix(eventType, prefix) {
			return true
		}
	}
	return len(g.TypePrefixes) == 0
}

// CheckTypePrefixes returns CodeGrantTooWide if the grant's type prefixes would restrict nothing, or if it could erase
// other types, unless it appends only the links of its erasures. Clients and nodes refuse such a new grant; it is no part of a verdict.
func (g *Grant) CheckTypePrefixes() *Error {
	isForLinks := len(g.TypePrefixes) == 1 && g.TypePrefixes[0] == LinkType
	if len(g.TypePrefixes) > 0 && (!g.Permissions.Contains(PermissionAppend) || g.Permissions.Contains(PermissionErase) && !isForLinks) {
		return Errorf(CodeGrantTooWide, "types %q restrict only append, so %s would apply to every type; issue that in a grant without types", g.TypePrefixes, g.Permissions&^PermissionAppend)
	}
	return nil
}

// IsExpired reports whether the grant has expired at timestamp.
func (g *Grant) IsExpired(timestamp int64) bool { return g.ExpiresAt != 0 && timestamp >= g.ExpiresAt }

// CanDelegate reports whether the holder may issue grants. A grant that cannot is a leaf.
func (g *Grant) CanDelegate() bool { return g.Permissions.Contains(PermissionGrant) && g.Depth > 0 }

// CheckWithin returns CodeGrantTooWide if g allows anything that limit does not: a permission, an
// event type, a later expiry or a greater depth.
func (g *Grant) CheckWithin(limit *Grant) *Error {
	switch {
	case !limit.Permissions.Contains(g.Permissions):
		return Errorf(CodeGrantTooWide, "permissions %s exceed the issuer's %s", g.Permissions, limit.Permissions)
	case limit.ExpiresAt != 0 && (g.ExpiresAt == 0 || g.ExpiresAt > limit.ExpiresAt):
		return Errorf(CodeGrantTooWide, "grant must expire no later than the issuer's, at %s", FormatTimestamp(limit.ExpiresAt))
	case g.Depth > limit.Depth:
		return Errorf(CodeGrantTooWide, "depth %d exceeds the maximum of %d that the issuer can give", g.Depth, limit.Depth)
	case !g.Permissions.Contains(PermissionAppend) || len(limit.TypePrefixes) == 0:
		return nil
	case len(g.TypePrefixes) == 0 || slices.ContainsFunc(g.TypePrefixes, func(prefix string) bool { return !limit.AllowsType(prefix) }):
		return Errorf(CodeGrantTooWide, "type prefixes %q are not within the issuer's %q", g.TypePrefixes, limit.TypePrefixes)
	}
	return nil
}

func (g *Grant) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, g.PublicKey[:]...), g.Subject)
	buffer = codec.AppendList(g.Permissions.appendEncoding(buffer), g.TypePrefixes, codec.AppendBytes)
	return append(binary.BigEndian.AppendUint64(buffer, uint64(g.ExpiresAt)), g.Depth)
}

func readGrant(reader *codec.Reader) Grant {
	return Grant{
		PublicKey:    readPublicKey(reader),
		Subject:      reader.ReadString(),
		Permissions:  readPermissions(reader),
		TypePrefixes: codec.ReadList(reader, MaxTypePrefixes, (*codec.Reader).ReadString),
		ExpiresAt:    reader.ReadInt64(),
		Depth:        reader.ReadUint8(),
	}
}

func (g *Grant) validate() error {
	switch {
	case g.Permissions == 0 || !KnownPermissions.Contains(g.Permissions):
		return newMalformedError("permissions %#x are not a non-empty subset of %s", uint16(g.Permissions), KnownPermissions)
	case g.ExpiresAt < 0:
		return newMalformedError("expiry %d is negative", g.ExpiresAt)
	case g.Depth > MaxDepth:
		return newMalformedError("depth is %d, the limit is %d", g.Depth, MaxDepth)
	}
	for _, prefix := range g.TypePrefixes {
		if err := validateText("type prefix", prefix, MaxTypeBytes); err != nil {
			return err
		}
	}
	return cmp.Or(
		validateText("subject", g.Subject, MaxTextBytes),
		validateCount("type prefix", len(g.TypePrefixes), 0, MaxTypePrefixes))
}

func readPublicKey(reader *codec.Reader) (key PublicKey) {
	reader.ReadInto(key[:])
	return key
}

// Roots are a country's root keys, of which Threshold must sign an entry under RootGrant.
type Roots struct {
	Threshold int `json:"threshold"`
	// Keys are in strictly ascending order.
	Keys []PublicKey `json:"keys"`
}

// NewRoots returns Roots with a sorted copy of keys.
func NewRoots(threshold int, keys ...PublicKey) Roots {
	return Roots{Threshold: threshold, Keys: slices.SortedFunc(slices.Values(keys), PublicKey.Compare)}
}

// IsEqual reports whether r and other have the same threshold and keys.
func (r *Roots) IsEqual(other *Roots) bool {
	return r.Threshold == other.Threshold && slices.Equal(r.Keys, other.Keys)
}

func (r *Roots) appendEncoding(buffer []byte) []byte {
	return codec.AppendList(append(buffer, byte(r.Threshold)), r.Keys, func(buffer []byte, key PublicKey) []byte {
		return append(buffer, key[:]...)
	})
}

func readRoots(reader *codec.Reader) Roots {
	return Roots{Threshold: int(reader.ReadUint8()), Keys: codec.ReadList(reader, MaxRootKeys, readPublicKey)}
}

func (r *Roots) validate() error {
	if r.Threshold < 1 || r.Threshold > len(r.Keys) {
		return newMalformedError("root threshold is %d, expected 1 to the key count %d", r.Threshold, len(r.Keys))
	}
	if !isStrictlyAscending(r.Keys, PublicKey.Compare) {
		return newMalformedError("root keys are not distinct and in ascending order")
	}
	return validateCount("root key", len(r.Keys), 1, MaxRootKeys)
}

// Genesis is a shard's first entry. It is also the grant to Creator, whose key signs it.
type Genesis struct {
	Name    ShardName
	Nonce   [16]byte
	Roots   Roots
	Creator Grant
	// Changes are a registry's initial configuration. Other shards have none.
	Changes []Change
	// Predecessor is the ID of the country's shard if this is a port that inherits its authority, or else zero.
	// The inherited grants and root keys then replace Creator and Roots, which authorize no entry.
	Predecessor Hash
	// ProvesFacts excludes unsigned changes of authority. A port with a Predecessor then opens only with the facts of the
	// state that it inherits, and any other shard starts as after its final backfill. It needs FeatureLevelProvedFacts.
	ProvesFacts bool
	// HasHoldRule starts the shard with the rule of a HoldRule, which lets Creator have PermissionHold. A port with a Predecessor
	// has that shard's rule instead. It needs FeatureLevelCustodyControls.
	HasHoldRule bool
}

// BuildGenesis returns the encoded genesis entry signed by creator, and the shard's ID. It sets
// the creator's key, and a random nonce if genesis.Nonce is zero.
func BuildGenesis(genesis Genesis, creator *Signer) (data []byte, shardID Hash, err error) {
	if genesis.Nonce == ([16]byte{}) {
		rand.Read(genesis.Nonce[:])
	}
	genesis.Creator.PublicKey = creator.GetPublicKey()
	built := Entry{Kind: KindGenesis, Genesis: &genesis}
	if err := built.ValidateFields(); err != nil {
		return nil, Hash{}, err
	}
	built.Sign(Hash{}, creator)
	data = built.Encode()
	return data, ComputeShardID(data), nil
}

func (g *Genesis) appendEncoding(buffer []byte) []byte {
	buffer = append(codec.AppendBytes(buffer, g.Name), g.Nonce[:]...)
	return appendChanges(g.Creator.appendEncoding(g.Roots.appendEncoding(buffer)), g.listEncodedChanges())
}

func (g *Genesis) listEncodedChanges() []Change {
	changes := g.Changes
	if g.Predecessor != (Hash{}) {
		changes = []Change{setPredecessor{g.Predecessor}}
	}
	if g.HasHoldRule {
		changes = append(slices.Clip(changes), startHoldRule{})
	}
	if g.ProvesFacts {
		changes = append(slices.Clip(changes), proveFacts{})
	}
	return changes
}

func readGenesis(reader *codec.Reader) *Genesis {
	genesis := &Genesis{Name: ShardName(reader.ReadString())}
	reader.ReadInto(genesis.Nonce[:])
	genesis.Roots = readRoots(reader)
	genesis.Creator = readGrant(reader)
	genesis.Changes = readChanges(reader)
	genesis.Changes, genesis.ProvesFacts = cutLastChange[proveFacts](genesis.Changes)
	genesis.Changes, genesis.HasHoldRule = cutLastChange[startHoldRule](genesis.Changes)
	if len(genesis.Changes) == 1 {
		if change, _ := genesis.Changes[0].(setPredecessor); change.shardID != (Hash{}) {
			genesis.Predecessor, genesis.Changes = change.shardID, nil
		}
	}
	return genesis
}

// cutLastChange returns changes without the last one, if that has the type Flag.
func cutLastChange[Flag Change](changes []Change) (_ []Change, found bool) {
	if last := len(changes) - 1; last >= 0 {
		if _, found = changes[last].(Flag); found {
			return append([]Change(nil), changes[:last]...), true
		}
	}
	return changes, false
}

func (g *Genesis) validate() error {
	if g.Creator.Permissions.Contains(PermissionHold) && !g.HasHoldRule {
		return newMalformedError("the creator of %.80q has the permission hold, but the genesis lacks the hold rule", g.Name)
	}
	if g.Predecessor != (Hash{}) && !g.Name.IsPort() {
		return newMalformedError("genesis of %.80q has a predecessor but is not a port", g.Name)
	}
	if !g.Name.IsRegistry() && len(g.Changes) > 0 {
		return newMalformedError("genesis of %.80q has registry changes but is not a registry", g.Name)
	}
	return cmp.Or(validateShardName(g.Name), g.Roots.validate(), g.Creator.validate(), validateChanges(g.Changes, 0),
		validateCount("registry change", len(g.listEncodedChanges()), 0, MaxChanges))
}

func validateShardName(name ShardName) error {
	if !name.IsValid() {
		return newMalformedError("shard name %.80q is not canonical", name)
	}
	return nil
}

// Revoke ends a grant and all its descendants from the entry's position on.
type Revoke struct {
	// Grant is the position of the grant to end.
	Grant uint64 `json:"grant"`
}

func (r *Revoke) appendEncoding(buffer []byte) []byte { return binary.AppendUvarint(buffer, r.Grant) }

func (r *Revoke) validate() error {
	if r.Grant == RootGrant {
		return newMalformedError("the root keys cannot be revoked: rotate them instead")
	}
	return nil
}

// Rotate replaces a grant's key, or the root keys, and keeps descendants and sequence numbers.
type Rotate struct {
	// Grant is the position of the grant to change, or RootGrant.
	Grant uint64 `json:"grant"`
	// PublicKey is the new key, unless Grant is RootGrant.
	PublicKey PublicKey `json:"public_key,omitzero"`
	// Roots are the new root keys, if Grant is RootGrant.
	Roots Roots `json:"roots,omitzero"`
}

func (r *Rotate) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, r.Grant)
	if r.Grant == RootGrant {
		return r.Roots.appendEncoding(buffer)
	}
	return append(buffer, r.PublicKey[:]...)
}

func readRotate(reader *codec.Reader) *Rotate {
	if grant := reader.ReadUvarint(); grant != RootGrant {
		return &Rotate{Grant: grant, PublicKey: readPublicKey(reader)}
	}
	return &Rotate{Roots: readRoots(reader)}
}

func (r *Rotate) validate() error {
	if r.Grant == RootGrant {
		return r.Roots.validate()
	}
	return nil
}
