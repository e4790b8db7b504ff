package authority

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestFullStateRefusesGrowthUntilGrantsArePruned(t *testing.T) {
	state, position := NewState(), uint64(1<<62)
	state.ApplyGenesis(&entry.Genesis{Creator: entry.NewRootState(entry.Roots{}).Grant})
	admitEntry := func(grant *Grant, e entry.Entry) bool {
		if err := state.CheckGrowth(grant, &e); err != nil {
			if err.Code != entry.CodeLimitExceeded {
				t.Fatal(err)
			}
			return false
		}
		position++
		e.Sequence = math.MaxUint64
		state.Apply(grant, &e, position)
		return true
	}
	largest := entry.Grant{
		Subject: strings.Repeat("s", entry.MaxTextBytes), ExpiresAt: math.MaxInt64,
		TypePrefixes: slices.Repeat([]string{strings.Repeat("t", entry.MaxTypeBytes)}, entry.MaxTypePrefixes),
	}
	creator, delegation := state.GetGrant(entry.GenesisPosition), entry.Entry{Kind: entry.KindGrant, NewGrant: &largest}
	admitEntry(creator, delegation)
	broker := state.GetGrant(position)
	for stream := range 256 {
		admitEntry(broker, entry.Entry{Kind: entry.KindRotate, Stream: uint8(stream), Rotate: &entry.Rotate{Grant: broker.Position}})
	}
	if size := len(state.AppendEncoding(nil)); int64(size) > state.maxEncodedBytes {
		t.Fatalf("the state has %d bytes, above its bound of %d", size, state.maxEncodedBytes)
	}

	for admitEntry(broker, delegation) {
		if binary.BigEndian.PutUint64(largest.PublicKey[:], position); state.maxEncodedBytes > maxBytesForGrants+1<<20 {
			t.Fatalf("a grant was admitted at %d bytes", state.maxEncodedBytes)
		}
	}
	// The later grants find the state full, and get only their reserves.
	var streamCount int
	for _, grant := range state.children[broker.Position] {
		rotation := entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: grant.Position, PublicKey: grant.PublicKey}}
		if state.maxEncodedBytes < maxBytesForGrowth {
			// Applying 27 million rotations would take too long.
			grant.Rotations = sharedRotations[:]
			state.maxEncodedBytes += MaxRotations * maxRotationBytes
			continue
		}
		for streamCount = 0; streamCount < 256 && admitEntry(grant, entry.Entry{Kind: entry.KindEvents, Stream: uint8(streamCount)}); {
			streamCount++
		}
		for range reservedRotationCount + 1 {
			admitEntry(grant, rotation)
		}
		if streamCount != reservedStreamCount || len(grant.Rotations) != reservedRotationCount {
			t.Fatalf("a grant of a full state got %d streams and %d rotations", streamCount, len(grant.Rotations))
		}
	}
	if streamCount == 0 || !admitEntry(creator, entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: broker.Position}}) {
		t.Fatal("the state is not full, or it refused a revocation")
	}
	state.PruneGrants(1)
	if expected := creator.computeMaxBytes() + state.GetGrant(entry.RootGrant).computeMaxBytes(); state.maxEncodedBytes != expected || !admitEntry(creator, delegation) {
		t.Fatalf("after pruning, the bound is %d bytes, expected %d and room for a grant", state.maxEncodedBytes, expected)
	}
}

var sharedRotations [MaxRotations]uint64

func TestOneBrokersRevocationsLeaveRoomForAnothers(t *testing.T) {
	state, position := NewState(), uint64(entry.GenesisPosition)
	operatorKey, firstKey, secondKey := entry.PublicKey{1}, entry.PublicKey{2}, entry.PublicKey{3}
	state.ApplyGenesis(&entry.Genesis{Creator: entry.Grant{PublicKey: operatorKey, Permissions: entry.PermissionGrant, Depth: 3}})
	delegate := func(parent *Grant, key entry.PublicKey) *Grant {
		position++
		child := &entry.Grant{PublicKey: key, Subject: key.String(), Permissions: entry.PermissionGrant, Depth: parent.Depth - 1}
		state.Apply(parent, &entry.Entry{Kind: entry.KindGrant, NewGrant: child}, position)
		return state.GetGrant(position)
	}
	checkAdmission := func(signer entry.PublicKey) *entry.Error {
		return state.CheckRevocationAdmission(&entry.RevokeKey{Signer: signer}, 0)
	}
	applyRevocation := func(signer entry.PublicKey) {
		position++
		revocation := entry.RevokeKey{Signer: signer, Country: "nl"}
		binary.BigEndian.PutUint64(revocation.PublicKey[:], position)
		state.ApplyRevocation(&entry.Entry{Kind: entry.KindRevokeKey, RevokeKey: &revocation, Signatures: make([]entry.Signature, 1)}, position, 0)
		if !state.HasFinalBackfill() && state.revocationBytes >= 1<<20 {
			state.ApplyBackfill(&entry.Backfill{}, position, 0)
		}
	}
	first, second := delegate(state.GetGrant(entry.GenesisPosition), firstKey), delegate(state.GetGrant(entry.GenesisPosition), secondKey)
	terminalKey := entry.PublicKey{4}
	delegate(first, terminalKey)
	delegate(second, terminalKey)

	// The first broker uses new keys and subjects, and has them pruned.
	for index := byte(0); checkAdmission(firstKey) == nil; index++ {
		if len(state.revocations) > maxChargeCount {
			t.Fatalf("a broker is admitted after %d revocations", len(state.revocations))
		}
		child := delegate(first, entry.PublicKey{5, index})
		for count := 0; count < 10_000 && checkAdmission(child.PublicKey) == nil; count++ {
			applyRevocation(child.PublicKey)
		}
		state.revokeSubtree(child, position)
		state.PruneGrants(0)
	}
	testutil.RequireCode(t, checkAdmission(firstKey), entry.CodeLimitExceeded)
	testutil.RequireCode(t, state.CheckGrowth(first, &entry.Entry{Kind: entry.KindReinstate}), entry.CodeLimitExceeded)
	// Nodes pass on revocations without admission.
	for range maxChargeCount / 2 {
		applyRevocation(firstKey)
	}
	for name, key := range map[string]entry.PublicKey{"operator": operatorKey, "second broker": secondKey, "second broker's terminal": terminalKey} {
		if err := checkAdmission(key); err != nil {
			t.Errorf("the %s has no room: %v", name, err)
		}
	}
}
