# Design review

The packages were written in parallel, so we expected the same logic in several of them. We ran a token-based duplicate
finder, `deadcode` with and without tests, and a type-level count of the uses of each exported name. We then read the
commands, the client, the view, the relay, the node and parts of storage. The state machines of `internal/replica`, the
WAL's writer, the signature kernels and the TypeScript client were not read.

The duplicate finder reported almost only generated code, import blocks and command definitions. Every real duplicate
below was found by searching for an idiom or by reading, because the copies were short and differed in spelling. `deadcode`
found nothing that tests do not reach. No function exceeded 70 lines, and no hand-written file 450.

## Changed

| Finding | Now |
|---|---|
| Three context-aware sleeps, four polling loops and about a dozen inline copies | `internal/wait` |
| Four non-blocking wakeup signals | `wait.Signal` |
| Four channels used as locks that a context can interrupt | `semaphore.Weighted` |
| Three bounded caches of cited tombstones | `internal/tombstonecache` |
| Two checks of a batch of proved records | `verifier.CheckInclusions` |
| About twenty constructions of a Connect client, each repeating the options | `transport.NewReadClient` and its siblings |
| Two listeners for metrics and probes | `internal/monitoring` |
| Six writers of an indented JSON file | `fileutil.WriteJSON` |
| Two domain-separated hashes; seven tests for a storage corruption; three lists of a key's spellings | `codec.HashTagged`; `storage.IsCorruption`; `listKeySpellings` |
| Assertions, waits and CPU clocks in the tests of eleven packages | `internal/testutil` |
| Forty `init` functions that filled a global list of commands | `addCommands` |
| A package of one function, for one user | Part of `internal/snapshotstore` |
| The import order in a test and in the architecture, where it lacked ten packages | The test reads the table |
| Three public functions without a caller, two for internal use, and five signatures with an internal type | Removed; unexported or moved; `verifier.Registry` |
| Retirement and WAL erasure inside the node's placement and health files | `retirement.go`, `erasure.go` |
| Metaphors and bare verbs in about forty names | Technical terms |

Behaviour differs in four small ways. Two retry sleeps, in `prove` and `append`, now end with their context. The probes of
views and relays answer `ok`, as those of nodes did. A full tombstone cache of a client or a view evicts at random, where it
dropped everything. A wait whose context has already ended now always fails, where a `select` chose at random.

## Left as it is

| Finding | Reason |
|---|---|
| Four back-off policies: client, view, peer redial, witness | Their bounds, jitter and reset rules differ, and each is about three lines. Only the sleep is shared. |
| Four strict JSON decoders | They differ on a byte order mark, a version member and trailing text. One decoder would change which files are accepted. |
| Two followers of the registry: `client` and `internal/node/registrycopy` | The node's copy is durable and served, and chooses other sources. Both get every verdict from `verifier`. |
| Hedged calls in `client` and `internal/viewservice` | One retries and counts refusals up to a majority; the other asks each view once. |
| The scrub's own tombstone cache | It holds sets of targets, and also records which tombstones are unreadable. |
| `test/promises/spec` repeats the encodings | It is the checker's independent implementation. |
| `client.Batch.Pages`, `proof.Head.SelectMajority` and `view.OpenSources` have internal types | The relay, the verifier and `viewtest` need them across a package boundary, and users do not. Hiding them needs a hook variable in an internal package, which is harder to follow. |
| `verifier.PrepareInPlace`, `Outbox.CountQueued` and some administrative calls of `client` have only test callers | They are library functions for users. |
| `TransferLeadership`, `GetViewStatus` and three response fields have no caller or reader in the commands | They are part of the public API. |
| `storage.Options.EraseMethod` is not in the node's configuration | It keeps the designs that compaction.md compares. |

## Second review: the poller, gateways, standbys and the signers file

We read the poller, the Writer, forwarding, the relay tree with its standbys, the signers file, snapshot copying and the AVX2
kernels, looking for lost wakeups, hangs, unbounded memory and wrong outcomes. Of the changes to the write-ahead log we read only
the diff, and we did not read `internal/replica`, the benchmark or the TypeScript client. Nothing that we found loses an entry or
gives a wrong receipt. Each of the first two rows has a test that fails without its fix.

| Finding | Now |
|---|---|
| The poller named a connection by its descriptor. A pending end-of-stream event of a closed connection could reach the next owner of the descriptor, whose reader then spun until it closed. | Events carry a connection ID. |
| A Writer's timer lapsed if it fired while a slow callback held back only finished entries. A later entry then had no deadline and no stall detection, so `Flush` could wait forever on a silent leader. | The timer runs while any entry is undelivered. |
| No test fixed the outcomes of forwarded entries. | `TestForwardedEntryIsRefusedOnlyIfItWasNeverSent` |
| `TestHeadIsConfirmedOnlyWithAMajority` became stricter, but no longer showed a confirmation with one replica paused. | A test of its own shows that. |
| `TestSnapshotsNeverOutgrowTheFreeSpace` gave its last upload twice the former free space, which it does not need. | The former value. Its first two uploads still run without a tight limit, because the attester's eighth would refuse them. |

The retry around the damaged last entry in `test/promises` repeats only an injection that found nothing to damage, at most five
times. Its assertions and its history check are unchanged.

The AVX2 bounds hold by calculation. The largest operand is a negated table entry, with short limbs below 2^27 and 2^26. Then 19
times a limb is below 2^32, and the largest column of a product is below 125 × 2^54, which is below 2^61.

`deadcode` found nothing that tests do not reach. Outside generated code, the 45 largest pairs of the duplicate finder were import
blocks, command definitions, constant tables and the checker's independent encodings.

| Left as it is | Reason |
|---|---|
| One damaged key in a signers file damages every record of that key in the segment. | Peers repair it with one rewrite. A shard with one replica needs its backup, as for any damaged record. |
| A copied snapshot chunk may hold stubs that no tombstone justifies, and the replica keeps it. | Views check the stubs, and snapshots can be recomputed. |
| A subscriber's reports are not verified. They can lower its source's fan-out for 5 minutes, or pace a replica's pages to 10 ms. | They cost only latency, and the subscriber needs the read permission. |

## Third review: what the restructuring left

We compared all functions by their token sequences, ran the duplicate finder at four lines without import blocks, and counted the uses of
each name. `deadcode` found nothing that tests do not reach. The copies that remain are short, so sharing them removes little:

| Finding | Now | Lines |
|---|---|---|
| A function that only tests called, and an unread field | Removed | -8 |
| Three size-limited reads of a file; four copies of decoding and then verifying | `fileutil.ReadFileInto`; `decodeAndVerify` | -10 |
| Five copies of unwrapping a Connect response | `transport.Call` | -19 |
| Four concurrent loops that end at the first error | `wait.VisitConcurrently` | -10 |
| Two hedged calls; three choices of the more telling error; two searches for the largest position | `retry.Hedge`; `retry.SelectFailure`; `findMaxPosition` | +24 |
| A relay's rank depended on the load's scale through `iota + 10` | Derived from `loadStepCount` | +3 |

There are now two loops that fetch and verify (`batch.Reader` and the Consumer's), one hedging loop, 14 uses of `retry.Backoff`,
21 constants for a retry delay, and 267 duration constants, where there were 202 before the restructuring. The largest types have
124 methods (`storage.recordLog`), 121 (the commands' `application`), 120 (`Replica`), 90 (`shard.Runner`) and 84 (`client.Client`).
