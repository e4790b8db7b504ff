# A second attester was refused in the country's shard, and saved in a port

- **Found by:** an independent model-run review of 815af6b. 174df3d has the bug too.
- **Symptom:** `grant 'nl/*'` saved a [linked key's renewal](renewal-adds-an-attester.md) in a port that had opened after the rotation. A view there restored a snapshot that one holder had attested twice. Two proposals that were prepared before either was submitted were also both saved.
- **Cause:** The check read only the port's rotations, and its copies of grants have none. It ran only at `--prepare`.
- **Fix:** It also reads the rotations of the country's shard, and `submit` repeats it.
- **Test:** `TestRenewalInALaterPortGivesNoHolderASecondAttester` and `TestSubmitGivesNoHolderASecondAttester`.
- **Cost:** An attester's grant in such a port needs a majority of the country's shard. `submit` of attesters' grants sends nothing until it has checked all their shards.
- **Limit:** `Client.Grant` and a key without `read` in the country's shard make no such check, and a port's view reads no other shard's rotations.
