# A resubmitted entry was reported as refused

**Found by** an independent model-run recorded check of the promises (167 times in one campaign), and by a model-run review.

**Symptom.** After an unknown outcome, a second `chainlog submit` that reached no majority printed `refused` for a grant that was saved, or was saved afterwards.

**Cause.** `Client.Submit` counted only its own attempts, although its caller may have sent the same bytes before.

**Fix.** Without a verdict of the shard, the outcome is unknown, as in the TypeScript client. An outbox keeps such an entry queued, as before.

**Test.** `TestSubmitWithoutAVerdictDoesNotRefuseSavedBytes`.

**Cost.** A first `submit` that reaches no majority also exits with 4.
