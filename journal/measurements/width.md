# Every interface, on small and large inputs

## Problem

The servers and views had been tuned, and the commands had not: `append` took 8 to 13 s for a million events that a shard accepts in
3.3 s, and `backup` and `restore` had never been timed. Each command and HTTP call was therefore timed against `chainlog dev` on a
32-vCPU AMD EPYC with AVX-512 IFMA. Other work kept 12 of the cores busy, and one binary's time drifted by 40% within minutes, so a gain
below is from runs that alternated or directly followed each other. Steal was 0 to 5% of the busy time unless it is given.

Nearly every gap had one cause: stages that could overlap ran in sequence on one goroutine, around a parallel signature step.

## Results

The shard has a million events of 100 bytes. Times are the median (worst) of three. The limits are estimates.

| Command | Before | After | Limit, and its reason |
|---|---|---|---|
| `append`, a million | 8.1 s, one run | 4.5 (4.8) s, another sitting | 3.3 s: the shard |
| `append --outbox-directory`, 100,000 of 700 bytes | 7.6 (7.7) s | 5.3 (5.6) s, another sitting | About 1 s: three writes of each entry, and the shard |
| `history`, 100,000 events | 3.44 (3.45) s | 0.90 (0.96) s | 0.15 s: printing on one core |
| `read --json` | 1.60 (1.80) s | 1.29 (1.32) s | 0.35 s: the chain hash is sequential |
| `audit` | 4.30 (4.58) s | 2.11 (2.41) s | The same |
| `audit --export` | 2.17 (2.23) s | 0.70 (0.70) s, another sitting | The same |
| `export` | 5.66 (5.78) s | 1.72 (1.76) s, another sitting | The same |
| `backup` | 1.62 (1.76) s | 1.56 (1.62) s | The same |
| `restore`, 12% steal | 4.05 (4.42) s | 2.33 (2.65) s | 0.8 s: the chain hash, then reading everything back |
| `fsck --backup` | 1.60 (1.65) s | 1.08 (1.09) s | 0.5 s: reading and checksums on one core |
| `append` of one event, `get`, `history` of 3 events, `prove` | 35 to 43 ms | The same | 12 ms to start, and up to three handshakes in sequence |

## `append`

300,000 events. Each row includes those before it.

| Change | Before and after | Kept |
|---|---|---|
| A heap ballast of 64 MiB. The live heap is a few megabytes, and an event allocates 3 kB. | 2.94 and 2.94 s to 2.13 and 2.54 s | Yes. `GOGC=400` gained as much in `read`, but would multiply the heap of a 256 MiB EPCIS document. |
| Batches of 1,024 entries, not 256. A signature takes 20 µs, and a batch of 256 used 8 cores. | 2.13 and 2.54 s to 1.78 and 1.71 s | Yes |
| 16,384 entries in flight, not 4,096 | 1.55 to 1.38 s, within the noise | Yes: 4,096 last only 14 ms at the shard's rate. |
| Receipts formatted without `fmt` | 1.38 to 1.36 s; the printer's CPU from 0.63 to 0.14 s | Yes |
| Batches of 4,096 | 1.39 to 1.32 s | No: with the default window, a Writer would have only one batch in flight. |
| Signers take entries from a shared counter, so that a late one delays nothing | 1.39 to 1.74 s | No |
| The same, with the sender signing too | 1.75 to 2.03 s | No. The trace showed the input's reader, which the sender's unlock wakes, waiting for the sender's processor. |

The sender is now the limit. It waits for signatures 60% of the time, and takes, encodes and writes a batch in the rest. Overlapping the
two was not tried.

### The outbox

This is the largest gap that remains. One goroutine stores each entry three times in bbolt (queued, signed, saved), and submits a megabyte
at a time in between: of 6 s, 3.3 s are CPU with no dominant part, 1.5 s requests and 0.85 s system calls. The limit needs a file of
batches in place of a B+tree of entries. A device's queue did not justify a second storage format.

| Change | 100,000 events, one run each | Kept |
|---|---|---|
| A buffered input, and results taken from the upload | 6.9 to 7.3 s, within the noise | Yes; it saves a read transaction for each entry. |
| Pages of 32 KiB | 7.3 to 5.9 s | No: a device that appends one event at a time would write eight times as much. |
| Batches of 8,192, and one allocation for a record | 5.9 to 5.3 s | Yes |
| Splitting pages at 90%, not 50% | 6.5 to 6.6 s | No |
| Submitting a signed batch without reading it back | 6.6 to 5.9 s | Yes |

`Prune` also reads every retained record at each start, about 0.5 µs each.

## `history`

A response of 1,000 proofs was built (25 µs a record), sent and verified before the next was requested, since only it tells where the next
starts. The client now splits the rest of the range by the density that it saw: 3.77 to 1.06 s. It sends no more requests at once than
would finish one after another within the hedge delay, so on a slow link it stays sequential.

For scattered records, a replica spent 44% of its time on reading and hashing each record's tile. With the hashes in vector lanes, 1,000 of
them took 149 ms with `curl`, against 168 ms in an earlier sitting.

## `audit` and `export`

| Change | Gain |
|---|---|
| A range reads three pages ahead, and syncs an export's pages in the background | One range: online 4.4 to 2.9 s, and from an export 2.2 to 0.94 s (with the ballast). 16 ranges on 16 cores: none. |
| Page files and prepared entries are recycled. An event allocated 1.6 kB. | 16 cores: 2.54 to 3.24 million events/s |
| Each page prepared on one goroutine when all cores have a range | 4.73 and 4.41 against 4.26 and 4.48 million events/s; not kept |
| No read-ahead when all cores have a range | 3.24 against 3.22 million events/s; not kept |

An online range still has one request in flight, which is its limit now.

```sh
taskset -c CORES go test ./internal/audit -run '^$' -bench AuditExport -benchtime 1x -cpu N -audit.events 16777216 -audit.directory DIRECTORY
```

The export is on a tmpfs. One core audited 2,097,152 events. Steal was under 0.2%.

| Cores | Events/s in three rounds | Of linear, from the medians | Within each round |
|---|---|---|---|
| 1 | 288,000, 277,000, 382,000 | | |
| 4 | 976,000, 1,158,000, 1,212,000 | 101% | 85%, 105%, 79% |
| 8 | 1,992,000, 1,958,000, 2,449,000 | 87% | 87%, 88%, 80% |
| 16 | 4,371,000, 4,189,000, 4,694,000 | 95% | 95%, 95%, 77% |

These include the faster verifier of [signatures.md](../decisions/signatures.md). The one-core rate varies most, without steal. As a control, 16 separate
one-core processes reached 4.95 million events/s together, just after one process reached 4.41 and 4.73 million.

## `restore`

| Change | Gain |
|---|---|
| Fetching, preparing and appending overlap | 4.7 to 3.1 s |
| A scrub hashes each batch on up to 8 cores, since each record is checked against the stored hash before it | 3.1 to 2.1 and 2.5 s; `fsck` 1.5 to 0.86 s |
| The frontier comes from the stored tree, and the backfill returns its verifier | Not measured: that backup ended at a checkpoint. Otherwise, up to a million entries were verified three times. |

The frontier is read for the size before the last position, and extended by the last chain hash. The signed root then vouches for that hash,
which the backfill must reach from the genesis.

## Left as it is

- `read` and `backup` are limited by the consumer's goroutine that prepares a page and then hashes its chain. Recycling the batches in
  `read` gained nothing.
- `read --from` verifies the entries since the checkpoint before it: 1.3 s for the last 10 of a million.
- With `curl`, a small call takes 10 to 14 ms on a new connection. On an open one, a view's read takes 0.6 ms (p99 1.1 ms), and 1.0 ms
  (p99 2.8 ms) during a bulk `append`. An `Append` of 10,000 entries takes 78 ms.
