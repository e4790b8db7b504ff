# A refused entry was saved later

Found by independent model-run tests of histories. An append got `grant_expired`. After a crash left a slow clock in the majority, its delayed first attempt was saved.

- **Cause.** A proposal whose entries are all refused leaves no record, so the next could have an earlier timestamp. Two more refusals could be undone: `wrong_key`, by a rotation back; and a timeout, because the confirmation of a refusal sent the content again.
- **Fix.** A leader proposes no timestamp below that of the last proposal in its Raft log, or of the last that it has released. After `wrong_key`, an entry with an unanswered attempt is unknown. A confirmation sends an empty entry for `wrong_key`, and for content that is already refused. The bound is not stored apart from the Raft log, so a leader that restarts after releasing that proposal does not know it.
- **Test.** `TestProposalWithoutRecordsBoundsLaterTimestamps`, `TestRotationAwayAndBackSavesNoRefusedEntryAndStopsNoWriter`, `TestConfirmationOfWrongKeySendsNoContent` and `TestConfirmationDoesNotResendAnEntryThatIsReportedAsRefused`.
- **Cost.** Some appends during a rotation are unknown in place of refused.
