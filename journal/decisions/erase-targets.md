# What `erase` reports before it erases

## Problem

`erase` hashed each key and appended a tombstone without looking at the log. A mistyped key printed `saved`, a padded key in a file erased the
unpadded one, and erasing a Digital Link left the events under its URN. `erase_targets.txtar` and `append_spellings.txtar` fail on commit 85b67b10b040.

## Options

A Digital Link does not state the length of its company prefix, so one GS1 key has up to nine spellings. Each figure is one run, with one event for each
SGTIN, on a 32-vCPU machine at load averages up to 90. Only the orders of magnitude count.

| Option | 10,000 keys | 1,000,000 keys |
|---|---|---|
| No search, one spelling (commit 85b67b10b040) | 0.14 s | 6.0 s, 3.8 s of client CPU |
| A majority-signed position list for each spelling | 8 s | not run: 8 million lists |
| One list for 2,048 key hashes, and pipelined reads of the records | 2.2 s | 202 s, 141 s of client CPU |
| The same, with state only for the spellings that match | 1.4 s | 141 s, 90 s of client CPU |

Of those 90 s, 21 list the spellings and 16 fetch and prove the records.

The replicas worked longer than the client: each of the 8 million hashes decoded one page of the index, since a list's hashes were random.
These are dry runs of a million keys, one each, on 18 cores that other work saturated:

| Option | Time | Client CPU | CPU of three nodes |
|---|---|---|---|
| As above | 104 s | 104 s | 235 s |
| All hashes sorted before they are cut into lists; spellings in flat buffers, listed and hashed on all cores | 34 s | 77 s | 45 s |

With the tombstones, a later run took 26 s. The rest is work that commit 85b67b10b040 did not do: 13 s of CPU list the spellings, and 14 s fetch and prove a record of each key.

Rejected without a run:

- A tombstone for every spelling, without a search: eight times the targets, for good, and a mistyped key still passes.
- Counts from a view: rows expire, and a view's answer has no proof.
- Counts from the index, without records: it does not tell events from tombstones, and knows neither open holds nor other keys' copies.

## Choice

`erase` searches with key sets and reads the matching records. The list must be complete, because a spelling without a match gets no tombstone.
Its digest covers every key hash, so a replica cannot answer for a subset. 2,048 hashes fit in the 64 KiB that any caller may send, also as JSON.

## Wrong guess: outbox IDs

Narrowed EPCIS payloads gained members, and an outbox recognizes an input by a running hash of its entries. Hashing the payload without those members
seemed enough. A comparison with the IDs of commit 85b67b10b040 found two inputs that would have been appended again, with everything after them: an event
with many empty lists, which was split at other events, and the error declaration of a hold, whose type had changed. Both the split and the ID now
use only `SourceType` and `SourcePayload`.
