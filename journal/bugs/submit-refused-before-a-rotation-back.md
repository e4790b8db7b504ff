# `Submit` refused an entry that a rotation back then saved

**Found by** an independent model-run review of the same fix in the Writer.

**Symptom.** One attempt was delayed, the key was rotated away, and the next attempt got `wrong_key`, reported as refused. After a rotation back, the delayed copy was saved.

**Cause.** `Client.Submit` took `wrong_key` and `threshold_not_met` for final verdicts.

**Fix.** After an unanswered attempt, they give an unknown outcome. A further review repeated the fault with the attempts in two calls, so a Client remembers its unknown entries.

**Open.** Another Client or process cannot know of the attempt, and has no key to take the entry's sequence number. It would have to call every such verdict unknown,
including that on a proposal with too few signatures. The same test shows it.

**Test.** `TestSubmittedEntryWithADelayedCopyIsNotRefusedForARotatedKey`.

**Cost.** One hash in memory for each entry that stays unknown.
