# Ports refused writers after a restore of their country's shard

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `nl` was restored from before a port's opening, that port refused each scanner that had not written there, until `nl` had regrown.
And a port that was created while a restored `nl` could not read its history stayed pending, and took no events.

**Cause.** The port asked `nl` for pins at a position of the abandoned history. `shard create` saved the split, which cannot be undone, without knowing that the grants can be read.

**Fix.** A request for pins names no position: the majority's confirmation already covers every acknowledged entry. Unless a replica of the country's shard is free of problems, `shard create` first reads the records of its live grants.

**Tests.** `TestPortTakesANewWriterWhileItsRestoredCountryIsShorterThanTheSplit` and `TestRestoredCountryShardBeforeItHasReadItsHistory`.

**Cost.** That read needs the `read` permission in the country's shard.

**Open.** Until a restored shard has indexed its history, a scanner that has never written there cannot append. Its consent to its grant depends on every grant that its key has held, and only the whole history has those.
A restore would have to read every object first, or the checkpoint state would have to keep them. The last test has the expected failure.
