# A refusal offered a position without naming the moved shard

**Found by** an independent model-run test of the fix for [a shard that resumed before its registry](shard-resumed-before-its-registry.md).

**Symptom.** The object store's registry had moved a restored port. `recover` only offered `--accept-loss-after`, and with that flag the port resumed on removed nodes.

**Cause.** The refusal for a stale registry was returned only if there was no other, and the position that the other offered overrides it.

**Fix.** `addLaterRegistry` adds the sign of a longer registry, and its risk, to the refusal that offers the position.

**Test.** `TestRefusalThatOffersAPositionNamesTheLaterRegistry`.

**Cost.** None.
