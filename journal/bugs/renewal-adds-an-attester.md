# A renewal gave one holder two attesters

- **Found by:** a model that read the code. A test of the view then reproduced it.
- **Symptom:** An attester kept one grant and rotated another to a second key, which the operator then renewed. Both keys attested a false state under the kept grant and the renewal, and a view restored it.
- **Cause:** Views [link two grants by the keys that have held them](one-key-attests-twice.md). Here only a third grant links them.
- **Fix:** `grant`, also with `--prepare`, refuses an attester's grant while a key that rotations link to its key is another attester, as [copies of grants](copied-attester-counts-twice.md) do.
- **Fix in the view:** A start reads the shard's rotations up to each attester's grant, and adds to its keys those from which attesters' grants were rotated to its first key. Later rotations are not read, so they can neither delay a start nor link two others' grants.
- **Open:** A view reads only its own shard, because its key need not have `read` in any other. Without a majority it takes one replica's list of rotations. Replicas retain such a snapshot like one with two attesters.
- **Test:** `TestRenewalGivesNoHolderASecondAttester`, `TestGrantsThatAThirdOnesRotationLinksCountOnce` and `TestRenewalsOfKeysWithACommonPredecessorCountOnce`. `TestGrantsThatARotationInAnotherShardLinksCountOnce` is the expected failure.
- **Cost:** An attester's grant reads the shard's rotations, and each start of a view reads those before that grant: 10,000 took 0.27 s on one machine. An attester that rotates grants to two others' keys links them, and one of them then needs a new key for its renewal.
