# A refusal is final, or the outcome is unknown

## Problem

A copy of an entry can wait in a paused node while another copy is refused. If the shard's state then changes, the first is saved.
Two cases were open: [another process submits the same bytes](../bugs/submit-refused-before-a-rotation-back.md) and reports the refusal, and
[a rotation back](../bugs/rotation-back-reorders-a-writer.md) saves a Writer's entry after its later ones.

## Options

| Option | Result |
|---|---|
| Each attempt carries the position of the last change of authority that its sender saw, and lapses after a later one | Exact, but it needs a new proposal format, new state in every replica, and a round trip before each attempt. Not built. |
| A Client remembers its unknown entries | The earlier design. It infers "nobody sent this" from one process's memory. Deleted. |
| Every reversible verdict of `Submit` is unknown | Chosen; the TypeScript client already did so. Alone, it would make a proposal with too few signatures unknown at its first submission. |
| The holder of the bytes records whether they were sent | Chosen with it: `SubmitNew`, and `unsettled` in a proposal's file, which `submit` sets before it sends. |
| Refuse a rotation to a former key | Chosen for the Writer. Every replica checks it when it applies the entry, against the keys that revocations track anyway, so it changes no verdict. |

A copy of a proposal's file that was made before its first submission did not know of that attempt, so
[every proposal now counts as sent](../bugs/copy-of-a-proposal-reported-refused.md), and `unsettled` is gone.

## Tests

`TestSubmittedEntryWithADelayedCopyIsNotRefusedForARotatedKey` and `TestRotationBackSavesNoUnknownEntryAfterALaterOne` were expected
failures. `TestProposalFileRecordsAnUnansweredAttempt` is new. Tests that expect the code of a refusal of newly signed bytes now call `SubmitNew`.
`TestSubmittedEntryWithADelayedCopyIsNotRefusedForAGap` expected another Client to report the refusal, which was this bug.
