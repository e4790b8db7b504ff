# The log's time stays ahead after most clocks were

**Found by** an independent model-run test of operations, with a patched clock; see [the first record](log-time-stays-ahead-earlier.md). **The bug is open. It needs a majority of wrong clocks, and no fix is possible within the signed format.**

**Symptom.** After most of a shard's clocks were 60 days ahead, a grant for 30 days is refused until real time has caught up.

**Why it cannot be prevented.** A majority that starts with its clocks ahead sees what it would see after a long outage. A bound on the step would keep expired grants live after a real outage, or stop the shard then.

**Why it cannot be undone.** The signed log says that this time has passed. Refusals with `grant_expired` were final, and checkpoints and views have dropped grants and rows by it. If the time went back, the same bytes that were refused could be saved,
unless a checkpoint prunes those grants first, and each view's expiry would have to follow a time that decreases. Who may say that the majority's time was wrong is also a fact outside the nodes. That is a new operator's command and entry kind, not a fix of this one.

**What helps.** `status` reports `log_time_ahead`. A grant with a later expiry, or none, works and can be revoked.

**Test.** `TestGrantMayExpireBeforeALogTimeThatIsAhead`, expected to fail.
