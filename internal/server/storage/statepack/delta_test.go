package statepack

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
)

// buildState imitates a verifier state: a header that changes wholly, and grants of which the first activeCount have written.
func buildState(number uint64, grantCount, activeCount int) []byte {
	state := make([]byte, 500+number%4*32)
	_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8), 1}).Read(state)
	keys := rand.NewChaCha8([32]byte{})
	for grant := range grantCount {
		var key [32]byte
		_, _ = keys.Read(key[:])
		state = fmt.Appendf(append(state, key[:]...), "gate scanner number %05d", grant)
		if grant < activeCount {
			state = binary.AppendUvarint(state, number*uint64(100+grant%50))
		}
	}
	return state
}

func TestDeltaSizeFollowsTheActiveWriters(t *testing.T) {
	const grantCount = 23_000
	for activeCount, maxDeltaBytes := range map[int]int{0: 700, 50: 1000, 5000: 33_000} {
		packed := newPack(buildState(1, grantCount, activeCount))
		for _, number := range []uint64{2, 303} {
			state := buildState(number, grantCount, activeCount)
			if !packed.addState(number, state) || !bytes.Equal(packed.getState(number), state) {
				t.Fatalf("with %d active writers, state %d is not in the pack", activeCount, number)
			}
			if size := len(packed.deltas[number]); size > maxDeltaBytes {
				t.Errorf("with %d active writers, state %d takes %d bytes, expected at most %d", activeCount, number, size, maxDeltaBytes)
			}
		}
	}
}

func FuzzDeltaRoundTrip(f *testing.F) {
	f.Add(buildState(1, 5, 5), buildState(2, 7, 5))
	f.Add([]byte{}, []byte("state"))
	f.Fuzz(func(t *testing.T, base, state []byte) {
		packed := newPack(base)
		if !packed.addState(1, state) {
			return
		}
		if decoded, err := decodePack(packed.encode()); err != nil || !bytes.Equal(decoded.getState(1), state) {
			t.Fatalf("the decoded state differs; the error is %v", err)
		}
	})
}

func FuzzDecodePack(f *testing.F) {
	packed := newPack(buildState(1, 5, 5))
	packed.addState(9, buildState(2, 7, 5))
	f.Add(packed.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, _ := decodePack(data)
		for _, position := range decoded.listPositions() {
			if size := len(decoded.getState(position)); size > getMaxStateBytes(decoded.base)+len(data) {
				t.Fatalf("a pack of %d bytes gives a state of %d bytes", len(data), size)
			}
		}
	})
}
