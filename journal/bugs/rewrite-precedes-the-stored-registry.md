# A rewritten tail could precede the registry that verifies it

**Found by** an independent model-run test of restores.

**Symptom.** A shard was moved, erased from and compacted, and all disks were lost within 3 s. The store restored none of the tail, whose receipts had been stored for 12 s.

**Cause.** A rewrite puts old records under the newest head, and deleted their chunks after a check against the node's registry. The store gets the registry's entries of the move independently, seconds later.
A merge of chunks, a segment's head and start, and a rewritten segment, whose stubs need their tombstones, had the same fault.

**Fix.** Each of them, and `StoreThrough`, first waits until the names of that store's chunks show the node's registry through its last change. A node with a replica of the registry uploads it at once.
New chunks do not wait, since they replace nothing. Nor does a store without any registry, from which nothing restores.

**Tests.** `TestRewriteAfterAMoveKeepsTheStoredReceiptsRestorable` and `TestSegmentsAndTombstonesWaitForTheStoredRegistry`.

**Cost.** One more listing for each of these steps. After a change of the registry, `erase` and `compact` can take up to 3 s longer. If no replica of the registry can upload that change, they wait for one.
