# A reader caused one history request for each erased row

**Found by** `TestRowsOfATombstoneAreRebuiltInBatches/unavailable_history`, which failed 11 of 360 runs with `GOMAXPROCS=2` on busy cores.

**Cause.** A row that a reader waits for is fetched before all others, and was fetched alone. A reader that asks for the rows in turn raced with the worker
that takes the next large batch. A trace of a failed run had runs of up to 15 single requests between batches of 24.

**Fix.** A reader's batch is filled up to 8 rows from the queue, so the number of requests no longer depends on that race. The test is unchanged, and passed 600 of 600 runs under the same load.

**Cost.** If one of the 7 other histories is unavailable, the read waits for one failed request more. A size of 64 would make that two.
