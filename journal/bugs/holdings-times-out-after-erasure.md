# `holdings` timed out after a reused container's key was erased

Found by an independent model-run review of the custody view. With 240,000 former children, an answer of one key failed after 10 s.

- **Cause.** The query read the history of every former child, to find a packing delivered again after the erasure.
- **Fix.** A row records its latest repeated packing, and only a child with one since the erasure needs its history.
- **Tests.** `TestHoldingsReadNoHistoryOfChildrenUnchangedSinceErasureOfContainer`, `TestHoldingsReadNoHistoryOfChildrenWithOtherEventsSinceErasureOfContainer`.
- **Cost.** 35 bytes in a row with a repeated packing, in version 3 of the view.
