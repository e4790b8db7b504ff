# A faulty majority can hide the revocation of two attesters

**Found by** a model-run review of snapshots. **The bug is open, and no fix is possible: it needs a majority of faults, and two attester keys besides.**

**Symptom.** The majority signs a checkpoint whose state omits both revocations, and the two keys attest a forged snapshot of it. A starting view restores that.

**Why no fix is possible.** A view that starts from a snapshot has the trust file and the answers of the replicas. The revocations are in entries that it skips, and the majority signs every state and search that could point to them.
That majority can even sign a history without them, in which the two keys are simply live attesters. Two colluding live attesters can forge a snapshot by design. Only a replay refutes the rows, and avoiding it is the purpose of a snapshot.
A witness cosigns heads and sees no entry. An expiry on the grants does not help, since the majority chooses the timestamps.

**What helps.** `IgnoreSnapshots`, and an audit from the genesis, which rejects that checkpoint.

**Test.** `TestMajorityCannotHideTheRevocationOfTwoAttesters`, expected to fail.
