# A declaration with a further empty member withdrew nothing

**Found by** an independent model-run test of the consumers' commands, and repeated in the view's tests.

**Symptom.** An error declaration differed from its event, which has no `eventID`, only by `"disposition":null` or `"bizTransactionList":[]`. The event's holder stayed, without a warning.

**Cause.** An event's identity covered such members, although JSON-LD reads them as absent.

**Fix.** The canonical encoding omits them, also in nested objects. The hashes that narrowing stores in a copy do not change, so a repeated import still equals the stored event.

**Tests.** `TestDeclarationWithAFurtherEmptyMemberWithdrawsItsEvent` was the expected failure, and now also covers nested members and values that still count. `TestStoredHashOfTransactionsCoversEmptyMembers` has the hash of 5366c9d2.

**Cost.** Rows store the identity's digests, so the custody view is version 8, and attesters replay each shard. Two deliveries that differ only by such a member are now one event.

**Still open** within an element of a quantity list, such as `"uom":null`, and within a business transaction that is one of the event's keys (`TestDeclarationWithAFurtherEmptyMemberInAQuantityWithdrawsItsEvent`).
No fix is possible for stored copies. Under one key, a copy has only a hash of the other elements, and that hash covers their empty members. A declaration that differs by `"uom":null` in another element and one of an event with another quantity there
both differ from the copy only in that hash. The first must withdraw it, and the second must not. Omitting those members from the hash of new copies would make the exact declaration of a stored event miss it, and its repeated import count again.
A further stored hash could serve events that are appended from now on; that format is not built.
