# Earlier releases misread a data directory and an object store of feature level 4

**Found by** an independent model-run test of feature levels, on real processes.

**Symptom.** After `upgrade finalize` and `shard create`, `fsck` of 6ee425e9 reported `corrupt_data` for an intact data directory.
`restore --from-store` of 6ee425e9 and 9733fbdfae7e exited with 0, and omitted the new port. Once, 9733fbdfae7e instead called a valid chunk invalid, and offered an accepted loss.

**Cause.** Neither the state files nor any object had a version that those programs refuse, and they take a genesis with proved facts for damage.

**Fix of the data directory.** State files have version 4. They are local to a node, and there was no downgrade before either, so a rolling upgrade is unaffected.

**Fix of the object store.** Nodes of earlier releases share it until `upgrade finalize`, so no version could rise before that. But they refuse a store with any marker in `country/` besides their own.
The owner record of feature level 4, which precedes every upload at that level, now follows the marker `country/needs-feature-level-4`.

**Tests.** `TestLevel3ReleaseRefusesALevel4DataDirectoryAndStore`, `TestLevelMarkerNeitherClaimsNorCreatesAStore`.

**Cost.** Store state 4, and one empty object. The earlier releases' refusal names the marker, but speaks of another country.
