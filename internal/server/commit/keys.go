package commit

import (
	"bytes"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// checkCanonicalKeys refuses an event whose key epcis.NormalizeKey would change. It is no verdict, since erasure removes keys.
// It must follow the check of the sequence number, so that an entry that was saved at a lower level still gets its receipt.
func checkCanonicalKeys(e *entry.Entry, level entry.FeatureLevel) *entry.Error {
	for index := 0; index < len(e.Events) && level >= entry.FeatureLevelRecordedFacts; index++ {
		key := e.Events[index].Key
		if canonical := epcis.NormalizeKey(key); !bytes.Equal(canonical, key) {
			return entry.Errorf(entry.CodeNoncanonicalKey, "the key of event %d is %q; sign the entry again with its canonical spelling %q", index, key, canonical)
		}
	}
	return nil
}

// checkHoldReferences refuses a tombstone with several targets for one event, unless they are the two that one of holdKeys gives.
// Like checkCanonicalKeys, it is no verdict. The root keys sign offline without holdKeys, and could open any hold.
func checkHoldReferences(shardID entry.Hash, e *entry.Entry, holdKeys [][]byte) *entry.Error {
	if e.Tombstone == nil || e.Grant == entry.RootGrant {
		return nil
	}
	isProved := map[[2]entry.KeyHash]bool{}
	for _, key := range holdKeys {
		if keyHash, reference, isUnlisted := epcis.HashHoldTargets(shardID, key); isUnlisted {
			isProved[[2]entry.KeyHash{keyHash, reference}], isProved[[2]entry.KeyHash{reference, keyHash}] = true, true
		}
	}
	for address, keyHashes := range e.Tombstone.GroupEventTargets() {
		if len(keyHashes) > 2 || len(keyHashes) == 2 && !isProved[[2]entry.KeyHash(keyHashes)] {
			return entry.Errorf(entry.CodeInvalidTarget, "event %d at position %d has targets with %d key hashes; expected one, or a hold reference whose stored key is in hold_keys", address.Index, address.Position, len(keyHashes))
		}
	}
	return nil
}
