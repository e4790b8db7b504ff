# `sign` showed a name that the signature did not bind

**Found by** an independent model-run test of the registry.

**Symptom.** With one member of a proposal changed, the root keys' holders saw `nl/test` and replaced the registry's operator
key.

**Cause.** A signature binds the shard ID, and nothing tied the name in the file to it.

**Fix.** A proposal holds the genesis of each shard, which has the name and hashes to the ID. A file in which they differ is
refused. For a file without it, `sign` shows only the ID.

**Test.** `TestSignShowsOnlyAShardNameThatTheSignatureBinds`.

**Cost.** Proposals have a new member, so their signers need this release.
