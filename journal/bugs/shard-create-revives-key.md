# `shard create` granted a revoked key again

Found by independent model-run tests of audits and the operator's tools. A key was live in the new shard after `revoke` had run beside `shard create`, or when `shard create` was repeated after a revocation there.

- **Cause.** The source's grants were read once, before the shard existed, and the destination's revocations never.
- **Fix.** The copy skips each key that was revoked or replaced in the destination's history, and its descendants. It then reads the confirmed source again and repeats later revocations and rotations. `revoke` checks all shards after acting, so one of two concurrent commands sees the other. For a copy that is killed between those two steps, see [interrupted-grant-copy](interrupted-grant-copy.md).
- **Test.** `TestRepeatedCopyRevivesNoKey` and `TestCopyRepeatsTheRevocationsAndRotationsSinceItsSelection`.
- **Cost.** Copying needs a majority of the source, and the read permission in the destination.
