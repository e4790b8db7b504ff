# A resent failed condition duplicated the entries behind it

**Found by** an independent model-run test of the core.

**Symptom.** One replica had indexed an erased event under its normalized key, and two with new disks had not. The first failed a condition, saved the 40 entries
behind it and crashed before it answered. The Writer then saved 25 of those twice, and the conditional entry after them. An outbox saved all 40 twice.

**Cause.** `findConditionFailure` found the entry's own fallback, but evaluated the condition again, and answered `sequence_conflict` if it held.
Clients take that code as proof that no successor is saved, and sign them again. The fallback continues the session, so they were saved.

**Fix.** A saved fallback always gives `condition_failed`. This covers the Writer and the outbox. The TypeScript client has one entry in flight, so it had no successor to duplicate.

The Writer's filler that confirms `wrong_key` had the same flaw: saved after a rotation back, it caused `sequence_conflict` and kept delayed successors valid.
It now starts another session, as the outbox's does.

**Tests.** `TestSavedFallbackIsFinalOnAReplicaWhereTheConditionHolds` in `internal/server/replica`, and `TestFillerThatConfirmsWrongKeyInvalidatesDelayedSuccessors` in `client`.

**Cost.** The log does not store the position that failed the condition. The repeated refusal has the one that its replica finds, which can equal the condition.
