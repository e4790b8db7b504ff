# A withdrawn event counted again after the upgrade

- **Found by:** a model-run review of [an earlier fix](transaction-correction-ignored.md).
- **Symptom:** e21c547 imported an event that names only bills of lading, and its declaration. A repeat after the upgrade gave all bills but the first to the withdrawn holder.
- **Cause:** The fingerprint of a new copy covers all bills, and that of a stored copy only its own.
- **Fix:** Under a bill's key, half of the fingerprint leaves out the other bills. Where the event or the declaration is a copy from e21c547, that half decides the withdrawal.
- **Test:** `TestDeclarationWithdrawsCopyForTransactionAcrossUpgrade`.
- **Cost:** Such comparisons have 32 bits. A repeat across the upgrade counts as a second event with the same `eventTime`, since it may be a correction.
- **Open:** A row has only its key's payloads, and a stored copy lacks the other bills. So a declaration from e21c547 also withdraws a correction of the list, as it did there.
  A copy from 85b67b1 equals an event with one bill, so it matches no new copy; matching it would withdraw a correction to that one bill.
  `TestCopyWithoutItsOtherTransactionsIdentifiesItsEvent` shows both. Undoing the earlier fix would lose such corrections in all new imports too.
