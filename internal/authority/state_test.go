package authority

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// newFilledState returns a state of grantCount grants, of which the one at position N > 1 expires at timestamp N.
func newFilledState(grantCount uint64) *State {
	state, key := NewState(), entry.GenerateSigner().GetPublicKey()
	state.ApplyGenesis(&entry.Genesis{
		Roots:   entry.Roots{Keys: []entry.PublicKey{key}, Threshold: 1},
		Creator: entry.Grant{PublicKey: key, Subject: "creator", Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 1},
	})
	for position := uint64(2); position < grantCount; position++ {
		grant := entry.Grant{Subject: fmt.Sprint("scanner-", position), Permissions: entry.PermissionAppend, ExpiresAt: int64(position)}
		binary.BigEndian.PutUint64(grant.PublicKey[:], position)
		state.Apply(state.GetGrant(entry.GenesisPosition), &entry.Entry{Kind: entry.KindGrant, Sequence: position, NewGrant: &grant}, position)
	}
	return state
}

func TestChunkedRootAndEncodingMatchAtChunkBoundaries(t *testing.T) {
	for _, grantCount := range []uint64{2, grantsPerChunk, grantsPerChunk + 1, 3 * grantsPerChunk, 6*grantsPerChunk + 1000} {
		state := newFilledState(grantCount)
		for _, prunedThrough := range []int64{0, 100} {
			state.PruneGrants(prunedThrough)
			reader := codec.NewReader(state.AppendEncoding(nil))
			decoded := ReadState(&reader, grantCount)
			if err := reader.Finish(); err != nil {
				t.Fatal(err)
			}
			tree, grants := decoded.BuildTree()
			if expected, err := proof.ComputeRoot(uint64(len(grants)), tree.ReadSubtree); err != nil || state.ComputeRoot() != expected {
				t.Errorf("%d grants: ComputeRoot = %s, expected %s (%v)", grantCount, state.ComputeRoot(), expected, err)
			}
			if len(state.grants) != len(grants) || len(state.byKey) != len(decoded.byKey) || len(state.children[1]) != len(decoded.children[1]) {
				t.Errorf("%d grants: an index keeps a pruned grant", grantCount)
			}
		}
	}
}

// BenchmarkCheckpoint measures the work for which a checkpoint delays appends.
func BenchmarkCheckpoint(b *testing.B) {
	for _, grantCount := range []uint64{200_000, MaxGrants} {
		b.Run(fmt.Sprint(grantCount), func(b *testing.B) {
			state, timestamp := newFilledState(grantCount), int64(2)
			for b.Loop() {
				entry.ComputeStateHash(state.AppendEncoding(nil))
				state.ComputeRoot()
				state.PruneGrants(timestamp)
				timestamp++
			}
		})
	}
}
