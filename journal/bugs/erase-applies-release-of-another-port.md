# `erase` lifts a hold that only another port has released

**Found by** an independent model-run test of the latest changes to erasure and to the writers' checks, on real processes.

**Symptom.** A hold was in `nl`, and `nl/ams` had a release of it. `erase nl` exited with 0, and `get nl/rtm` lost the hold.

**Cause.** The check compared the rows for each query, but then applied the releases of all covered shards. The property test's oracle did the same, and had one port.

**Fix.** Each comparison applies only the releases in the shards of its query. If the erasure names all ports that the country's shard precedes, and each has a release, that counts for the country's shard too.

**Tests.** `TestErasureIsRefusedForAHoldThatOnlyAnotherPortHasReleased`. `TestNoAcceptedErasureChangesAHoldThatIsNotNamed` now resolves holds for each query, and has a second port.

**Cost.** A hold of the country's shard that only some of its ports have released needs `--remove-hold`, since `get` of the others shows it. A changed hold is resolved once for each query.
