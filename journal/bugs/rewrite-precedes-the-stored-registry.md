# A rewritten tail can precede the registry that verifies it

**Found by** an independent model-run test of restores.

**Symptom.** A shard was moved, erased from and compacted, and all disks were lost within 3 s. The store restored none of the tail, whose receipts had been stored for 12 s.

**Cause.** A rewrite puts old records under the newest head, and deletes their chunks after a check against the node's registry. The store gets the registry's entries of the move independently, seconds later.

**Fix.** None yet, and none was tried. A chunk's deletion, and a segment's head and start, must wait until that store has the registry through the replica set that signed their successor.

**Test.** `TestRewriteAfterAMoveKeepsTheStoredReceiptsRestorable`, expected to fail.
