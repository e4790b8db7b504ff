package entry_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestPendingKeysAreValidDistinctAndRecognizable(t *testing.T) {
	isDerived := map[entry.PublicKey]bool{}
	for range 100 {
		key := entry.GenerateSigner().GetPublicKey()
		pending := key.DerivePendingKey()
		if key.IsPending() || !pending.IsPending() || !pending.IsValid() || isDerived[pending] {
			t.Fatalf("key %s has the pending key %s, expected a distinct, valid key with the prefix", key, pending)
		}
		isDerived[pending] = true
	}
}
