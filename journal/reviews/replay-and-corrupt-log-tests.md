# Replay of deferred entries, proxy cursors and the corrupt log tests

Model-reviewed: f86fcd7, 58e23a3, b575fb0, 30f832b, 980c6b1 and caa8549. The changes were read and their tests run. No loss or wrong answer was found.

## Corrupt log tests

`corruptEntry` is as strict as before. It undoes only a flipped bit that is not the test's fault, such as one in a recycled file. Repeated misses still fail the test, and no
assertion of the older tests changed. The test of a reboot now takes only damage to an earlier batch, and a new test has the last batch.

That test, `TestRebootWithACorruptLastBatchKeepsEveryReceiptWithoutRecover`, sent nothing during its outage, and 980c6b1 dropped its check of outages. It thus did not show that the shard
waits for the intact copy. It now sends an append, which must get no receipt.

## Replay

- The queue is not empty where `matchesDeferredEntries` indexes it, and the replay changes only copies of the batches, the verifier and the frontier.
- A wrong replay could only prolong the deferral, since the root must match.
- The lookup of conditions across stored and replayed records repeated that of `ReviewRecovery`. Both now use `replayer`. The deferral's own tests have no conditional entry.

## Feature level 1

The review agrees that this is a limit. A released node joins only through a snapshot after the inherited entries, so the founder must apply or drop them before it has a peer. It cannot tell whether they have receipts.

Nodes that are all upgraded could defer at level 1 too. But a recovery runs while peers are absent, so the founder cannot know their versions. The feature level is the record of that fact,
and `upgrade finalize` removes the case. It is not fixed below that level, and stays a known issue.

## Others

| Change | Finding |
|---|---|
| The proxy's second cursor check | Correct. It costs a request for each read, and a bounded read fails, without using the fallback, if an outage starts between the two checks. |
| The order of heads | Correct. It uses the sequence by which `replaceHead` already orders them. |
| The majority for `initial_log_age` | Correct. A ping is unchanged unless the setting is on, so released nodes are unaffected by default. |
