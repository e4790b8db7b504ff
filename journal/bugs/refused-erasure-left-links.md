# An erasure that a legal hold refused left links, and its dry run succeeded

**Found by** an independent model-run test of legal holds, on c3ed626f.

**Symptom.** `erase --position` and `--keep-links` appended their links, and only then was the tombstone refused. Two attempts added six events to the history of a held key with four.
Those changed no custody, but could not be erased during the hold. `--dry-run` and `--prepare` succeeded for a held key, so the root keys could sign a tombstone that no shard takes.

**Cause.** Only the replicas knew the holds.

**Fix.** `ErasurePlan.CheckLegalHolds` asks the shard's verifier. `AppendErasures` calls it before any link, and `erase` for `--dry-run` and `--prepare`.

**Test.** `TestErasureOfAHeldKeyAppendsNoLinkAndFailsItsDryRun`.

**Cost and limit.** In a shard that has had a hold, or has a predecessor, such an erasure replays the entries since the last checkpoint. A hold that is placed between the check and the tombstone still leaves the links.
