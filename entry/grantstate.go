package entry

import (
	"encoding/binary"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// RootSubject is the subject of entries signed by the root keys.
const RootSubject = "root"

// Issuer is an ancestor of a grant. An issuer chooses its grants' subjects freely, so a subject
// identifies a signer only together with its issuers. A list of them starts with the grant's
// parent, ends with the root keys, and must not be modified.
type Issuer struct {
	// Grant is the position of the issuer's own grant.
	Grant   uint64 `json:"grant"`
	Subject string `json:"subject"`
}

// GrantState is a grant, or the root keys, as of some position. Its encoding is a leaf of a
// checkpoint's grant tree.
type GrantState struct {
	// Position identifies the grant. It is RootGrant for the root keys.
	Position uint64 `json:"position"`
	// Parent is the position of the issuing grant, or RootGrant.
	Parent uint64 `json:"parent"`
	// Grant has the current key. For the root keys it has every permission of the shard and no key.
	Grant
	// Roots is set only for the root keys.
	Roots Roots `json:"roots,omitzero"`
	// RevokedAt is the position of the entry that revoked this grant or an ancestor, or 0.
	RevokedAt uint64 `json:"revoked_at,omitempty"`
	// Rotations are the positions of the entries that replaced the key, in ascending order.
	Rotations []uint64 `json:"rotations,omitempty"`
	// HoldRulePosition is that of the entry that started the hold rule, or 0. It is set only for the root keys.
	HoldRulePosition uint64 `json:"hold_rule_position,omitempty"`
}

// NewRootState returns the state of root keys that have never been rotated.
func NewRootState(roots Roots) GrantState {
	return GrantState{Grant: Grant{Subject: RootSubject, Permissions: AllPermissions | PermissionLegalHold, Depth: MaxDepth + 1}, Roots: roots}
}

// IsLive reports whether the grant is neither revoked nor expired at timestamp.
func (s *GrantState) IsLive(timestamp int64) bool { return s.RevokedAt == 0 && !s.IsExpired(timestamp) }

// GetAssignedAt returns the position of the entry that gave the grant its present key.
func (s *GrantState) GetAssignedAt() uint64 {
	if count := len(s.Rotations); count > 0 {
		return s.Rotations[count-1]
	}
	return s.Position
}

// CheckLive returns the reason why the grant is not live at timestamp, or nil.
func (s *GrantState) CheckLive(timestamp int64) *Error {
	switch {
	case s.RevokedAt != 0:
		return Errorf(CodeGrantRevoked, "grant %d was revoked at position %d", s.Position, s.RevokedAt)
	case s.IsExpired(timestamp):
		return Errorf(CodeGrantExpired, "grant %d expired at %s", s.Position, FormatTimestamp(s.ExpiresAt))
	}
	return nil
}

// AppendEncoding appends the canonical encoding of s to buffer.
func (s *GrantState) AppendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, s.Position)
	if s.Position == RootGrant {
		buffer = s.Roots.appendEncoding(buffer)
	} else {
		buffer = s.appendEncoding(binary.AppendUvarint(buffer, s.Parent))
		buffer = binary.AppendUvarint(buffer, s.RevokedAt)
	}
	if buffer = codec.AppendList(buffer, s.Rotations, binary.AppendUvarint); s.HoldRulePosition != 0 {
		buffer = binary.AppendUvarint(buffer, s.HoldRulePosition)
	}
	return buffer
}

// DecodeGrantState decodes the result of GrantState.AppendEncoding.
func DecodeGrantState(data []byte) (GrantState, error) {
	var state GrantState
	var err error
	reader := codec.NewReader(data)
	if position := reader.ReadUvarint(); position == RootGrant {
		state = NewRootState(readRoots(&reader))
		err = state.Roots.validate()
	} else {
		state = GrantState{Position: position, Parent: reader.ReadUvarint(), Grant: readGrant(&reader), RevokedAt: reader.ReadUvarint()}
		err = state.validate()
	}
	state.Rotations = codec.ReadList(&reader, codec.NoLimit, (*codec.Reader).ReadUvarint)
	if state.Position == RootGrant && reader.GetError() == nil && reader.HasMore() {
		if state.StartHoldRule(reader.ReadUvarint()); state.HoldRulePosition == 0 {
			reader.Fail("the hold rule's position is 0")
		}
	}
	if readErr := reader.Finish(); readErr != nil {
		err = readErr
	}
	if err != nil {
		return GrantState{}, Errorf(CodeInvalidState, "grant state does not decode: %v", err)
	}
	return state, nil
}

// FormatTimestamp returns a timestamp in Unix microseconds as RFC 3339 text in UTC.
func FormatTimestamp(timestamp int64) string {
	return time.UnixMicro(timestamp).UTC().Format(time.RFC3339Nano)
}
