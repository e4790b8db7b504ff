# A copy of grants gave one attester two votes

- **Found by:** an independent model-run review of the earlier fixes.
- **Symptom:** An attester rotated a grant in the source shard. After `shard create` or `shard copy-grants`, both its keys attested a false state in the port, and a view restored it.
- **Cause:** Views [link keys by the rotations in one shard](one-key-attests-twice.md), and a copy has none.
- **Fix:** The copy gives `attest` to one of the keys that rotations in the source or the destination link, and to none if another has an unrevoked attester grant in the destination. A rotation in a third shard shows only as an attester in the destination with the same subject and a key that the source lacks, so that counts as a link too. The command names each key that it copies without `attest`. Copies made earlier are unchanged.
- **Test:** `TestCreatedShardHasOneAttesterForTheKeysOfARotatedGrant` and `TestCopyAddsNoAttesterForAKeyThatWasRotatedInAnotherShard`.
- **Cost:** One query for the source's rotations. An independent attester that shares its subject with one that is only in the port needs `grant`.
