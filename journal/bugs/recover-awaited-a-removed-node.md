# `recover` demanded `--lost-node` for a removed node, and rejected it

**Found by.** An independent model-run review of `recover`.

**Symptom.** With one disk lost and every receipt present, the shard could not be resumed.

**Cause.** A replica of an old generation awaited a voter that had left the registry. `--lost-node` accepted only listed names.

**Fix.** A removed node counts as lost: its sets have ended, so their successors hold its receipts. `--lost-node` also accepts the `#NUMBER` that a refusal prints.

**Tests.** `TestRecoverDoesNotWaitForARemovedNode`, `TestLostNodeIsResolvedByNameOrNumber`.

**Cost.** None.
