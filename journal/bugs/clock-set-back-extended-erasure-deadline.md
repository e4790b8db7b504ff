# A clock that was set back extended the erasure deadline

- **Found by:** an independent model-run recorded check of the promises.
- **Symptom:** With a raised `max_staleness`, a replica without a majority served erased content after `erasure_deadline`.
- **Cause:** Only the wall clock measured the time since its last confirmation.
- **Fix:** The larger of the wall and the monotonic time counts, as for staleness. Only the wall clock can measure the time before a restart.
- **Test:** `TestWallClockBehindTheConfirmationDoesNotExtendTheDeadline`.
- **Cost:** None.
