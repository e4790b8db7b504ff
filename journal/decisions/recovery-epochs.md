# Recovery epochs

## Problem

A recovery that gave up records left no trace. The recovered log was a prefix of the abandoned one, and a majority had signed both, so the longer
one verified as the continuation. Nodes and clients adopted a lost node's registry, `status` blamed the current replica, and `compact` missed a
replica that only the abandoned registry had placed. A node guessed its situation at start-up from five kinds of answer, and withheld its copy.

## Options

| Option | Result |
|---|---|
| More rules for the withheld copy | Each needs a confirmed head, so none works while the registry has no majority, or for a node that returns without a restart. |
| A checkpoint after the recovery (01a4e1d, undone) | It makes the histories conflict, but does not say which is current. |
| An entry that the operator's key signs | A separate step, which a killed command omits, and which appends can precede. A recovery with a node's key has no such key. |
| The founder appends the entry at once | It commits alone, so a recovery that nobody joins leaves a record that conflicts with the next one. |
| **The generation carries the epoch, and its first proposal records it** | Chosen. |

The epoch is part of the Raft membership and of the founder's durable state. Each proposal repeats it until it is applied, and no read is confirmed before
that. The entry has no signature of its own: the head that covers it is the resuming majority's signature. The base root covers the previous epoch.

## Decisions

- **Numbers.** Counting from the last known epoch fails after a restore from an old backup: a lost node would return with a higher number. The
  recovery therefore takes at least the lower median of its replicas' clocks in milliseconds, and exceeds the epoch in the object store's owner record. Readers only compare the recorded numbers.
- **Clocks that disagree stop the recovery.** The lower median of two clocks is the slow one. The upper would be the fast one, whose epoch would outrank later recoveries.
  Neither node can tell which is wrong, so `recover` refuses until most live clocks are within a minute of the median. One wrong clock thus moves the number by a minute at most.
  The check is part of the survey, so the refusal changes nothing. A recovery without an epoch skips it, and a sole replica has no other clock.
- **Who may replace a copy.** A majority of an open replica set in the reader's copy, or that copy's root keys. Accepting any nodes that the copy still lists
  was tried, because it needs no root keys after an abandoned move of the registry. It let a retired majority replace every copy.
- **A copy that is abandoned and not replaced is withheld.** That happens until such an endorsement, and below feature level 2.
- **No epoch in the head.** A reader that meets a contradicting head reads that registry from its genesis. This needs no new field, and happens once for each conflict.
- **Consumers ignore an abandoned head.** The recorded check found that a lost node which returns serves its last signed head until it learns of the recovery, and that
  consumers of the current history stopped on it with `fork_detected`. The node cannot know better while it is cut off, so the consumer decides: it goes on if a majority has its own head with
  an epoch below both sizes, and no replica proves an equal or later epoch into the other head. Ignoring every conflict after an epoch would hide later forks. Asking only for the
  same epoch let two histories with different epochs each ignore the other. An honest replica has signed the other head, and the consumer asks again at each comparison. If no majority lists the epochs within 10 s, the consumer stops as before.
- **A node restarts in its process** to change its registry. Replicas, peers, certificates and served pages all assume that the registry only grows.
- **Abandoned records are moved, not deleted.** They may be the last copy of receipts. The storage cannot truncate, so the whole replica moves and is copied again. A data replica
  waits until a majority holds the later epoch's whole history. A former replica stays, because erasures reach it in place.
- **Hash comparisons stay in `status`.** Epochs select the current history. A fork without an epoch, as from old disk images, must still count as no copy.
- **A fence for open moves.** A recovered shard may sign with the older of two open sets, whose end a command has already planned. The end now names the registry position
  that it was planned from, and a recovery invalidates it. A recovery with a node's key appends no fence, since it presumes that nobody has a `configure` key.

## The bound of a loss

`recover` named the end of the surviving log as the position after which receipts may be lost. That was wrong if the survivor was a former leader whose
uncommitted entries the lost replicas had overwritten. `TestRecoverDoesNotCountAnOverwrittenEntryAsAKeptReceipt` reproduces it. The survivor's disk is
the same whether those entries were overwritten or committed, so no rule can tell the two apart.

| Option | Result |
|---|---|
| Drop the entries that are not known to be committed | Loses receipts whose last copies they are. |
| `--accept-loss-after` takes the committed position | The flag also selects among histories by their ends, and the released documents give it that meaning. |
| **Keep the entries, and report the committed position as the bound** | Chosen. Stored records, peers' roots and given heads prove it. The epoch's base stays the log's end. |

The recorded check now withdraws the observations after the committed position, and still requires the epoch at the log's end.
A consumer cannot tell an abandoned head that ends before the epoch from a fork, so it stops on one. That was read from the code, and has no test.

## Limits

- A node or client that reaches only holders of an abandoned history uses it. Its inputs equal those of a country whose other nodes are down and were never recovered,
  where serving the copy is required: `recover` and the other shards depend on it. It changes over at its first contact with the recovered history.
- Two recoveries of which neither can see a trace of the other are ordered by their replicas' clocks. No other information exists.
- Below feature level 2 readers cannot decode the entry, so none is recorded. That includes a restore from a backup of that time, unless the object store records the later level.

## Tests

`TestCopyEndsOnTheLastRecoveryInAnyOrder` is the model test. Two suspected faults were reproduced at c66c6c6, by
`TestRecoveryFencesTheDelayedEndOfARollbackAndOfARegistrysMove` and `TestShardWhoseOnlyReplicaWasLostServesReadersAndBackups`.

| Removed or changed | Replacement |
|---|---|
| `TestLostNodeThatStartsFirstDoesNotServeTheAbandonedRegistry`, an expected failure | The first limit. `TestLostNodeThatStartsFirstDoesNotReplaceTheRecoveredRegistry` and `TestLostNodeThatReturnsWithoutARestartGivesUpItsRegistry` require the rest. |
| `TestRegistryStaysWithheldWhileTheRecoveredOneIsOnlyDown`, an expected failure, and `TestRegistryIsRecoveredFromAWithheldCopyWhileALostNodeStaysDown` | `TestRecoveredRegistrySurvivesOnTheNodeThatWasLost` |
| `TestCompactNamesAReplicaThatTheRegistryDoesNotList`, an expected failure | `TestErasureReachesAReplicaThatTheRegistryDoesNotList` |
| `TestCountryIsRecoveredAgainFromAWithheldRegistry` | `TestCountryIsRecoveredAgainFromAnAbandonedBackup` |
| `TestRegistryCopyThatMissedALossyRecoveryRaisesAnAlarm` | `TestRegistryCopyThatMissedALossyRecoveryIsReplaced`, and `TestRecoveriesWithOneNumberAreAFork` for the alarm |
| The other tests that expected a withheld copy, renamed | They require the recovered head as the node's first answer, and the recovered allowlist. |
| `TestOneSlowClockOfTwoChangesNoEpochNumber`, an expected failure | It and `TestOneFastClockOfTwoChangesNoEpochNumber` require the refusal, and the right number once the clock is corrected. |
| Four tests with literal positions after a recovery | The positions are one higher. |
| The tests of a contradicting write-ahead log | They run at feature level 1, where their positions and their ambiguity are unchanged. |
