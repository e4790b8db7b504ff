# Finishing a partial key rotation failed with `unsafe_change`

Found by an independent model-run review of the changes to grants. An operator's second rotation reached a port first. `rotate 'nl/*'` rotated the rest, then advised revoking the port's grant 1, which the new key held.

- **Cause.** `CheckCreatedShards` named every shard that it could not read, and the old key had lost `read` by that rotation.
- **Fix.** It asks such a shard whether grant 1 passed from the old key to the new one, which the old key may do without `read`.
- **Test.** `TestWildcardRotationFinishesAfterACreatedShardWasRotated`.
- **Cost.** One majority query for each such shard.
