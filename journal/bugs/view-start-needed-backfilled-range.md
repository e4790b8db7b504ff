# No view started while one replica backfilled and another was down

- **Found by:** an independent model-run review of [the fix that links attesters by rotations](renewal-adds-an-attester.md).
- **Symptom:** Appends and running views worked, but a view that started or resumed never became ready. Earlier releases had this for `chainlog view`; the search for rotations extended it to every view.
- **Cause:** With a confirmed head, a start's searches for checkpoints, attestations and rotations needed a majority. A backfilling replica confirms heads, but answers those with `range_unavailable`.
- **Fix:** After that error the search continues with one replica's list, as it does without any majority.
- **Test:** `TestSearchContinuesWithOneReplicaThatHasTheHistory`.
- **Cost:** Such a start first waits for the client's timeout. That one replica can omit a rotation that links two attesters.
