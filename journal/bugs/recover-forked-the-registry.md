# `recover` forked the registry

**Found by.** Independent model-run tests of the operator's tools.

**Symptom.** The registry's replicas lost their disks, and `recover` reset it to position 1 although other nodes had full copies.
`network set` then exited with 0 and had no effect.

**Cause.** A copy counted only beside `--head`, and never compared a head at or below its own size.

**Fix.** The recovering node waits until its copy is as long as any other node's, and restores its replica from that copy if the log is shorter.
To accept a loss, every node must answer or be named. A copy that meets a majority-signed head of another history reports `registry_fork`.

**Tests.** `TestRecoverContinuesTheRegistryFromANodesCopy`, `TestRegistryCopyThatMissedALossyRecoveryRaisesAnAlarm` and
`TestCopyReportsAMajoritySignedHeadOfAnotherHistory`.

**Cost.** One more `GetHead` call for every five polls of the registry.
