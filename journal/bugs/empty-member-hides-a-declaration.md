# A declaration with a further empty member withdrew nothing

**Found by** an independent model-run test of the consumers' commands, and repeated in the view's tests.

**Symptom.** An error declaration differed from its event, which has no `eventID`, only by `"disposition":null` or `"bizTransactionList":[]`. The event's holder stayed, without a warning.

**Cause.** An event's identity covered such members, although JSON-LD reads them as absent.

**Fix.** The canonical encoding omits them, also in nested objects, [except from the exact digest](upgrade-withdrew-a-stored-correction.md). The hashes that narrowing stores in a copy do not change, so a repeated import still equals the stored event.

**Tests.** `TestDeclarationWithAFurtherEmptyMemberWithdrawsItsEvent` was the expected failure, and now also covers nested members and values that still count. `TestStoredHashOfTransactionsCoversEmptyMembers` has the hash of 5366c9d2.

**Cost.** Rows store the identity's digests, so the custody view is version 8, and attesters replay each shard. Two deliveries that differ only by such a member now count once.

**Still open** [within the elements of some lists](stored-hashes-cover-spellings.md).
