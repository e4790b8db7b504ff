# A declaration with a further empty member withdraws nothing (open)

**Found by** an independent model-run test of the consumers' commands, and repeated in the view's tests.

**Symptom.** An error declaration differs from its event, which has no `eventID`, only by `"disposition":null` or `"bizTransactionList":[]`. The event's holder stays, without a warning.

**Cause.** An event's identity covers such members, although JSON-LD reads `null` as absent.

**Options, none built.** Rows store the identity's digests, so ignoring those members needs a new version of the custody view. A writer cannot refuse or remove them, since the declaration of a stored event that has them must repeat them.

**Test.** `TestDeclarationWithAFurtherEmptyMemberWithdrawsItsEvent`, which is expected to fail.
