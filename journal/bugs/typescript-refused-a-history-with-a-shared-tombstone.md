# TypeScript refused a valid history whose tombstone covered a second key

**Found by** a model-run review of unreleased work. 9733fbdfae7e has it.

**Symptom.** `verifyHistory` threw `invalid_stub` for a file that Go accepts, if one tombstone erased the key and another key with an event in the same entry, as in an EPCIS packing.

**Cause.** In a history file, another key's event is a stub that cites its own position. TypeScript expected it to cite the tombstone.

**Fix.** Tombstones apply only to the file's keys, as in Go and the format.

**Test.** "a history verifies if its tombstone also covers another key's event in the same entry". **Cost.** None.
