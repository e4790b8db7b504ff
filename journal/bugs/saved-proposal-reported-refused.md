# `submit` refused a saved proposal after its attester was rotated and renewed

- **Found by:** an independent model-run review of 3835745, which caused it.
- **Symptom:** A second `submit` exited with 3 and `already_exists`, instead of printing the original receipt.
- **Cause:** The check of attesters took an entry as saved only while the proposed key held its grant.
- **Fix:** It omits an entry whose sequence number is used, which `Client.IsSequenceUsed` reports. The shard answers that with its receipt or a conflict.
- **Test:** `TestSavedProposalKeepsItsReceiptAfterItsAttesterIsRotatedAndRenewed`.
