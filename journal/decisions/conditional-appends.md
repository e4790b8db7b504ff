# Conditional appends

## Problem

A broker reads a shipment, sees no hold and appends a release. In a trial of 200 such races, 25 releases were saved after a
concurrent hold. The entry format is fixed, so the condition travels in the request and the proposal.

## A failed condition and the sequence number

A stream's sequence numbers have no gaps, so a refused entry fails every entry in flight behind it. Only the last option was built.

| Option | Cost |
|---|---|
| The Writer sends an empty entry afterwards, as after other refusals | A round trip for each failure, every later entry sent again, and a window that restarts at 16 |
| A separate stream for conditional entries | Call order is lost, and one failure still fails the later conditional entries |
| Replicas skip the number | Views and auditors would need a new verdict |
| **The request also signs the empty entry**, which replicas save if the condition fails | A second signature in the client, and 64 bytes. Replicas verify it only if the condition may fail |

The fallback gave two things that I had not planned. Its receipt proves the refusal, so the client needs no majority to confirm it.
And a resend finds it under the sequence number, and so gets the same answer however late it comes.

## Where the key is looked up

My first plan was a lookup in the key index at apply. Three things were against it, all on paper. Every replica would search every run
for each new key, on the goroutine that all writers wait for. A replica that starts from a checkpoint has no index until its backfill
ends, which can take hours. And one that has lost its index waits for the rebuild.

So the admitting replica looks the key up, and proposes what it found and at which size. The condition is still decided at apply,
from that and the records since, which are a few batches. A replica takes those from its index, else from its files, else from peers
with proofs into its own root, and waits rather than guess. The admitting replica gains no power, since it could drop the condition.

The key index also lists tombstones. A second table would have needed a new format for indexes and objects, so the lookup skips
them instead, and checks only results at or below the last tombstone.

A condition is an element of its own before its entry, with a first byte that no entry has. Bundles, references and forwarding did
not change. The cost is that a proposal holds half as many conditional entries.

## Starting the new proposal

A replica without conditions would reject that element and save the entry. Pings state support, the leader commits a flag in the
membership once every member has stated it, and nothing is submitted before. The applier does not read the flag: after a recovery,
one replica applies an old proposal under the new generation's membership and another has applied it under the old.

`conditional_entries` replaces `entries` instead of annotating it, because an old node ignores unknown fields and would save the
entry. For the same reason the TypeScript client packs the condition into the bytes that it returns for a resend.

The flag does not stop a downgrade, since the earlier program ignores unknown flags. Started on three nodes after one saved and four
refused releases and a kill, it replayed the write-ahead log, saved all five, signed other chain hashes for four positions, and reported
no problem. Batches now have version 2, which it refuses. Raising the version only with the first condition would have allowed
a downgrade until then, but the log would have to know its records, and no test covers a downgrade for the other new formats.

## Rates

`go test ./test/conditions -run '^$' -bench Append -benchtime 1000000x`: three replicas and 16 writers on one machine with 32 vCPUs.
Appends a second, median and range of three runs.

| Build | Unconditional | Recent keys | New keys | Failing |
|---|---|---|---|---|
| Before | 328,000 (279,000 to 356,000) | | | |
| One goroutine searches the index | 348,000 (331,000 to 365,000) | 153,000 (139,000 to 161,000) | 95,000 (87,000 to 106,000) | 123,000 (115,000 to 126,000) |
| The same, on a second machine whose host was busy | 260,000 (238,000 to 313,000) | 142,000 (119,000 to 143,000) | 79,000 (79,000 to 90,000) | |
| Several goroutines, on that machine | 316,000 (314,000 to 323,000) | 173,000 (153,000 to 177,000) | 143,000 (142,000 to 147,000) | |

The goal for recent keys was half the unconditional rate. One goroutine gave 44% on the first machine, and several give 49%, 55% and 55%.
The busy host slowed the third row's first two runs, which explains its unconditional rate; its last run gave 46%.

Not tried: a filter for each run, which would spare a new key its seek in each of them.

## Checks

460 seeds of the simulation evaluated 128,000 conditions without a violation. Its 60 default seeds catch an applier that ignores the
events of its own batch, and one that ignores those since the lookup. A temporary trace showed that the test on real processes takes the
fetch from peers, three times in three runs; the scan of local files ran only in its unit test.
