# `recover` gave up records whose only damage was their public key

**Found by** a model-run review of [the repair of such records](sole-record-of-a-damaged-key.md).

**Symptom.** With a damaged `.signers` file on the last replica, `recover` offered only the records before that segment, although earlier records name each key.

**Cause.** The repair's search reads the local files, so its result grew as a plan was applied, and `recover` could not use it.

**Fix.** `storage.SignerFinder` searches the genesis, grants, rotations and imports that the plan's walk has passed, repaired or not. Those are the same before and after each repair. Of evicted records it reads the genesis and the grant.

**Test.** `TestRecoveryTakesLostPublicKeysFromEarlierRecords`.

**Cost.** A walk over a damaged store holds those entries in memory.
