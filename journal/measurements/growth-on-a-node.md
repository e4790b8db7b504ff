# What grows on a node

One run of 19 minutes: three nodes with three threads each, a `file://` store, 5,000 events/s of 50 bytes from 200 writers over a million keys, 23,000 grants,
a checkpoint about every 10 s, `local_history_bytes` of 64 MiB, and 10 erased keys a second with a deadline of 5 minutes. It ended at 5.7 million entries.
Other work raised the load average of the machine's 32 cores from 30 to 500 during the run, so its times say little.

| Result | Value |
|---|---|
| Failed appends; receipts that differ from one replica's log | 0; 0 |
| Ack p50 in six periods | 4, 18, 99, 64, 50 and 223 ms. Flat latency is not shown. |
| Time between two rewrites of an object | 240 to 258 s, apart from the duplicates below |
| Bytes rewritten | 4.6 GB: about 0.4 MB for each erased key, and 170 kB for each erased event. Both grow with the history, since every object is affected. |
| `prove` of an evicted event, four commands | 1.1 to 1.9 s |
| `history` of a key, four commands | 0.2 to 1.4 s |

The run found two faults:

- 198 of its 357 rewrites repeated another within 6 s, because each new tombstone ended the followers' delay. After 4ef9738, a run of 200 s with a deadline of 2 minutes, at a load average of 60 to 260, had 15 rewrites, and none of an object followed another within 60 s.
- Replicas raced on a deletion marker, and logged `archive_failed` three times. That is fixed. Four more such lines were failures to read an object, presumably one that a duplicate had replaced.

## Slopes

| Item | Slope | Source |
|---|---|---|
| Segments | None: 60 to 85 MB | The run |
| Index of evicted events, with the Merkle nodes | 0.74 bytes an event with ten events a key, 1.71 with one | `BenchmarkStoredRuns` |
| All of the index's tables | Between 28 and 78 MB. Three successive minima, 2^20 events apart, were 27.9, 28.9 and 31.8 MB. | The run |
| Index of erasures | About 20 bytes for each erased key | Calculated |
| Checkpoint states | About 3.4 kB a checkpoint with 200 active writers, until the pack has 8 MB. It then moves to the store, which this run did not reach. | The run |
| Old checkpoint and attestation entries | Their size and about 60 bytes | Calculated |
| Pinned grants, revocations and rotations | 5.2 MB for the 23,000 grants. A single one takes a file of 8 kB and a directory. | The run; calculated |
| Directories | None: 32 files, 3.5 MB | The run |
| References | One file of 7 kB for 64 segments | The run |
| Memory for references and deferred rewrites | About 300 bytes for each segment, and a listing of the store at times | Calculated |
| Memory for caches | Up to 44 MB of index blocks, 20 MB of directories and 64 MiB of records | Their limits |
| Resident memory | From 0.4 to 1.1 GB, and not yet flat | The run |

In an earlier run, at 4.2 million entries and 830 MB resident, the live heap was 118 MB, of which those caches held 46 MB, and the collector allowed four times that.
That suggests filling caches and concurrent rewrites as the cause. Only a longer run can show that the memory levels off.
