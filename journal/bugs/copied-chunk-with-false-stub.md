# A snapshot chunk with a false stub spread to all replicas

**Found by** a design review by a model; an independent model-run test reproduced it.

**Symptom.** One replica held a row as a stub without a tombstone. After the two other disks were replaced, no replica held the row, and new views waited.

**Cause.** Stubs do not change a chunk's hash, and only views checked them.

**Fix.** A replica stores a chunk, from a peer or an attester, only if each stub cites the first tombstone since the checkpoint that matches its row. It copies a refused chunk from another peer.

**Test.** `TestCopyRefusesAStubThatNoTombstoneCovers`.

**Cost.** A lagging replica copies a chunk only once it has applied the cited tombstones.
