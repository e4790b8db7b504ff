# One check for every record that enters storage

## Problem

A stub has the same digest as the event that it replaces, so no hash shows that a source withheld content. Only a
comparison with the cited tombstone does. Six loops fetched and verified records, each with its own subset of the checks,
and catch-up had no such comparison. One faulty answer put a stub on a replica, which passed it to every later replica.

Catch-up also stored pages before it could tie them to anything: the leader's chain hash vouched only for the end of the
range. Backfill did the same, and discarded all its work after one wrong page. Neither could tell which peer was at fault.
Repair changed its peer with every request, so with two peers a faulty one spoiled every attempt.

## Options

| Option | Result |
|---|---|
| Add a stub check to catch-up | Not built. It leaves six loops that can drift again. |
| Collect each stub's claim, and settle it when its tombstone arrives | Not built. Needs no proofs, but the stub is stored first, memory grows with the stubs, and storage would need a rollback. |
| Prove pages and tombstones into a majority-signed head, as a consumer does | Not built. With one replica down, the next head needs the signature of the one that is catching up. |
| Prove them into a root that the replica already trusts | Chosen. The leader's snapshot now carries the root beside the chain hash. Each page is decided alone, so a refused one is fetched from the next peer. |

A peer reads as of the target, so it cites a later tombstone only if it has already compacted it. That page is refused too,
and the leader's next snapshot includes the tombstone.

The first plan was to anchor repair by Merkle proofs too. But the damage may include the tree's rows, on both sides. Repair
therefore hashes the range once up to the next intact chain hash, and uses that pass's hashes as the pages' anchors.

## What each path establishes before it stores

`storage.ShardStore.Append` takes only a `batch.Verified`. Backfill and repair, inside storage, write only what a
`batch.Reader` yields.

| Path | Hashes are tied to | Verdicts | Stubs |
|---|---|---|---|
| Apply | Nothing: they are computed from committed Raft entries | Verifier | Refused |
| Catch-up | The root in the leader's snapshot, page by page | Verifier; a rejected entry ends it | Tombstone proved into that root |
| Start from a checkpoint | The same root; the checkpoint entry must hash the state | Verifier | No record is stored |
| Backfill | The root at the replica's own first position, page by page | Verifier, from the genesis | Tombstone proved into that root, or stored after it. A scrub repeats the check with the tombstones' verdicts before anything is served. |
| Repair | The intact chain hashes on both sides of the damage | The replica's own index | Tombstone in that index |
| Salvage | Kept records are unreadable until their chain hash equals the verified one; the rest is backfilled | As first stored | As first stored; the scrub checks them |
| Restore | The backup's head, under the registry that the node's genesis leads to | As backfill | As backfill |
| Backup | Each page's majority-signed head, and at the end the run's head | Verifier | Tombstone proved into a signed head; the run continues until it includes it |
| Registry copy | A head signed by the replica set that the records themselves define | Verifier | Refused |

The review found one more gap: a start from a checkpoint never required a checkpoint entry after the peer's state. A state
with the true hashes and invented grants would have passed.

Left open: a malicious leader can state the root of an invented history, with an invented tombstone. A stub in the true
part of that history then stays on the one replica until its next scrub. It cannot spread. [Fixed since](../bugs/catch-up-stored-a-stub-of-an-unauthorized-tombstone.md).

## Evidence

With the stub check of catch-up removed, `TestRandomFaults` reports lost content for 25 of its default seeds. The simulation
had its own copy of the loop before, and could not have seen the fault.

Three alternating runs on 500,000 events, on a machine with a load of 90 on 32 cores, gave these median user CPU seconds before
and after: audit 3.3 and 3.4, backup 3.6 and 4.0, restore 3.9 and 4.2, `fsck --backup` 1.1 and 1.3 (it now computes roots). Backup's
wall time was longer in each pair (medians 3.6 and 3.9 s), since it requests pages where it used to receive a stream.

Pages of 4 MiB instead of 1 MiB did not help, because only one request was in flight. Backup now requests four ranges of about 2 MiB
ahead. These are medians of alternating runs on 450,000 events, in seconds, at load averages of 45 to 115:

| | Stream (85b67b1) | One request | Four ranges |
|---|---|---|---|
| Backup, three runs | 2.4 | 4.2 | |
| Backup, three runs | 2.7 | 4.7 | 3.1 |
| Backup, four runs; CPU | 1.9; 5.8 | | 2.1; 6.9 |

Restore took 3.9 and 3.6 s in two series, against 3.3 and 3.0, with 4 to 7% more CPU. Checking the next batch on another goroutine
while one is stored gave 3.6 against 3.6, and was dropped.
