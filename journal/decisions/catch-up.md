# Many views that catch up at once

After a deploy, all views of a shard need the same entries: those since the snapshot, or since they stopped. They finish
loading seconds apart. A relay kept 32 MiB, which a view that catches up passes in a quarter of a second. So a view that came
later than that found no relay, and took a stream of its own from a replica.

The figures are from the fan-out simulation, with its limits in records scaled to its pages: 94 views, 24 MB/s of log, links of
100 MB/s, machines of 200 MB/s, and 7 µs to verify an entry, twice that on one machine in twelve. Times start when the first view has loaded.

| Retention | 5 s behind, loads end within 2 s: half, all | Sent by a replica | 30 s behind, within 6 s: half, all | Sent by a replica |
|---|---|---|---|---|
| 32 MiB | 8.4, 11.1 s | 110 MB/s | None after 60 s | 185 MB/s |
| 256 MiB | 4.0, 10.7 s | 47 MB/s | 27, 51 s | 91 MB/s |
| **32 MiB, and 256 MiB until 6 s after catching up** | 3.8, 9.9 s and 3.8, 10.7 s | 61 and 51 MB/s | 24.5, 52 s | 87 MB/s |

The last views are the slow machines, which gain only 0.8 s a second, and their descendants.

| Not built | Reason |
|---|---|
| Open the stream before the load, with the present queue | It holds 18 MiB. Then each view stalls its children until its own load ends. |
| Buffer the stream during the load | About 1 GB for a cold start. Bytes and CPU time stay the same, and the first touch of that memory cost 4.5 s of CPU on a virtual machine. |
| Keep the pages on disk | They would outlive the 6 s that bound erased content in a relay. |

## On separate machines

94 views of 1.44 million rows restart on 2-core machines, under 40,000 events/s. Single runs; times are in seconds, for half and for all of the views.

| Start | State | Loaded | Serving |
|---|---|---|---|
| Warm | Stripes pause while a view is behind | 5.4, 11.6 and 5.1, 8.4 | 19.2, 33.4 and 17.0, 37.7 |
| Warm | A view queues up to 512 MiB of live pages, so its stream only fills the gap | 4.9, 7.9 | 14.8, 33.5 |
| Warm | The same, and a new parent sends no fragment twice | 4.5, 9.6 | 10.3, 36.4 |
| Cold | 12 chunk requests in flight, each to its stripe's parent | 26.8, 32.0 | Never, under load |
| Cold | 24 requests, which avoid a slow parent | 19.3, 23.0 | Never, under load |
| Cold | A relay serves while it lacks only events | 17.7, 20.0 | 104, 129 |

The cold starts that never ended were one fault. A snapshot is up to 50 s old when it becomes usable, so the views began about a minute behind. Each relay then
exceeded `max_staleness`, refused its children, and all views fell on the replicas. A relay now needs only the last tombstone or withdrawn permission, which the
replicas report beside their positions.

Catching up is bound by the processor: a machine that verifies, receives and relays gains about half a second each second. Continuing from a newer snapshot
would not help while it is attested so late.

## A snapshot on request

The limit: a machine has 2 cores. The live log takes 1.05 of them, half in the network, and a restore about 30 s of CPU time. So a start takes at least
30 / 0.95 = 32 s from a snapshot of age 0, and each second of age adds at least another. The cadence gave ages of 45 to 150 s.

| Option | Verdict |
|---|---|
| A snapshot at every checkpoint, uploaded in 15 s | Ages of 15 to 41 s, and attesters and replicas work most of the time. Not built. |
| Restore the old snapshot at once, and then the rows that a new one has changed | No wait, but 40% more rows, and a second protocol. Estimated equal. Not built. |
| Upload every requested checkpoint at full speed | Each `prove` would slow the attesters. Not built. |
| **A starting view requests a checkpoint, and tells the replicas that it waits. They tell the attesters.** | Chosen. A running fleet pays nothing, and the answer shows whether to keep waiting. |

The leader returns an existing checkpoint to views that ask together. A second one would cause a snapshot that can displace the first in the middle of the restores.
An awaited snapshot preempts an earlier upload, but never twice in a row, so a reader cannot prevent snapshots.

The view opens its stream at the checkpoint before it waits and loads. It then receives the stripes like any live view, and no relay or replica sends history.
That reverses "Buffer the stream during the load" above: the bytes do not stay the same, since a stream of pages is compressed again for every child, and the wait has idle cores.
The verified records lie outside the Go heap. Buffering costs 3.3 µs an entry, mostly in page faults, against 10.6 to verify and apply it.

Single runs on one machine: 40,000 events/s, 1.44 million rows in 1,231 chunks, views with two processors and without AVX-512, and one of them restarted.
Other work kept 55 to 100% of the cores busy and differed between runs, so the times show only the phases.

| Version | Wait, s | Restore, s | Catch-up, s |
|---|---|---|---|
| Before, with a snapshot 20 s old; the busiest machine | | 19 | 53, until the load ended |
| On request; 4 workers that pause for four times their work | 27 | 16 | 19 |
| 8 workers, of which half the processors hash at a time | 15 | 9.5 | 6.7 |

Wrong guess: that pauses in proportion to wall time bound the CPU time. Waiting for a processor counted as work, and then as a pause again.
The snapshot took 4.5 s of CPU time in an attester, and 9 s in a replica. `StageChunk` took the store's write lock, which would have serialized the workers behind each other's syncs.

A replica now compresses each chunk, and relays pass that form on. Decompressing costs a view 1.8 s for this snapshot. The gain on slow links was not measured by itself.

## Restrictions ahead of a relay

A relay that was a minute behind a tombstone or revocation stopped serving. From half of `max_staleness` on, one that publishes pages now fetches the later tombstones.
It withholds pages with their content, which subscribers then get from a replica as stubs, and has a replica approve each reader every second.
An age on each page would need no tombstones, but changes every hop's frames. A relay that is more than a million targets behind still stops.

## On 96 machines

Single runs of 94 restarting views on 2-core machines, at 40,000 events/s and 1.44 million rows. The two commits had different machines.

| Start | Commit | Rows loaded: half, all | Serving: half, all | Sent by replicas | Ack p99 meanwhile, ms |
|---|---|---|---|---|---|
| With caches | 17eeed0 or e7d11d9 | 4.5, 9.6 s | 10.3, 36 s | 3.3% | 289 |
| With caches | bfbee32 | 8.3, 27 s | 14.8, 47 s | 2.7% | 295 |
| Empty disks | 17eeed0 or e7d11d9 | 18, 20 s | 104, 129 s; the load ended at 120 s | 7.2% | 2,998 |
| Empty disks, only the 6 views that reported in time | bfbee32 | 33 to 57 s | 37 to 82 s; the load ended at 75 s | | |

Verifying the log during the load of a saved state shows no gain here, and may cost time on two cores. The machines of bfbee32 were also slower in steady runs, so one pair cannot tell.
A run of the bulk erasure at bfbee32 is void: its history and first snapshot were not ready when the load began.
