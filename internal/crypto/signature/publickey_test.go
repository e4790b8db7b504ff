package signature

import "testing"

func TestCachedKeyValidityEqualsTheComputedOne(t *testing.T) {
	// All keys share one slot, and the first equals an empty slot.
	validKeys.Lock()
	validKeys.slots[0] = [32]byte{}
	validKeys.Unlock()
	for index := range 512 {
		key := [32]byte{2: byte(index / 2)}
		if expected := isLargeOrderPoint(&key); IsValidPublicKey(&key) != expected {
			t.Errorf("IsValidPublicKey(%x) returned %v, expected %v", key, !expected, expected)
		}
	}
}
