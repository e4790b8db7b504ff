# `submit` left a link of an event that was erased without links

**Found by** an independent model-run test of erasure, on real processes, before any release.

**Symptom.** A hand-over names a person as its holder. One erasure of it is prepared for the root keys, and another is saved while they sign.
If only one of the two kept links, `submit` exited with 0 and the log kept the name in a link, in either order. If the proposal was the one with `--no-links`, `get` still named the person.

**Cause.** `AppendErasures` searches for such links after its last entry, and erases them. `submit` did not, and its window is days.

**Fix.** `SubmitCheckedProposal` reads the keys' links, and refuses such a proposal. It cannot erase them itself, since the root keys signed fixed targets; a new proposal covers them.
It searches again after the submission, and fails with that advice if an erasure ran in between.

**Test.** `TestProposalLeavesNoLinkOfAnEventThatIsErasedWithoutLinks`.

**Cost.** `submit` reads the histories of the erased keys twice more, so a proposal with links now needs `read` too.
