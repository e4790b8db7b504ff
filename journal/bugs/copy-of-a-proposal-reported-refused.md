# A copy of a proposal's file reported `refused` for bytes that were saved later

**Found by** an independent model-run test of refusals.

**Symptom.** The original's submission went unanswered. `submit` of a copy got a verdict that could change, and exited with 3. The original's delayed attempt could still be saved.

**Cause.** The file recorded its own attempts, and a file without that record counted as never sent. A proposal exists to be copied between the holders of the root keys.

**Fix.** `SubmitProposal` always assumes that the entries may have been sent, as `Submit` does. The record and its writes are deleted. The successors of an entry with a final refusal are still refused, and a tombstone whose condition fails is still checked and sent again.

**Tests.** `TestCopyOfAProposalFileIsNotRefusedWhileItsOriginalCanBeSaved` was the expected failure. `TestProposalIsRefusedAfterAFinalVerdict` replaces the test of the record.

**Cost.** A file with too few signatures, or with those of former root keys, exits with 4 instead of 3, and its message names the verdict. A local check of the threshold would keep the 3, but cannot exclude an attempt from when the threshold was lower.
