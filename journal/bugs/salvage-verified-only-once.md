# An interrupted salvage left intact records unusable

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The start that salvaged the only replica was killed, or lacked the object store. `recover --head` then refused for good. With an accepted loss, the shard resumed but served no read.

**Cause.** Only that one start reused the records without an accepted loss. A replica that `recover` restored did not sign its position.

**Fix.** `recover` verifies them again, and uses them if all verify and reach the given heads. The replica signs that position.

**Test.** `TestRecoverVerifiesTheRecordsOfAnInterruptedSalvage`.

**Cost.** None.
