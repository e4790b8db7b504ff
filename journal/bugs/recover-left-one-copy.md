# `recover` left a receipt on one disk

**Found by.** An independent model-run test of storage and recovery.

**Symptom.** Five replicas lost power and the leader its disk. The node that recovered lost its disk just after the others had joined it, and the last receipt was gone.

**Cause.** A peer gave up its Raft log, with acknowledged entries that it had not applied, before it had the leader's.

**Fix.** The entries that a peer sets aside count as its log in a later recovery. It releases them only for a snapshot that includes
the addition of its new Raft ID, and so every entry committed before.

**Tests.** `TestPeersKeepUnappliedReceiptsUntilTheyHaveCopiedTheRecoveredLog`.

**Cost.** A joining replica may wait one more heartbeat. The record's `origin` field also names the log set aside; the encoding is unchanged.
