# A renewal gave one holder two attesters

- **Found by:** a model that read the code. A test of the view then reproduced it.
- **Symptom:** An attester kept one grant and rotated another to a second key, which the operator then renewed. Both keys attested a false state under the kept grant and the renewal, and a view restored it.
- **Cause:** Views [link two grants by the keys that have held them](one-key-attests-twice.md). Here only a third grant links them.
- **Fix:** `grant`, also with `--prepare`, refuses an attester's grant while a key that rotations link to its key is another attester, as [copies of grants](copied-attester-counts-twice.md) do.
- **Open:** Views still count such grants twice if they exist: from an earlier release, from `Client.Grant`, or from an issuer without `read`. The holder can revoke the linking grant, which a checkpoint then prunes, so a view would have to read all of the shard's rotations at each start. Any key can append any number of those, and could so delay every start. An index of the links on the nodes would avoid that; it is untried.
- **Test:** `TestRenewalGivesNoHolderASecondAttester`. `TestGrantsThatAThirdOnesRotationLinksCountOnce` is the expected failure.
- **Cost:** An attester's grant reads the shard's rotations. An attester that rotates grants to two others' keys links them, and one of them then needs a new key for its renewal.
