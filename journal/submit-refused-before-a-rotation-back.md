# `Submit` refused an entry that a rotation back then saved

**Found by** an independent model-run review of the same fix in the Writer.

**Symptom.** One attempt was delayed, the key was rotated away, and the next attempt got `wrong_key`, reported as refused. After a rotation back, the delayed copy was saved.

**Cause.** `Client.Submit` took `wrong_key` and `threshold_not_met` for final verdicts.

**Fix.** After an unanswered attempt, they give an unknown outcome.

**Test.** `TestSubmittedEntryWithADelayedCopyIsNotRefusedForARotatedKey`.

**Cost.** None.
