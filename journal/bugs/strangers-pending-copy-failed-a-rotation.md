# Any broker's grant to a pending key failed a rotation

**Found by** an independent model-run test of authority, on 9733fbdfae7e.

**Symptom.** `rotate` took effect and then failed with `unsafe_change`, naming a pending copy that no `shard copy-grants` had issued.

**Cause.** The check counted every grant to the old key's pending key. Only the key's own issuers have a grant to copy.

**Fix.** Nodes report the parents' keys. If a pending copy exists, the check reads the key's grants in every shard, and counts the copy only if its issuer is the parent of one. It counts all if a shard
does not answer, or if the root keys issued a grant, which any operator can copy.

**Tests.** `TestStrangersPendingCopyDoesNotFailARotation`, `TestPendingCopyOfAnIssuerInAnotherShardFailsARotation`.

**Cost.** One protocol field, which 9733fbdfae7e ignores. A stranger's grant to the old key itself is still named, as documented: that key can sign under it.
