# Rows that outlive the process

A warm restart of 1.44 million rows (1.3 GB) at 40,000 events/s took 9 s: it wrote all rows at `Close`, read them back, and replayed
what that delay had cost. After a kill, a busy view had no state at all.

## Where the mapping lives

The first plan was a mapped file in the cache directory. A C program wrote 80,000 random records of 904 bytes, which is 2 s of that load,
into 1.3 GB. One run each, CPU time of the thread, on a loaded machine:

| Memory | First fill | An update | Written to the disk |
|---|---|---|---|
| Private | 0.82 s | 0.56 to 0.64 µs | |
| ext4 | 2.97 s | 0.29 µs while dirty, 1.18 after a writeback | The whole 1.3 GB at each writeback, for 72 MB of changes |
| tmpfs | 1.58 s | 0.27 µs | |

A file on a disk is therefore rewritten in full at least every 30 s under default settings. On a machine of 8 GB it also exceeds
`dirty_background_ratio`, so writeback would never pause (not measured). Append-only slabs were not built: they write 36 MB/s before
compaction, and their garbage is memory. The rows are in tmpfs.

That loses them at a reboot, so the paced saver ([saved-state.md](saved-state.md)) stays as the copy on the disk. It already had a budget,
authentication and erasure, and it reads the caches of earlier releases. It saves at `Close` only up to 16 MiB, after which nothing
stays in shared memory, or if there is no shared memory. The cost: after an orderly reboot a large view has only its last background save, or none.

## What persists

Only the records. A start must read all of them anyway to detect damage, which took 0.70 s of CPU. Rebuilding the hash index and the pages
took 0.37 s, and the custody index 0.46 s, side by side. Persisting those would save that much, but each would need undo records and a checksum
at every event. Not built; a restart therefore stays linear in the rows.

## Atomic commits

Before a record changes, its old bytes go to an undo log in a second mapped file. One 8-byte store selects the new commit and empties the log,
which is then overwritten. Blocks are freed only after that store. Undoing is idempotent, so a kill during a start is harmless.
A redo log from the staging area was rejected, because records that move into holes would need a second mechanism.

A row that awaits its rebuild after an erasure has a flag in its record, so a kill during a long erasure still attaches.
Rows whose stubs cite a tombstone that the view has not reached are refused: the check of that claim is in private memory.

## Erased content in a pending row

Such a row's state still includes the erased event, because the index and `GetRetention` need it. A kill left that content in shared memory.

| Option | Verdict |
|---|---|
| Delete the file at each single event's tombstone | Every later restart is cold |
| A stub in the file, and a private copy | Reads, captures, preimages and the saver each need a second lookup and its lock |
| Encrypt the record under a key of the process | Chosen: only the record's codec knows of it, and rows keep their size |

The next process cannot read such a record, and treats it like a snapshot's stub. So `Close` during a rebuild no longer forces a cold start.

## Integrity

Each commit authenticates the sum of a keyed hash of every record. That one check covers damage, a foreign or forged file, a faulty undo,
and a directory on a disk that lost power. It costs 0.8 to 0.9 µs an event, about 4% of a live view, since the old and the new record are hashed.
Storing each record's hash would halve that for 16 bytes a row. CRC-32C would be cheaper, but the saved state has always refused
rows that were written without the view's key.

## A full file system

Every page is allocated with `fallocate` before its first access, so there is no SIGBUS. On a failure the files are deleted, and further pages are private.

## Measurements

1.44 million rows at 40,000 events/s, without AVX-512, on 16 reserved cores of a busy machine. The nodes' data and the cache directories were in tmpfs.

| Run | Serving again after |
|---|---|
| `chainlog view` on two cores, SIGTERM | 2.49, 2.10 and 2.16 s |
| The same, SIGKILL | 3.02, 2.62 and 2.67 s |
| `bench --writers 2000 --shared-client --views 3 --history-factor 1 --restart-views --keep-caches`, one run each | 9.02 s before, 2.81 s now |

Attaching took 1.3 to 2.0 s of that. In the bench pair, visible p99 was 62.8 ms before and 67.7 ms now, with a CPU profile running; one pair cannot separate that from noise.

`BenchmarkAttachRows` has no secondary index and no replay. With two processors it takes 1.2 s for 1.44 million rows, and 6.1 s for 14.4 million small ones,
so ten times the rows miss 3 s. The file has 100 to 102 bytes a row beyond key and state, of which 96 are the unchanged header.

## A stop that writes nothing

A [later fix](../bugs/view-gave-up-good-rows.md) made `Close` always save, because a view without attesters could not start after a reboot. On separate machines half of the views then took 5.6 s to stop, and paid for that again with a longer backlog.

| Option | Verdict |
|---|---|
| Never save what shared memory has | Brings that bug back. |
| Also skip the save on a shard within `MaxReplayLength` | The shard may outgrow that while the machine is down. |
| Ask the replicas for a snapshot at `Close` | A stop would depend on the network. |
| Save within the budget | A quiet view's credit reaches twice its size, so a stop could still take seconds. |
| **Skip it if the rows are shared, exceed 16 MiB, and the view has seen enough attestations of one snapshot** | Chosen. The header keeps that fact for the next process. |

The cost: after an orderly reboot, or in a container whose own large `/dev/shm` ends with it, such a view starts from its last background save or from a snapshot.

`chainlog bench --rate 5000 --writers 200 --shared-client --keys 700000 --history-factor 1 --views 4 --view-machines 4 --restart-views --keep-caches`, with everything on four busy cores and without AVX-512. One run each; the slower of two views, in seconds:

| | Stopped | Loaded | Serving |
|---|---|---|---|
| dc62ca92 | 2.38 | 3.96 | 4.07 |
| Without the save | 0.20 | 1.50 | 1.55 |

What remains is the attach, at 1.2 µs of CPU time a row: the checksum 0.43, the custody index 0.44 and the hash index 0.24.

`CHAINLOG_DISABLE_AVX512=1 chainlog bench --rate 40000 --writers 3200 --shared-client --keys 1440000 --history-factor 1 --views 8 --restart-views --keep-caches --duration 20s`, in three alternating runs on an
otherwise idle 32-core machine. The last of six views, in seconds. The second commit also has the other changes of that day:

| | Stopped | Loaded | Serving | Visible p99 meanwhile, ms | Replicas sent, MB |
|---|---|---|---|---|---|
| 8709d7a4 | 5.26, 2.17, 2.02 | 7.74, 4.02, 4.11 | 10.42, 4.84, 5.05 | 336, 347, 312 | 1,512, 1,097, 1,059 |
| 98c3c978 | 0.40, 0.44, 0.44 | 1.65, 1.99, 1.67 | 1.95, 2.41, 1.98 | 486, 383, 409 | 664, 664, 653 |

The p99 during the restart is higher; its cause was not isolated. It covers a shorter time, and a view serves once it is within 250 ms of the head.

**A start with an empty disk has no faster step.** With the smaller command and no `--keep-caches`, the slower view loaded after 7.7 s and served after 8.3, while the host took a quarter of the cores.
The load cost 2.7 µs a row: fetching and checking 1.1, storing 0.8, the chunk cache 0.5 and the index 0.3. The rest is the live log, as in [state-first-snapshots.md](state-first-snapshots.md). Chunks still compete with live pages for a link.
