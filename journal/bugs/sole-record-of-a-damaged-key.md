# Two replicas did not repair a record whose key had signed nothing else in its segment

**Found by** a model-run review of [an earlier fix](damaged-public-key-blocks-a-repair.md).

**Symptom.** One replica has a damaged record, and the only other a damaged public key of that record. Neither is repaired.

**Cause.** The repair took a key only from a peer's copy of another record with the same signer number.

**Fix.** It also tries the keys in the replica's own authority: the entry itself, its grant, the genesis, and earlier rotations and imports. The frame's checksum selects the key, and the chain hash verifies the result.
`recover` has [another search](recover-gave-up-records-with-a-lost-public-key.md). This one's result grows as those records are repaired, which made a plan's last position change after the operator had accepted it.

**Test.** `TestRepairRestoresThePublicKeyOfASingleRecord`, for a key from the genesis, a grant and a rotation.

**Cost.** A repair that no peer can serve reads the shard's rotations and imports, unless an intact record has the same key.
