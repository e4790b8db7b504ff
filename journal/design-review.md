# Design review

The packages were written in parallel, so we expected the same logic in several of them. We ran a token-based duplicate
finder, `deadcode` with and without tests, and a type-level count of the uses of each exported name. We then read the
commands, the client, the view, the relay, the node and parts of storage. The state machines of `internal/replica`, the
WAL's writer, the signature kernels and the TypeScript client were not read.

The duplicate finder reported almost only generated code, import blocks and command definitions. Every real duplicate
below was found by searching for an idiom or by reading, because the copies were short and differed in spelling. `deadcode`
found nothing that tests do not reach. No function exceeds 70 lines, and no hand-written file 450.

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
