# `holdings` timed out after a reused container's key was erased

Found by an independent model-run review of the custody view. With 240,000 former children, an answer of one key failed after 10 s.

- **Cause.** The query read the history of every former child, to find a packing delivered again after the erasure.
- **Fix.** It skips a child whose only row has no event since the erasure.
- **Test.** `TestHoldingsReadNoHistoryOfChildrenUnchangedSinceErasureOfContainer`.
- **Cost.** None. Children with later events or several rows still need their histories.
