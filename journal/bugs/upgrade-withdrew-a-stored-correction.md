# The upgrade to custody version 8 withdrew stored corrections

**Found by** an independent model-run test of 80b1e2ad and ffa54ab5, on real processes. No release has it.

**Symptom.** A log had a packing with `"disposition":null` or a path before its parent's key, the exact declaration, and the packing without that. After the upgrade, the item had lost its container's hold.
A declaration with its event's ID and the other packing type stopped withdrawing its unpacking.

**Cause.** Those commits changed the exact and the loose digest alike. The first became too coarse, and the second too fine.

**Fix.** Without an `eventID`, the exact digest distinguishes what it did in version 7, and only the loose one ignores those spellings. With one, the loose digest is that of version 7, and only the exact one covers the packing's type.
A third, canonical digest makes a respelled repeat count once. A row cannot drop such a repeat, since a later declaration of the first delivery makes it a correction, so each answer does.

**Tests.** `TestCorrectionOfOnlyTheSpellingCounts` and `TestDeclarationWithTheEventIDAndAnotherPackingTypeWithdrawsItsEvent` fail without it.
`TestRespelledRepeatOfAPackingCountsOnce` and `TestRespelledRepeatOfAHandOverDoesNotOutrankALaterOne` fail without the canonical digest's rule.

**Cost.** A fact of an event with such a spelling takes 16 more bytes and a second encoding, and each answer filters that row's facts.
An event that was delivered in two such spellings needs a declaration of each, as in version 7: its log equals that of a correction.
