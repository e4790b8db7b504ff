# The index of evicted history

**Problem.** A replica kept 12 to 25 bytes of index for each event, 1.7 for its share of a cached directory, and two files for each segment.
A shard of 10 billion events would need 130 GB and 305,000 files on each of its nodes.

**Decision.** The postings by key and by sequence number of evicted positions become *stored runs*: blocks of 2,048 postings, in objects of about 2 MiB.
Pebble keeps one page for each block, with its SHA-256 and a summary, so the same cursor reads both kinds of run. Memory holds only a cache.

| Question | Options | Choice |
|---|---|---|
| Which postings? | Those in each segment's object need a filter and a probe for each of 150,000 segments. | Merged runs of 2^20, 2^24 and 2^28 positions: at most 67 for 10 billion events. |
| Whose objects? | Each replica's own can be deleted after a merge, but take three copies and leak with a lost disk. | Aligned ranges and names by hash, so replicas share them. No replica knows that the others have merged, so none is deleted: the store holds each posting three times. |
| Summary of keys | 10 bits for each key give 0.9% false positives in each run, so half of all new keys would need a request at 10 billion events. | 10 bits for each *posting*, up to 24 for a key: 1 in 100,000 with four events a key, and 0.9% only if every key is unique. |
| Summary of sequence numbers | A filter would leave the state of a writer with a rotated or renewed key dependent on the store. | Each stream's first and last posting, and those beside a revocation or rotation. That is an exact filter, and answers `EstimateSequence`. |
| Verdicts of an object's records | The sequence postings need a request for each writer. If the store is lost, they could be rebuilt only from segments whose check needs them. | A stored run lists the positions without a sequence posting locally. |
| A condition on an old key | Waiting in the shard's queue would delay every append. | The lookup starts the request, and that entry is refused with `overloaded` and a retry hint; with `not_ready` after a failure or a second. |
| A lost or wrong object | Resetting the database would stop lookups in all shards, on all replicas at once. | Lookups that need it fail. The run is indexed again from its records. |

The postings by kind, by tombstone target and of rejected entries stay local: a start and a read of an outdated object need them. So do the Merkle nodes from height 8, for proofs of authority.

`BenchmarkStoredRuns`, with 2^24 events of 23,000 writers, single runs on a loaded machine:

| Events for each key | Local bytes for each event | Bytes in the store, two levels | CPU to offload | Requests for an old key | For a new key |
|---|---|---|---|---|---|
| 1 | 1.71 | 45 | 1.4 µs | 1.00 | 0.008 |
| 10 | 0.74 | 12 | 0.6 µs | 1.00 | 0 of 10,000 |

**Wrong guess.** Deleting the local runs seemed enough. Pebble kept their files: 125 MB for 29 MB of live pages, and in a cluster the index still grew by about 17 bytes an event.
Compacting the deleted ranges at once leaves 29 MB, for at most 0.2 µs an event.

**Costs.** Compaction needs the store to find an old key's events. During an outage it erases the local records, and keeps the tombstones in memory.
A local run leaves only when all of it is evicted, since each stored run scans it, so the local index covers more than the window.
A new replica still reads every object's postings, because it trusts only hashes that it has computed. Taking the pages from a majority of peers would avoid that, and is not built.

**Files.** The directories of 32 objects are cached in files, so a cold read takes two requests, not one. The references of 64 evicted segments share a file.
