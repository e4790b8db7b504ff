# An outbox with many conditions on a port uploaded nothing over a short connection

**Found by** an independent model-run review of the clients' fixes.

**Symptom.** With 400 conditional lines and a round trip of 100 ms, four connections of 20 s each saved no event.

**Cause.** Since 2349470, an upload resolved all conditions of a batch, one after another, before it sent the first entry. Each attempt started over.

**Fix.** It resolves up to 32 conditions concurrently, and submits those entries before it resolves more.

**Test.** `TestOutboxSavesEntriesBeforeItResolvesAllConditions`.

**Cost.** One sync for every 32 conditions, on a port that opened after its country's shard.
