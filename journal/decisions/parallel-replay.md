# A new version replays its history in parallel

**Problem.** A new `Version` has no snapshot, so its attesters replay the shard. One goroutine applied every event, at about 150,000 a second on any number of cores, which is 18 hours for 10 billion.
An attester that restarted meanwhile began again at the genesis: it refused its own rows because they were past a checkpoint that it might have to attest.

## Options

| Option | Verdict |
|---|---|
| Verify the ranges between checkpoints side by side, as an audit does | Not built. Rows need their events in order, so 16 ranges of 2^20 entries would wait in memory, about 13 GB. |
| Reduce a batch in parallel, and commit it to the one table | Not built. Every checkpoint and tombstone ends a batch, and a commit costs about as much as a reduction. |
| **One ordinary table for each range of key hashes** | Chosen. Expiry, stubs and rebuilds apply unchanged, and the rows are merged like a snapshot's. |
| Feed those tables from the live stream | Built first. Its batches of 1 MiB are valid only until the next, so reading, verifying and applying waited for each other. |
| **Feed them from the audit's `batch.Reader`, with its read-ahead** | Chosen. Eight batches can be in progress, and their buffers are reused. |
| Read the object store directly | Not built. A view has no credentials, and a bucket holds shards that it may not read. The replicas still pass on every byte. |

The tables stop just before the last checkpoint, so that the whole table can capture it. They go on while a stub cites a later tombstone, which spares merging their claims.

A save writes all rows beside the previous saved state, and one rename replaces that. It lists the tombstones that stubs have cited, so that the next process still notices a rejected one.
It does not list the stubs, so those rows are reduced again at their tombstones. Tombstones do not delete it during the replay, or a shard with frequent erasures could never resume. It is deleted before the view serves.

## Measurements

`BenchmarkReplayOfANewVersion`: 4.2 million entries of 700 bytes, each a hand-over of one of 400,000 keys. The view and one replica share 16 reserved cores of a busy machine, without AVX-512 and with data in tmpfs.

| Replay | Events a second until it serves |
|---|---|
| One table, one run | 152,000 |
| 8 tables on the live stream, three runs | 308,000 to 326,000 |
| 8 tables on `batch.Reader`, three runs | 371,000 to 396,000 |

About 3.4 s of the last row's 11 s merge the rows and build the index on one core, which does not grow with the history. Without them, the third run applied 583,000 events a second.

| Single runs, each with the changes above it | Applied, events a second |
|---|---|
| 12 requests ahead, in place of 4 | 664,000 |
| 10 pages in progress, in place of 4 | 711,000 |
| 14 tables | 701,000 |

Those were not kept: a fifth run with the last settings and fewer collections gave 527,000, so the noise is as large as the gains, and each request loads the replicas.

**The target of 1.5 million is missed.** The view takes about 15 µs of CPU time an event: 4.8 to verify, 7 to apply (3.1 of them to parse the JSON), and the rest to receive and collect. So 16 cores allow about a million.
Wrong guess: that the audit's 4 million a second would carry over. That figure has no network and no rows. Receipts during a replay, and evicted history, were not measured.
