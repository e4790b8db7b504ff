# What a snapshot costs

## Problem

At 40,000 events/s a checkpoint comes every 26 s, and each one caused a snapshot. The attester read and hashed every
changed page at full speed, read it again to upload it, and kept a heap copy of each row that changed meanwhile. One
changed row cost its page, about 7 MB, on every replica. The quota for one attester, an eighth of the free space, refused
a view of 1.44 million rows on 8 GiB disks, and only the attester's log said so.

Unless stated, the figures below come from a 32-core machine with a load average of 40 to 60.

## One pass

Slowing the old two passes down would have kept the capture open longer, and so saved more rows. The manifest had to come
first only because replicas stored chunks under it. `StageChunk` lets them come first. The attester now hashes, uploads and
releases one page at a time, and saves rows, outside the heap, only for the pages that remain. Two attesters take the pages
in random orders, so each finds about half of the chunks already there.

In one run at 20,000 events/s, a snapshot of 325,160 rows and 258 MiB took about 22 s, and the attesters' peak memory was 1.20
to 1.25 times that of a view beside them. The machine was too busy to show an effect on latency.

The price: if a majority of the replicas restarts during an upload, released pages that have changed cannot be read again,
and the view waits for the next snapshot. Keeping every page until the publication avoided that, but at 40,000 events/s and
1.44 million rows the attesters grew to 1.29 times a plain view in 35 s, and to 1.57 in a slow upload of 90 s. So pages are released
once a capture has saved 32 MiB. A quiet shard, whose next checkpoint may be a day away, stays below that.

## Cadence

| Rule | Verdict |
|---|---|
| Time or bytes since this attester's last snapshot | Attesters that started at different times never choose the same checkpoint. |
| Positions cross a multiple of 4 times the row count | A view of ever-new keys would never get a snapshot. |
| **The same, as a power of two of at most the position, and every 10 minutes of log time** | Chosen. It needs only two checkpoints and the row count. |

## Deltas

| Design | Verdict |
|---|---|
| The manifest lists a base and its deltas | An attester that replays a compacted log cannot compute the base's superseded rows, so it signs another hash. |
| The same, with the base taken from the log's attestations | An attester would vouch for chunks that it never computed, and one forged base would outlive its revoked signers. |
| **The manifest stays as it was, and deltas are how a replica receives and stores a chunk** | Chosen, and the only one built. |

The replica names its previous snapshot's checkpoint. The attester sends the rows whose last position is later, and the key
hashes of the others. The replica completes the chunk and checks its hash, so a wrong or damaged base costs only a full
upload. It stores the new rows as an ordinary chunk file, and a small *composite* file that selects rows from up to 16 of
those. Erasure already stubs every chunk file, so it reaches superseded versions too. Starting views download no superseded row.

With 1% of a 791 KB chunk changing between each of 100 snapshots, one sent 23 KB and wrote 29 KB on average, and 998 KB
were stored at the end. On real processes, a view of 100,000 rows and 79 MiB with a snapshot every 13,000 events occupied
127 MiB after eight snapshots, of which three were retained. The attester still hashes every changed page, and the replica the files that it reuses.

## Cold starts

In one binary tree, half of the machines send two copies, and each receives everything over one link. Four stripes give each
machine four parents and at most 1.25 copies to send.

The first run with stripes had relays send nothing, and replicas 2,371 MB to two views under load. Each view had asked a random
replica, and each replica kept its own trees. Now the manifest's hash selects the replica that assigns, and each stripe's
root reads from its own replica. For 16 views of 300,000 rows on loopback, replicas then sent 914 MB and relays 3,440 MB, live
pages included, and all served after 6.4 s. The gain on slow links is not measured.

Inserting rows on one core took 1,143 to 1,517 ns a row (`BenchmarkLoadChunks`), mostly in page faults. Each goroutine that has checked a
chunk now copies its rows outside the store's lock, in any order, and holds the lock only to allocate and to link them.

On 94 machines of two cores, all restores ended within 1.5 s of each other after 27 s, with the machines half idle. That points to one slow link near a
stripe's root, though no log named it. A view now sends a chunk's request to another of its four parents while the stripe's own has
three more open, and has 24 open instead of 12. Every parent fetches every chunk anyway, so the trees carry no more bytes.

| Not kept | Reason |
|---|---|
| Evicting each cached chunk from the page cache | Writing them had taken 3.4 of 11.7 s of CPU in one run, but 1.0 in another, and 3.1 with the eviction. |
| Moving on to a newer snapshot during the catch-up | Not built. At 40,000 events/s a snapshot is attested about 45 s after its checkpoint, when the views had already passed it. |

## Stalls on two cores

On fresh machines, the tails of the two attesters stalled for 100 to 175 ms at a time during their first snapshot, and set the visible p99. These causes were
found by reading the code beside the profiles. They were removed together, so the gain of each is not known.

| Cause | Now |
|---|---|
| A page was copied into one buffer that grew by copying, up to 9.5 MB, on memory whose first touch costs 15 µs for 4 KiB | Blocks of 256 KiB, and a pause after each 0.5 ms |
| A tail that had not advanced since the last chunk counted as an idle log, so a stall switched the pauses off | The log is idle after 250 ms |
| Each chunk allocated its encoding | One buffer for each worker, and a pool for the uploads |
| A whole chunk left for three replicas at once, which takes 30 ms of a link of 100 MB/s | Pieces of 32 KiB, at twice the mean rate |
| For a chunk that a replica still lacked, the whole page was hashed and encoded without a pause | Only that chunk |

Pieces that never made up for a late wake-up made a snapshot more than twice as slow on a saturated machine. They may now catch up by 256 KiB.
