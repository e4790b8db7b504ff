# Parallel audits

## Problem

An audit of 60 billion events has to use many cores, resume, run in bounded memory, and name the first bad position. Verdicts are
sequential: each depends on the grants and sequence numbers before it.

## Choice

Split the log at checkpoints, start each range from the stored verifier state, and merge the ranges in order. At the merge, a range counts
only if its starting state equals, byte for byte, the state that the previous range reached. If not, it is verified again from the right
state. Checking each state only against its own checkpoint entry is not enough: a compromised majority can forge both, and the range would
then accept a revoked key.

| Question | Options | Choice |
|---|---|---|
| Where a range starts | After its checkpoint, or at it. | At it. The link between ranges is then one comparison of states. |
| What anchors a page | One head for the whole audit, or the head that came with the page. | Its own head. Compaction during a long audit adds stubs that cite tombstones beyond the first head, so the target has to be able to move. |
| Finding the bad record in a page | The first invalid signature; stored chain hashes; a binary search over consistency proofs. | Signatures miss an altered timestamp or a swap. Online it is the search. An export stores chain hashes (32 bytes a record); if those were recomputed too, the audit names the first invalid signature, or else the page. |
| Tombstones in an export | A separate file of proofs, or a lookup in the pages. | A lookup. An extra page file could then supply a tombstone that the audit never verifies, so overlapping pages are an error. |

## Figures

These precede the read-ahead and the recycled pages of [width.md](../measurements/width.md), which has the later scaling.

```sh
go test ./internal/audit -run '^$' -bench AuditExport -benchtime 1x -cpu N -audit.events 20971520 -audit.directory DIRECTORY
```

21 million one-event entries with 700-byte payloads from 2,000 signers, 18 GB on a tmpfs, on a 32-vCPU AMD EPYC with AVX-512 IFMA that
other work was also using. One run each.

| Cores | Events/s | Of linear | Load average at the end |
|---|---|---|---|
| 1 | 159,000 | | 30 |
| 4 | 515,000 | 81% | 34 |
| 8 | 1,102,000 | 87% | 21 |
| 8 | 700,000 | 55% | 51 |
| 20 | 1,141,000 | 36% | 54 |

The last two runs competed for cores, so scaling beyond 8 is not established. At the one-core rate, 60 billion events would take 105
core-hours (extrapolated). One core's time is 46% signatures, 23% decoding and digests, 11% chain and tree, and 8% reading files.

A single range on 8 cores reached 395,000 events/s, since only `Prepare` is parallel within a range. Under the same load, on a three-node
cluster with 600,000 events in two such ranges, an online audit took 5.1 s against 1.9 s from its export: a range does not fetch its next
page while it verifies one. `chainlog prove` took 92 ms as a whole process for an erased event, and wrote 14 KB.
