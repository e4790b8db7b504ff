# On a full disk, an unanswered event blocks a Writer's later revocations

**Found by** an independent model-run test of the fix in [filler-blocked-revocations-on-a-full-disk.md](filler-blocked-revocations-on-a-full-disk.md). Release cabd097 has the bug too.

**Symptom.** Below `reserve_bytes`, a Writer's gateway paused for 2 s while an event was retried. That event and both later revocations got `overloaded`, and the key still read. A new Writer saved the revocation.

**Cause.** An entry with an unanswered attempt keeps its sequence number for a filler. A replica admits that filler only after it has received an exempt entry behind it, and the Writer sends none, for two reasons:

- `overloaded` shrinks the window to one entry, the filler.
- A revocation or rotation needs a new session unless the current one was opened with its target or signs as a root key. `getNextAction` opens a session only after every numbered entry is settled.

**Attempt.** Extending the window to the first exempt entry sent a tombstone in a unit test. On three real nodes the revocation still failed in 2 of 2 runs, so the change was dropped. A fix must also resolve a target within a session that has unsettled entries.

**Fix.** [The Writer now marks the fillers that such an entry waits for](unanswered-event-blocked-a-writers-revocations.md).
