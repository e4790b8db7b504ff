# `recover` could not keep objects without a signed head

**Found by** a model-run review of recoveries, as a known issue.

**Symptom.** After the loss of all disks, the objects that c66c6c6 had uploaded since the last backup could only be given up, although they were intact.

**Cause.** Writers sign entries, but only a head signs their order and timestamps. So `recover` offered no history beyond the last head.

**Fix.** The end of those objects is a history that `--accept-loss-after` can name, like any other. Their entries must be valid, continue the node's chain hash, and agree with every given head.
The plan's `committed_position` is the last signed one. The refusal names both positions.

It cannot be the default. A store that swaps two writers' entries and recomputes the chain hashes yields objects that pass every check, as `TestRecoveryTakesNoObjectWhoseEntriesTheStoreHasReordered` shows, so `recover` cannot rule a loss out.
Naming the end risks no receipt that naming the signed position would keep. `restore --from-store` offers no such choice, because only a head authenticates the state from which it starts; c66c6c6 stored no registry for it either.

**Tests.** `TestRecoveryTakesObjectsThatNoHeadCovers` and `TestRecoveryTakesNoUnsignedObjectThatAHeadContradicts`.

**Cost.** With that position, the store is trusted with the order and timestamps of those records.
