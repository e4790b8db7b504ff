# A refused entry was saved later

Found by independent model-run tests of histories. An append got `grant_expired`. After a crash left a slow clock in the majority, its delayed first attempt was saved.

- **Cause.** A proposal whose entries are all refused leaves no record, so the next could have an earlier timestamp. Two more refusals could be undone: `wrong_key`, by a rotation back; and a timeout, because the confirmation of a refusal sent the content again.
- **Fix.** A leader proposes no timestamp below that of the last proposal that it holds or has applied. After `wrong_key`, an entry with an unanswered attempt is unknown. A confirmation sends an empty entry for `wrong_key`, and for content that is already refused.
- **Second fix.** A model-run review noticed that the bound was only in the Raft log and in memory. The simulation confirmed it: after a restart, or on a leader that had joined by a snapshot, slow clocks saved the refused entry. The bound is now part of the apply point, which is stored and sent with a snapshot.
- **Test.** `TestExpiryRefusalStaysFinalOnceClocksAreSlow`, `TestProposalWithoutRecordsBoundsLaterTimestamps`, `TestRotationAwayAndBackSavesNoRefusedEntryAndStopsNoWriter`, `TestConfirmationOfWrongKeySendsNoContent` and `TestConfirmationDoesNotResendAnEntryThatIsReportedAsRefused`.
- **Cost.** Some appends during a rotation are unknown in place of refused. After a proposal without records, the stored apply point has one more field, which e21c547 refuses to open. Its nodes still replicate with later ones.
