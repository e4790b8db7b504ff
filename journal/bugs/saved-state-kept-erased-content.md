# A saved state kept erased content for a minute

- **Found by:** a model-run review of the erasure tests, which had gained waits.
- **Symptom:** A view served a tombstone's position while its saved state still had the erased rows.
- **Cause:** The next save removed them, within the write budget, and a timer deleted the state after a minute.
- **Fix:** The view aborts the current save and deletes the state before it applies a tombstone. The marks and the timer are gone. Removing only the erased rows would leave a state that is exact at no position, from which a view without a majority could answer.
- **Test:** `TestSavedStateHasNoErasedContentOnceTheTombstoneIsServed`. The process tests check the directory without a wait again.
- **Cost:** Each tombstone costs a save of all rows, within the budget. A view that is killed before it ends starts from a snapshot. The state's format changed.
