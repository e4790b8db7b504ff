# The documents contradicted each other

**Found by** an independent model-run reading of the documents of `85b67b1`, which listed 18 pairs of statements.

**Cause.** Limits were written where they arose, and the general statements were not revisited.

Each pair was compared with the current code and documents. A row without a test rests on reading alone.

## The stronger statement holds

| Statement | Why | Test |
|---|---|---|
| 4 replicas prevent a malicious fork, also with a crash. | A replica of 4 forgets no head that it signed. | `TestReplicaOfFourForgetsNoHeadThatItSigned` |
| No clock decides order or durability. | [`recover` compares logs](../bugs/recover-ordered-by-clocks.md), or refuses. | `TestRecoverDoesNotOrderGenerationsByTheirClocks` |
| A registry has at most 32 witnesses. | Only `witness add` checked it. Nodes now refuse a 33rd at admission, which changes no verdict. | `TestRegistryAdmitsAtMost32Witnesses` |
| A certificate's expiry is announced 30 days ahead. | The `certificate` problem now starts with the alert, so `status --check` fails 16 days earlier. | `TestCertificateIsReloadedUnlessItIsInvalid` |
| A key's tombstone removes its row. | The stored rows without events are those erased event by event. The comment now says so. | |
| A backup can be restored into a running shard. | The replica catches up and joins. The runbook for a total loss is a different case. | |

## The stronger statement cannot hold

| Statement | Why not | What holds |
|---|---|---|
| A refused entry is never saved. | A refusal leaves nothing in the log, and must not, or a key without a grant could fill it. Bytes refused for a missing quorum are valid later. | It holds for Writers, outboxes and `append`. Only a caller that keeps signed bytes can submit them again. |
| A restarted replica compacts before it serves. | A compaction that fails or takes hours would stop reads for as long. | Reads omit what an applied tombstone erases, and a replica without a majority stops serving (`TestServersWithoutAMajoritySendNoContentUntilTheLimitIsRaised`). |
| Erased content leaves every node within the deadline. | A node that is down or cut off cannot learn of the tombstone. | It stops serving, `compact` names it, and it erases after it catches up. |
| Starting a node never risks a receipt. | Two of three nodes that were named with `--lost-node` are still a majority of the old set, and cannot learn of the recovery while cut off. | `recover` refuses unless the operator declares such a node stopped for good. |
| No view uses a snapshot that an attester disputes. | The dispute can be appended after a view has started. A veto would also let one key keep all views from starting. | A snapshot needs `MinAttestationCount` matching keys, and a disagreement raises an alarm (`TestDisagreeingAttestersRaiseAlarmThatNamesPage`). |
| Only a majority's loss of data needs `recover`. | A rebooted disk may be an old image, and the emptied peer may have held the other copy of a receipt. | `needs_recover` is documented for both cases. |
| A rebooted replica waits for no absent peer. | For the same reason. | Both pages now give one rule: it waits for all peers, unless a leader has a majority without it. |

## Not kept

| Statement | State |
|---|---|
| A port without a shard writes to its country's. | An outbox refuses such a port with `unknown_shard`. Its protection against duplicates is bound to one shard, so following a port that opens later needs a migration of the queue, which was not built. |
| Every performance requirement is met. | No page says so now. The README gives the p99 on many machines, which is above the 150 ms requirement in some series. |

## Errors in the text

The two time limits for a large request are now one rate limit, in `docs/api.md`. No page calls a relay tree balanced.
The comment in `deploy/alerts.yml` no longer puts every runbook on one page.
