# Replicas and relaying views served erased rows in snapshot chunks

**Found by** independent model-run tests of views and of clients, on 9733fbdfae7e. c66c6c60ddc0 has the replica's case too.

**Symptom.** For 200 to 290 s after a tombstone, every replica answered `GetChunk` with the erased key and payloads, also to a key that was
granted afterwards. A relaying view whose table was blocked in a long `ReadAt` did so from its cache directory without a limit.

**Cause.** Both sent a file as stored. A replica stubbed its files only in the periodic compaction. The view's cache learned of a tombstone from
the table, or from the read-ahead of a start, whereas the relay's staleness check follows the consumer, which was past the tombstone.

**Fix.** A replica applies to each chunk that it sends the tombstones after its erasure point. If it lacks those records, it answers `not_found`.
The relay passes the position of its last tombstone with each read of the cache, which answers only once it has removed that far; the
read-ahead's callback is gone. A relay also no longer keeps a chunk whose fetch overlapped a tombstone.

**Tests.** `TestGetChunkStubsEveryAppliedTombstoneBeforeAndAfterCompaction`, `TestCachedChunkMustReflectEveryPublishedTombstone` and
`TestChunkIsNotKeptIfATombstoneArrivesDuringItsFetch`. The second replaces the read-ahead test's check of the callback.

**Cost.** One index lookup for each chunk that a replica sends, and a second decoding of the chunk while a tombstone awaits compaction. A replica with snapshots writes its erasure point in each compaction cycle.
