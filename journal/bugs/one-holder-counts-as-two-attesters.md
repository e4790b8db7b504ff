# One holder with two keys and two subjects counts as two attesters

**Found by** a model-run review of snapshots. **The bug is open, and no fix is possible: it needs a fact that no node has.**

**Symptom.** An issuer gives one party two attester grants with different keys and subjects. That party alone can attest a forged snapshot, which a view restores.

**Why no fix is possible.** Take two countries. In one, two independent parties each generate a key and get a grant. In the other, one party generates both keys. The entries, signatures and connections can be
the same, byte for byte, so any rule that counts two attesters in the first counts two in the second. Only the issuer knows who holds a key, and the subject is how it says so.
A rule that demands two issuers moves the question to who holds the issuers' keys, and would refuse the documented setup of one operator. Views already count grants once if any record of the shard links them.

**What helps.** `MinAttestationCount`, `IgnoreSnapshots`, and `chainlog audit snapshot`.

**Test.** `TestOneHolderOfTwoKeysAndSubjectsCountsOnce`, expected to fail.
