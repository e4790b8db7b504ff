# Nodes could not finish an opening whose split had lost its sequence number

**Found by** a model-run fault campaign on 9733fbdfae7e, once.

**Symptom.** `shard create` was killed after its registry entry. The port stayed pending with `import_failed` and `sequence_conflict`, until the command was repeated.

**Cause.** The command signs the split in advance, on a random one of its grant's 256 streams, and the nodes submit it. Any other process with that key could use the
same number first. A recovery that loses an earlier entry of that stream leaves a gap with the same effect.

**Fix.** From feature level 3, the planned split has sequence number 0 and uses no stream. It needs none: its digest names the shard and the port's ID, and a shard accepts
one split for each. A repeat gets its receipt from the verifier's table of splits, as a repeated revocation does.

A reserved stream was rejected, since two openings would then always collide. At level 2 the split keeps its number, and the command must still be repeated after a collision.

**Tests.** `TestNodesSaveAPlannedSplitAfterItsKeyHasUsedEveryStream`, and `pruned_creator_logs` of the port vectors for TypeScript. The test of a refused split now runs at level 2, where it can still occur.

**Cost.** A new verdict at level 3. `shard create` confirms the registry once more.
