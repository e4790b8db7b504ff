# History in an object store

A shard had to fit one disk, and replacing a replica copied all of it.

## No catalog in Raft

The first design recorded each upload's name, and each replica's confirmation, through Raft. We did not build it. The apply
state is rewritten at every sync, so a catalog of 400,000 segments would need its own storage and snapshot transfer. `recover` and
`restore` also discard the Raft state, and with it the only list of the objects.

Consensus turned out to be unnecessary, because any replica can check any object against its own chain and tombstones.

- The names of a segment are ordered by generation and a random nonce, so none is reused, even after a restore.
- A replica deletes an object only if it has verified a later one, and a majority has confirmed that one. So the latest verified
  object is never deleted, however long an uploader or a deleter is paused.
- Two replicas may upload at once. All converge on the latest valid object. A replica uploads above an invalid one.
- The nonce makes a confirmation a proof of a shared store. An ID file would survive the copying of a directory.

The cost is that `compact`, which starts on all replicas together, can upload each affected object three times.

## Erasure

Rewriting objects inside the compaction would keep every tombstone in memory during an outage of the store. Instead, the
compaction marks the segment's reference, and reads of a marked segment look its tombstones up in the index. The same mark
covers a damaged object and one adopted from a peer, so one loop repairs all three.

## What the tests found

- A restart failed during an outage, because opening a shard reads its uncompacted tombstones. Eviction now compacts first.
- `history` of a new key hung during an outage: it needs the writer's grant. A starting view needs the genesis too. Entries
  other than events and tombstones now stay local, with their tile's chain hashes: 8 KiB for each tile that has one.

- A history of 1,274 evicted events took 4.7 s, with one request after another. With eight at a time, one of 1,591 took 0.4 s,
  on a less loaded machine.

## What a review found

- A confirmation can be weeks old, and a listing shows only an object's size. An object that was damaged in between cost the last
  good copy, local or in the store. It is now read again before each eviction and deletion.
- After a restore from an older backup, the object of the open segment holds restored events, but the listing ignored objects
  beyond the sealed segments. `compact` succeeded, and `status` showed nothing. `compact` now lists the store, and names such an object.
- An uploader judged an object before it caught up, and reported a valid one as lost.

## A tombstone that a recovery loses

Uploads applied every committed tombstone, though it might be only in write-ahead logs. After its loss, a verified object
served a stub that nothing justified. Uploads and checks now use synced tombstones only, like compaction. So that replicas
which sync at different times do not replace each other's objects without end, only a compacted tombstone makes an object outdated.

If a majority's disks are lost too, the content is gone and the chain has no tombstone. The segment was then lost for good,
because its stubs cited a position that a repeated erasure does not get. A stub is now valid if any tombstone covers it, and
the next generation cites that one. The empty replicas could not replay past the stub either, so the repeated erasure had no
majority. A replica now starts from a checkpoint whenever a peer has evicted the records that it lacks.

## Replacing a replica

A new replica loaded every segment's postings before its move ended, and evicted nothing meanwhile: 8 s at 2 million events,
16 s at 20 million.

| Option | Result |
|---|---|
| Index runs in the store | Flat local bytes too, but they need their own verification, merging and agreement. Not built. |
| One log with a second, lazy index | Every lookup, the tree and compaction would need a case for it. Not built. |
| Two passes of the existing backfill | Built. A log may start after confirmed objects, and is archived like a complete one. 5.8 s at 10 million events and 5.7 s at 100 million; the second pass takes 0.4 microseconds an event. |

The first version started its first pass below the replica's own log, and then copied that log. On 8 GiB disks at 40,000 events/s
the disk was full two minutes after the replacement began. The pass now starts after the newest confirmed object, even inside the log.

In the same run, the archivers only just kept up with SeaweedFS, with 25 to 35 segments pending. They read 1.2 MB ranges of
four segments at once. With 7 MB ranges of eight, and evictions in the same step, 2 to 6 were pending. The two changes were not measured apart.

A key's history then cost 16 to 20 ms for each evicted event. The records were fetched concurrently, but a block of default
payloads has about 310 records, so most proofs fetched a second block of their tile, one after another. With 8-byte payloads,
blocks end at tiles, which hid this. A read now prefetches the tile. That was not measured on separate machines.

## What the simulation and the promise check found

| Fault | Fix |
|---|---|
| The latest object was lost, the replicas returned to its predecessor and evicted, and a paused replica then deleted that. Data loss. | A reference remembers the generation that it gave up. Older objects are only the source of a new one. |
| The check before an eviction skipped the sections and the trailer. A later verification failed there, and the segment counted as lost. | It covers every byte, and intact records are uploaded again. |
| A step that outlived its log read a deleted index, took that for damage, and reset all indexes of the node without end. | A closed index refuses lookups. |
| A backfill with one peer never ended, because pinning checked stubs against a prefix without their tombstones. | Pinning reads only its own records. |
| A backfill that found no peer finished without the evicted checkpoints' states, and no scrub covered those. | Both check them. |
| A replica with the only copy of a lost object, as after a restore, never uploaded it once it had skipped ahead. Found by reading. | Its backfill uploads the segment. |
| Under constant erasure, replicas examined different outdated objects, and eviction stood still for two minutes. | A step includes the segments that peers wait for. |

## A second review: lost objects

The first row needed a majority that remembers. A lost object, a deletion that is delayed across a replaced disk, and that
replacement together still lost a segment, and the simulation excluded that combination.

| Option | Result |
|---|---|
| A new replica confirms nothing until a majority of the others has told it their references | It stops erasure while one of them is down, and two replacements still forget. |
| Each eviction uploads a fresh object | Complete, since deletions name their objects, but every segment is uploaded and verified three times. |
| Delete only objects with erased content, so that the tombstone is the memory | The duplicates of concurrent uploads stay for good. |
| A marker in the store, from before the deletion until the object is gone | Built. It costs four small requests for a deleted object, and one for each check. |

The deleter writes the marker, and then reads the successor. An evicting replica looks for the marker, and then reads the object. So if it finds no
marker, any deletion rests on a successor that was intact after that moment, and a later loss of that is the loss of an evicted segment's only object.
The references' memory stays, for a store that loses the marker too.

A replica that lagged or was restored could also replace a lost object with bodies whose tombstones it lacked. Every upload now follows a catch-up and
a sync of the tombstones. A replica that skipped ahead cannot do that, because the tombstones in between are in objects that may be lost too. So it uploads nothing.
Its peers, whose indexes have the tombstones, fetch the segment from it. That needs one replica with a complete index.
At first they fetched from any peer. A node with a wrong `object_store` then copied the history into it through its peers, `status` reported nothing,
and `compact` succeeded while the right store held the erased content. Now only a peer that has not evicted the segment is a source.
The simulation now checks each upload against the tombstones that were committed when its step began.

That change stopped a backfill for good in the promise check. Two peers named different generations of an object, so the prefix's reference counted the newer one as
superseded. The backfill had resolved that by an upload of its own, and the peers saw no reason for one. It now relies on the marker, and on what the peer says of
its own reference. A backfill still needs one pass in which none of the objects that replace its local segments is rewritten.

Planted defects show what the tests cover. Of eleven in the storage, the simulation's 16 seeds caught five, and unit tests seven. Three of the others, and a
controller that ignored `--dead-after`, now have unit tests. The last skips the direct read of the marker, which the listing masks; a missing marker is caught.
The controller's process test caught the three other defects planted there.
The simulation rarely reaches a compaction during a verification, or a delayed deletion together with a lost object and a replaced disk.

## A key's history

Against SeaweedFS on loopback, with default payloads, a history of about 750 evicted events took 1.4 to 2.2 s even with the prefetch.

| Change | Result |
|---|---|
| Blocks of 64 records, their Merkle nodes in the directory, and the directory in a local file | One request of 37 kB for an event, in place of about two of 170 kB. Still 1.6 to 2.2 s, but that run had 3,200 writers and the first had 16. |
| The client fetches the grants of a history together | 0.33 to 0.46 s. It had made one request after another for each distinct writer, which no run with few writers showed. |
| A response reads 4 MiB of blocks, not 16, so the client requests its parts concurrently | No change without latency. With 20 ms, 0.48 s against 0.50. |

The wrong guess was that the blocks alone explained the 12 s on separate machines; its writers' grants probably cost a round trip for most events too.
What remains is the store's CPU, about 1 ms for each request, and 70 ms for the command's start and its lists.

| Records in a block | 32 | 64 | 128 | 310 |
|---|---|---|---|---|
| Compressed bytes for an event of 863 | 597 | 590 | 586 | 583 |

A directory takes 1.6 bytes for each event, in the object and on each replica. Without the local file, an event would cost a second request of 108 kB.

A replacement under load took 45 and 23 s in a run of 2 minutes on a starved machine, the longer one at the smaller history. There the new replica installed three
snapshots, because the leader's log moved on while it replayed each. So the 24 and 42 s on separate machines need not come from the history's size.

## Audit

An online audit cost far more than one of an export, wherever the records were. One core and 2.6 million events of 3,200 writers, on a busy machine:

| Build | Wall time, s | CPU time, s |
|---|---|---|
| An export | 12.1 | 12.0 |
| From the store, with pages in recycled buffers | 40.8 (one run, in which an export took 15.5) | 22.4 |
| With four requests ahead | 16.8 | 16.0 |

Before the buffers, Connect's growing buffer and its copies were 18% of the profile, and now 6%. With one request at a time, the core waited for each page's
read from the store. The remaining fifth is the kernel's copy, TLS and two copies in HTTP/2. An audit still reads from one replica over one connection.

## Not built: sealing by bytes

Replicas cannot disagree on a segment, since its positions define it. But the open one can reach 64 GiB, and no window bounds it.
A stub does not keep its body's size, so replicas that copied a compacted history would choose other boundaries by bytes, as
would those of a rolling upgrade. The boundary must therefore be in the log, whose format has no entry for it, or objects must
be independent of segments, which gives up the order of names above. A setting for the height would strand a replica with another value.

The second review agreed that this can fill a small disk: entries of 100 default events make a segment of 5 GB. The node then refuses events at
`reserve_bytes` and loses nothing, but the segment cannot seal until the disk grows. It remains open.

## Libraries

`minio-go` speaks S3. The directory backend is our own, because an object must be synced before the local copies go.

## Measurements before the two passes

Three nodes and a `file://` store on one busy 32-vCPU machine, with a window of 128 MiB, one run each. The load was
`chainlog bench --config FILE --rate 40000 --views 0 --payload-bytes 100 --connections 8 --keys 2000000`.

| | 2 million events | 20 million events |
|---|---|---|
| Objects | 418 MB | 4,275 MB |
| One node's segments | 145 MB | 129 MB |
| One node's index | 69 MB | 250 MB |
| Start of a node | 0.7 to 0.9 s | 0.5 to 1.4 s |
| `prove` of an evicted event, median of 9 | 85 ms | 106 ms |
| `history` of an old key, median of 9 | 0.12 s for 119 events | 0.30 s for 252 events |
| From an empty disk to `status --wait` | 8 s | 16 s |
| `compact` after erasing one evicted event | 2.2 s | 1.9 s |
| `audit` | 6 s | 24 s |

The index stays local, so it and the time to replace a replica grew with the history: here by about 10 bytes and
0.45 microseconds for each event. Keys with few events need more, up to about 18 bytes for each key. A remote store adds its latency
to each read, and three round trips for each segment to a replacement.

## An erased body in a key's history

The promise check once got a body from a key's history two seconds after its tombstone. A read of an evicted record releases the log's lock. It applies the
compacted tombstones, and leaves those in the backlog to its caller. If a compaction ended before it had the lock again, neither applied them. A test shows
that path, and the read now starts again in that case. The run left no data, so it is not proven that this was its cause. The client now also asks every
part of a history from a replica that has reached the history's end.

That second change had no effect unless the caller set `Query.To`. A history of over 1,000 entries has several lists, and could read the first from a replica
that lacked a tombstone in the second. A test shows that too. The read's retry also left the old object's blocks in the cache. A review of the
local, buffered and evicted paths, and of the backfill's joins, found no other.

## Fifteen minutes on separate machines, again

`docs/scale.md` has the run at 016f644. The one before it, at 21b1dae with 5 nodes of 8 cores and 2 views, had no failed append and a p99 of 149 ms. Its replacements took 24 and 42 s, a history
of 730 events 12 s, and the audit 554 s. One of its views was up to 26 s behind for three minutes, for an unknown reason.

In the new run, the preferred leader lost an election after 32 s and got the leadership back 30 s later. One follower then lost contact with it twice within 4 s. For 30 s the p99 of receipts was 3 to 9 s
while the p50 stayed near 45 ms, which fits one replica that trailed. The logs do not show why it did, or why its writers did not move sooner.
