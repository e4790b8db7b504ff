# The log's spare file took the space of a wipe

**Found by** `TestWipeOfTheLogUsesTheBallastForUncommittedEntries`, which stalled in 2 of 12 runs. Commit 8709d7a4 had made the test give that space back.

**Cause.** A wipe rotates the log, so the pool wrote up to two spare files of 8 MiB of zeros. They took the free space and the ballast, and the check of the rewrite does not count them.

**Fix.** Below `reserve_bytes`, a spare file starts empty. That costs a small sync 0.1 ms, on a node that refuses events anyway. The test has its earlier form again, and passed 12 of 12 runs.
`TestLogBelowItsReservePreallocatesNoFile` checks the allocation itself.
